package server

import (
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/tidemark/tidemark/internal/server/auth"
)

// serveMetrics leaves out the metrics of single namespaces, unless the caller may know of
// every tenant. The two kinds of caller have separate limits, so a host cannot keep Prometheus out.
func serveMetrics(all prometheus.Gatherer) http.Handler {
	options := promhttp.HandlerOpts{MaxRequestsInFlight: 4}
	whole := promhttp.HandlerFor(all, options)
	public := promhttp.HandlerFor(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := all.Gather()
		return slices.DeleteFunc(families, namesATenant), err
	}), options)
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if auth.SeesAllTenants(req.Context()) {
			whole.ServeHTTP(w, req)
		} else {
			public.ServeHTTP(w, req)
		}
	})
}

func namesATenant(family *dto.MetricFamily) bool {
	return slices.ContainsFunc(family.Metric, func(m *dto.Metric) bool {
		return slices.ContainsFunc(m.Label, func(l *dto.LabelPair) bool { return l.GetName() == "namespace" })
	})
}
