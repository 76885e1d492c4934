package peers

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
	"weak"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/permit"
	"github.com/tidemark/tidemark/volume/cache"
)

const permitHeader = "Tidemark-Permit"

// These are the answers that have no bytes.
const (
	statusNoPermit   = http.StatusForbidden // also for a layer that this host does not know, so that a stranger learns nothing
	statusNotCached  = http.StatusNotFound
	statusNotReading = http.StatusGone // it has not got the bytes, and has no hold with which to fetch them
	statusBusy       = http.StatusServiceUnavailable
)

// These bound what serving takes from the host's own VMs, beside Options.Rate.
const (
	maxConnections = 2048
	maxBuffers     = 32 // of a stripe each
	maxHeader      = 16 << 10
	idleTimeout    = 2 * time.Minute
	// turnPatience is how long a request waits for the rate and for a buffer.
	turnPatience = time.Second
)

// A server answers other hosts.
type server struct {
	*Swarm
	cache   *cache.Cache
	rate    *rate.Limiter
	turns   *semaphore.Weighted
	buffers sync.Pool
}

// Serve answers other hosts from a cache until ctx ends. While it cannot listen, it sets a problem and tries again.
func (s *Swarm) Serve(ctx context.Context, from *cache.Cache, problems *health.Registry) {
	const key = "peers"
	for s.o.Address != "" && ctx.Err() == nil {
		listener, err := net.Listen("tcp", s.o.Address)
		if err == nil {
			problems.Clear(key)
			err = s.serve(ctx, listener, from)
		}
		if ctx.Err() != nil {
			return
		}
		problems.Set(key, health.Problem{
			Kind:   "agent_cannot_serve_peers",
			What:   fmt.Sprint("other hosts cannot fetch from this one, so they ask the store more: ", err),
			Advice: "Give --peer-address an address of this host, and a port that nothing else uses.",
		})
		clock.Sleep(ctx, time.Second)
	}
}

func (s *Swarm) serve(ctx context.Context, listener net.Listener, from *cache.Cache) error {
	h := &server{
		Swarm: s, cache: from, rate: rate.NewLimiter(rate.Limit(s.o.Rate), int(max(s.o.Rate/4, cache.StripeSize))),
		turns: semaphore.NewWeighted(maxBuffers), buffers: sync.Pool{New: func() any { return new([cache.StripeSize]byte) }},
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /ping", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /layers/{layer}", h.serveLayer)
	listener = netutil.LimitListener(listener, maxConnections)
	if s.o.Credential != nil {
		listener = tls.NewListener(corkedListener{listener}, s.o.Credential.HostsTLS())
	}
	web := &http.Server{
		Handler: mux, ConnContext: withConn, MaxHeaderBytes: maxHeader, IdleTimeout: idleTimeout, ReadTimeout: 2 * relayPatience, WriteTimeout: 2 * relayPatience,
		ErrorLog: slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
	}
	defer web.Close()
	defer context.AfterFunc(ctx, func() { web.Close() })()
	return web.Serve(listener)
}

func (h *server) serveLayer(w http.ResponseWriter, r *http.Request) {
	g := h.admit(r)
	if g == nil {
		w.WriteHeader(statusNoPermit)
		return
	}
	query := r.URL.Query()
	offset, offsetErr := strconv.ParseInt(query.Get("offset"), 10, 64)
	length, lengthErr := strconv.ParseInt(query.Get("length"), 10, 64)
	isInLayer := offset >= 0 && length > 0 && offset <= g.layer.Spec.Size-length
	if offsetErr != nil || lengthErr != nil || !isInLayer || length > cache.StripeSize-offset%cache.StripeSize {
		http.Error(w, "give an offset and a length that lie within one MiB of the layer", http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), relayPatience+silence)
	defer cancel()
	stopBeating := beat(w)
	data, release, status := h.read(ctx, g, offset, length, query.Get("relay") == "true")
	stopBeating()
	if status != http.StatusOK {
		w.WriteHeader(status)
		return
	}
	defer release()
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(h.sendPatience)) // without it, WriteTimeout frees the buffer
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	w.Header().Set("Content-Type", "application/octet-stream")
	if send(w, r, data) == nil { // the caller notices a failure
		h.served.Add(length)
	}
}

// admit returns the group of the layer that a request names, if its permit lets the caller read that layer.
func (h *server) admit(r *http.Request) *group {
	g := h.groupOf(r.Context(), r.PathValue("layer"), true)
	signed, err := base64.RawURLEncoding.DecodeString(r.Header.Get(permitHeader))
	if g == nil || err != nil {
		return nil
	}
	credential := ""
	if r.TLS != nil {
		credential = certs.IdentityOf(r.TLS.PeerCertificates[0]).ID
	}
	h.mu.Lock()
	checker, isTooOld := g.checker, time.Since(g.answeredAt) > 2*permit.Life // the key may be a stolen node's by now
	h.mu.Unlock()
	granted, err := checker.Check(signed, credential, g.layer.Id)

	h.mu.Lock()
	defer h.mu.Unlock()
	isListed := slices.ContainsFunc(g.members, func(m *member) bool { return m.address == granted.Address })
	if !isListed && len(g.members) < api.MaxPeers-1 { // otherwise the list is full
		g.isOutdated = true
		if err == nil && granted.Address != h.o.Address { // it may be the root of the very stripe that this host wants next
			g.members = append(g.members, &member{peer: h.peerAt(granted.Address), isNear: granted.Zone == h.o.Zone})
		}
	}
	h.refresh(g)
	if err != nil || isTooOld {
		return nil
	}
	return g
}

// beat tells the caller now and then that its request is being worked on, until stop is called.
func beat(w http.ResponseWriter) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	isStopped := false
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(beatInterval, func() {
		mu.Lock()
		defer mu.Unlock()
		if !isStopped {
			w.WriteHeader(http.StatusProcessing)
			timer.Reset(beatInterval)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		isStopped = true
		timer.Stop()
	}
}

// read returns stored bytes of a layer in a buffer, which the caller must release if the status is OK.
// A relay has no buffer while it waits, because the hosts that it waits for may need this one's buffers.
func (h *server) read(ctx context.Context, g *group, offset, length int64, relay bool) (data []byte, release func(), status int) {
	lacking := statusNotCached
	if relay {
		err := h.relay(ctx, g, offset, length)
		if errors.Is(err, client.ErrReleased) {
			lacking = statusNotReading
		} else if err != nil {
			return nil, nil, statusBusy
		}
	}
	turn, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	if h.rate.WaitN(turn, int(length)) != nil || h.turns.Acquire(turn, 1) != nil {
		return nil, nil, statusBusy
	}
	buffer := h.buffers.Get().(*[cache.StripeSize]byte)
	release = func() {
		h.buffers.Put(buffer)
		h.turns.Release(1)
	}
	data = buffer[:length]
	if h.cache.ReadCached(turn, g.layer, data, offset) != nil || h.vouch(turn, g, data, offset) != nil {
		release()
		return nil, nil, lacking
	}
	return data, release, http.StatusOK
}

// relay gets some bytes into the cache through any of this host's holds. It fails with client.ErrReleased if none is left.
func (h *server) relay(ctx context.Context, g *group, offset, length int64) error {
	for {
		h.mu.Lock()
		source := g.source()
		h.mu.Unlock()
		if source == nil {
			return client.ErrReleased
		}
		err := source.Relay(ctx, g.placeIn(source), offset, length)
		if !errors.Is(err, client.ErrReleased) {
			return err
		}
		h.mu.Lock()
		g.sources = slices.DeleteFunc(g.sources, func(p weak.Pointer[cache.Source]) bool { return p.Value() == source })
		h.mu.Unlock()
	}
}
