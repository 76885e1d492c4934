package server

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"
	"path"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidemark/tidemark/api"
)

const (
	// maxCalls bounds the calls in progress, and so the node's memory.
	maxCalls = 16384
	// callTimeout ends a call whose client would wait for ever.
	callTimeout = 20 * time.Second
)

// Mount adds the services and the operator's pages to mux. The node is not
// ready while rejoined returns an error.
func (r *Router) Mount(mux *http.ServeMux, rejoined func() error) {
	registry := prometheus.NewRegistry()
	latency := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "tidemark_call_seconds",
		Help:    "How long calls took, by method and by the reason of their error.",
		Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, 1, 5},
	}, []string{"method", "reason"})
	registry.MustRegister(latency, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	services := calls{Router: r, inbound: true}
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequest),
		connect.WithCompressMinBytes(maxRequest), // replies are mostly checksums
		connect.WithInterceptors(admit(latency)),
	)
	mount := func(prefix string, service http.Handler) { mux.Handle(prefix, screen(service)) }
	mount(api.NewRepositoryServiceHandler(services, options))
	mount(api.NewAdminServiceHandler(services, options))
	mount(api.NewPeerServiceHandler(services, options))

	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, req *http.Request) {
		if err := rejoined(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		r.ready(w, req)
	})
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}

// admit bounds the number and the length of calls, and times them.
func admit(latency *prometheus.HistogramVec) connect.UnaryInterceptorFunc {
	var inProgress atomic.Int64
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (reply connect.AnyResponse, err error) {
			procedure, began := req.Spec().Procedure, time.Now()
			defer func() {
				inProgress.Add(-1)
				latency.WithLabelValues(path.Base(procedure), string(api.ReasonOf(err))).Observe(time.Since(began).Seconds())
			}()
			if inProgress.Add(1) > maxCalls {
				return nil, api.Errorf(api.Overloaded, "this node has too many calls in progress; back off and retry with the same token")
			}
			if procedure != api.AdminServiceCheckProcedure && procedure != api.AdminServiceDryRunMarkProcedure {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, callTimeout)
				defer cancel()
			}
			return next(ctx, req)
		}
	}
}

// ready answers 200 if every shard can commit.
func (r *Router) ready(w http.ResponseWriter, req *http.Request) {
	ctx, cancel := context.WithTimeout(req.Context(), 2*time.Second)
	defer cancel()
	shards, err := r.countShards(ctx)
	for id := uint32(0); err == nil && id < max(shards, uint32(r.config.Shards)); id++ {
		_, err = r.Peers().SettleForwards(ctx, &api.SettleForwardsRequest{Shard: id}) // of no tokens: an empty commit
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}
