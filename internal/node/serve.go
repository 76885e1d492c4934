package node

import (
	"context"
	"errors"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/server"
	"github.com/tidemark/tidemark/internal/server/auth"
	"github.com/tidemark/tidemark/internal/transport/limit"
)

const (
	// A caller has headerTimeout for its handshake and for each request's headers,
	// and requestTimeout for the whole request.
	headerTimeout  = 10 * time.Second
	requestTimeout = 20 * time.Second
	// replyTimeout covers the call, and the time that the caller takes to read the reply.
	replyTimeout = time.Minute
	// idleTimeout is longer than the SDK's, so that the client hangs up first.
	idleTimeout = 2 * time.Minute

	sweepEvery = 2 * time.Second
	// reportFor is how long something that happened once stays among the node's problems.
	reportFor = 5 * time.Minute
)

func (n *node) serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	calls, endCalls := context.WithCancel(context.WithoutCancel(ctx))
	s := &http.Server{
		Handler: api.RequireProtocol(allowLongCalls(handler)), Protocols: &protocols,
		ReadHeaderTimeout: headerTimeout, ReadTimeout: requestTimeout, WriteTimeout: replyTimeout, IdleTimeout: idleTimeout,
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       log.New(&serverLog{log: n.log, limiter: rate.NewLimiter(1, 20)}, "", 0),
		HTTP2: &http.HTTP2Config{
			// This is enough that the calls which wait during a shard's failover do not block a
			// busy connection. With more streams, net/http slows down, and clients do not open a
			// second connection (journal/stock-clients.md).
			MaxConcurrentStreams: server.MaxStreams,
			// These bound what a connection buffers before any handler has counted it.
			MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 256 << 10,
			WriteByteTimeout: requestTimeout,
		},
		// Server.Close does not close upgraded connections, so they end with this context.
		BaseContext: func(net.Listener) context.Context { return calls },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return auth.ConnContext(limit.ConnContext(ctx, c), c)
		},
	}
	// The connections are closed first. A call that is cancelled before that would be answered with
	// an error that looks final, although its outcome is open.
	stop := sync.OnceFunc(func() {
		s.Close()
		endCalls()
	})
	defer stop()
	defer context.AfterFunc(ctx, stop)()
	limited := limit.NewListener(listener)
	go n.watchCallers(ctx, limited)
	if err := n.secure(ctx, s)(limited); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// A serverLog takes the HTTP server's complaints. Any stranger can cause one, with
// a bad handshake, so it drops those that come so fast that they could fill the disk.
type serverLog struct {
	log     *slog.Logger
	limiter *rate.Limiter
}

func (s *serverLog) Write(line []byte) (int, error) {
	if s.limiter.Allow() {
		s.log.Warn(strings.TrimSpace(string(line)))
	}
	return len(line), nil
}

// allowLongCalls lifts replyTimeout from the operator's calls, some of which read a whole shard.
func allowLongCalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if strings.HasPrefix(req.URL.Path, "/"+api.AdminServiceName+"/") || strings.HasPrefix(req.URL.Path, "/cluster/") {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // the client has gone
		}
		next.ServeHTTP(w, req)
	})
}

// watchCallers closes connections that have no valid credential, and reports the limits that
// callers have recently hit.
func (n *node) watchCallers(ctx context.Context, listener *limit.Listener) {
	for clock.SleepUntilNext(ctx, sweepEvery) {
		listener.Sweep(time.Now())
		if closed := listener.LastClosed(); closed != nil {
			n.reportRecent(closed.When, health.Problem{
				Kind:   "too_many_connections",
				What:   "the node has too many connections, and has closed some of " + closed.Caller.Name + ", who had most",
				Advice: "stop or revoke that caller if it misbehaves; otherwise raise the node's limit of open files, or add nodes",
			})
		}
		if refused := listener.LastRefused(); refused != nil {
			n.reportRecent(refused.When, health.Problem{
				Kind:   "too_many_bytes",
				What:   "calls in progress take too much memory, and the node has refused some of " + refused.Caller.Name,
				Advice: "stop or revoke that caller if it misbehaves; otherwise look for a slow shard or store, behind which calls pile up",
			})
		}
		if bug := panics.Last(); bug != nil {
			n.reportRecent(bug.When, health.Problem{
				Kind:   "panic",
				What:   bug.In + " met a bug, and failed",
				Advice: `report the bug, with the stack that follows "recovered from a panic" in the node's log`,
			})
		}
	}
}

// reportRecent keeps a problem in the registry for a while after it last happened.
func (n *node) reportRecent(when time.Time, p health.Problem) {
	if time.Since(when) < reportFor {
		n.health.Set(p.Kind, p)
	} else {
		n.health.Clear(p.Kind)
	}
}
