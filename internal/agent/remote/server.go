// Package remote serves the agent's API over TLS, to callers with an API key. Each is kept
// to the volumes of its namespaces, and names no program and no path. See journal/remote-agents.md.
package remote

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/netutil"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
)

const (
	maxConnections = 2048
	maxHeader      = 16 << 10
	// requestTimeout bounds a handshake, and the arrival of a request. Its answer may take any time.
	requestTimeout = 10 * time.Second
	idleTimeout    = 2 * time.Minute
)

// Options say where an agent listens, and how much its callers may take.
type Options struct {
	Address string
	TLS     *tls.Config
	// TenantVolumes and TenantVMs are how many of each one namespace may have on this host.
	TenantVolumes, TenantVMs int
}

// A Server answers remote callers.
type Server struct {
	Options
	Check Checker
	// Handler returns the handler of the agent's API, with an interceptor that must see each call.
	Handler func(connect.Interceptor) http.Handler
	// Volumes and VMs return the names of the open volumes that begin with a prefix, and of those among them whose VM the agent runs.
	// They may be called only once AwaitReady has succeeded.
	Volumes, VMs func(prefix string) []string
	AwaitReady   func(context.Context) error
	Health       *health.Registry
	Log          *slog.Logger
}

type callerKey struct{}

// IsCalling reports whether a call has come from a remote caller.
func IsCalling(ctx context.Context) bool { return ctx.Value(callerKey{}) != nil }

// Start serves in the background until stop is called, which gives the calls in progress until its context ends.
// While it cannot listen, it sets a problem and tries again.
func (s Server) Start() (stop func(context.Context)) {
	if s.Address == "" {
		return func(context.Context) {}
	}
	web := &http.Server{
		Handler: s.authenticating(s.Handler(connect.UnaryInterceptorFunc(newTenants(s).authorising))), MaxHeaderBytes: maxHeader,
		ReadHeaderTimeout: requestTimeout, IdleTimeout: idleTimeout, ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
	}
	ctx, cancel := context.WithCancel(context.Background())
	go s.listen(ctx, web)
	return func(grace context.Context) {
		cancel()
		_ = web.Shutdown(grace) // the exit of the process ends what is left
	}
}

func (s Server) listen(ctx context.Context, web *http.Server) {
	const key = "remote"
	// The last server's socket may take a moment to close.
	for delay := time.Millisecond; ; delay = min(2*delay, time.Second) {
		listener, err := net.Listen("tcp", s.Address)
		if err == nil {
			s.Health.Clear(key)
			err = web.Serve(tls.NewListener(netutil.LimitListener(listener, maxConnections), s.TLS))
		}
		if delay == time.Second {
			s.Health.Set(key, health.Problem{
				Kind:   "agent_cannot_listen",
				What:   fmt.Sprint("remote callers cannot reach this agent: ", err),
				Advice: "Give --listen an address of this host, and a port that nothing else uses.",
			})
		}
		if !clock.Sleep(ctx, delay) {
			return
		}
	}
}

// authenticating finds out who is calling before a request's body is read.
func (s Server) authenticating(next http.Handler) http.Handler {
	known := newPasses(s.Check)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, err := known.identify(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
		if err != nil {
			// The server reads some of the body before it answers, and a stranger must not keep it at that.
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(requestTimeout))
			w.Header().Set("Connection", "close")
			_ = connect.NewErrorWriter().Write(w, r, err) // the caller has gone
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, caller{who})))
	})
}

func (t *tenants) authorising(call connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		who := ctx.Value(callerKey{}).(caller)
		if err := who.allow(req.Any()); err != nil {
			return nil, err
		}
		done, err := t.admit(ctx, who, req.Any())
		if err != nil {
			return nil, err
		}
		defer done()
		resp, err := call(ctx, req)
		if err != nil {
			return nil, err
		}
		if listing, is := resp.Any().(*api.ListVolumesResponse); is {
			who.keepOwn(listing)
		}
		return resp, nil
	}
}
