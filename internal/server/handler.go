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
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/base/strictjson"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/server/auth"
	"github.com/tidemark/tidemark/internal/server/console"
	"github.com/tidemark/tidemark/internal/server/status"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// Mount adds the services and the operator's pages to mux. The node is not
// ready while rejoined returns an error. With no guard, all calls are allowed.
func (r *Router) Mount(serveMux *http.ServeMux, rejoined func() error, guard *auth.Guard, problems *health.Registry) {
	registry := prometheus.NewRegistry()
	admitter := newAdmitter()
	r.guard = guard
	r.observer = &status.Observer{Cluster: calls{Router: r}, Engine: r.engine, URL: r.config.URL, Health: problems, Latency: admitter.latency, Ask: r.describe}
	r.observer.LacksStore = r.LacksStore
	r.observer.MasterFile = r.config.MasterKey
	if r.config.Engine == config.EngineRaft {
		r.observer.Replicas, r.observer.Founders = r.config.Replicas, len(r.config.Founders)
	}
	registry.MustRegister(r.observer.Metrics(r.leads), admitter.latency, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(doorMetrics(r.Door)...)
	if r.Buckets != nil {
		registry.MustRegister(storeMetrics(r.Buckets.Budgets())...)
	}

	services := calls{Router: r, inbound: true}
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequest),
		connect.WithCompressMinBytes(maxRequest), // never compress, because replies are mostly checksums
		connect.WithCodec(jsonCodec{strictjson.Plain}), connect.WithCodec(jsonCodec{strictjson.UTF8}),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(admitter.intercept)),
		connect.WithRecover(func(_ context.Context, call connect.Spec, _ http.Header, value any) error {
			return api.Errorf(api.Unavailable, "%v", panics.Error(call.Procedure, value))
		}),
	)
	mount := func(prefix string, service http.Handler) {
		serveMux.Handle(prefix, validate(service))
	}
	muxConns := mux.NewHandler(services, admitter.admit)
	muxConns.Door = r.Door
	muxConns.Start = r.starter(admitter)
	if guard == nil {
		serveMux.Handle("GET "+mux.Path, muxConns)
	} else {
		serveMux.Handle("GET "+mux.Path, guard.MuxConns(muxConns))
		options = connect.WithHandlerOptions(options, connect.WithInterceptors(connect.UnaryInterceptorFunc(guard.Intercept)))
		mount(api.NewAccessServiceHandler(guard, options))
	}
	options = connect.WithHandlerOptions(options, connect.WithInterceptors(throughDoor(r.Door)))
	mount(api.NewRepositoryServiceHandler(services, options))
	mount(api.NewTenantServiceHandler(services, options))
	mount(api.NewSandboxServiceHandler(services, options))
	mount(api.NewAdminServiceHandler(services, options))
	mount(api.NewPeerServiceHandler(services, options))

	console.Mount(serveMux)
	serveMux.Handle("GET /metrics", serveMetrics(registry))
	serveMux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	serveMux.Handle("GET /readyz", r.readiness(rejoined))
	serveMux.HandleFunc("/debug/pprof/", pprof.Index)
	serveMux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	serveMux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}
