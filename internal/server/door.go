package server

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/door"
)

// throughDoor serves only the HTTP requests that the door admits.
func throughDoor(d *door.Door, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		pass, err := d.Enter(door.Call{
			Procedure: req.URL.Path, IsRetry: req.Header.Get(api.RetryHeader) != "", FromNode: req.Header.Get(fromHeader) != "",
		})
		if err != nil {
			refuse(w, req, err)
			return
		}
		defer pass.Leave()
		next.ServeHTTP(w, req)
	})
}

func doorMetric(d *door.Door) prometheus.Collector {
	return prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "tidemark_calls_turned_away_total",
		Help: "Calls that were refused unread, because the node was short of CPU.",
	}, func() float64 { return float64(d.TurnedAway()) })
}
