package server

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/access"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/console"
	"github.com/tidemark/tidemark/internal/health"
	"github.com/tidemark/tidemark/internal/insight"
	"github.com/tidemark/tidemark/internal/panics"
	"github.com/tidemark/tidemark/internal/trunk"
)

// Mount adds the services and the operator's pages to mux. The node is not
// ready while rejoined returns an error. With no guard, all calls are allowed.
func (r *Router) Mount(mux *http.ServeMux, rejoined func() error, guard *access.Guard, problems *health.Registry) {
	registry := prometheus.NewRegistry()
	door := newDoor()
	r.guard = guard
	r.observer = &insight.Observer{Cluster: calls{Router: r}, Engine: r.engine, URL: r.config.URL, Health: problems, Latency: door.latency, Ask: r.describe}
	if r.config.Engine == config.EngineRaft {
		r.observer.Copies = min(r.config.Replicas, len(r.config.Founders))
	}
	registry.MustRegister(r.observer.Metrics(r.leads), door.latency, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	services := calls{Router: r, inbound: true}
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequest),
		connect.WithCompressMinBytes(maxRequest), // replies are mostly checksums
		connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(door.intercept)),
		connect.WithRecover(func(_ context.Context, call connect.Spec, _ http.Header, value any) error {
			return api.Errorf(api.Unavailable, "%v", panics.Error(call.Procedure, value))
		}),
	)
	mount := func(prefix string, service http.Handler) { mux.Handle(prefix, screen(service)) }
	trunks := trunk.NewHandler(services, door.admit)
	if guard == nil {
		mux.Handle("GET "+trunk.Path, trunks)
	} else {
		mux.Handle("GET "+trunk.Path, guard.Trunks(trunks))
		options = connect.WithHandlerOptions(options, connect.WithInterceptors(connect.UnaryInterceptorFunc(guard.Intercept)))
		mount(api.NewAccessServiceHandler(guard, options))
	}
	mount(api.NewRepositoryServiceHandler(services, options))
	mount(api.NewTenantServiceHandler(services, options))
	mount(api.NewAdminServiceHandler(services, options))
	mount(api.NewPeerServiceHandler(services, options))

	console.Mount(mux)
	mux.Handle("GET /metrics", serveMetrics(registry))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.Handle("GET /readyz", r.readiness(rejoined))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}
