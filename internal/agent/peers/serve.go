package peers

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
	"weak"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/buffers"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/security/permit"
	"github.com/tidemark/tidemark/volume/cache"
)

// These bound what serving takes from the host's own VMs, beside Options.Rate.
const (
	maxConnections = 2048
	maxBuffers     = 32 // each for up to a stripe
	maxRequests    = 2048
	idleTimeout    = 2 * time.Minute
	// turnPatience is how long a request waits for the rate and for a buffer.
	turnPatience = time.Second
)

// A server answers other hosts.
type server struct {
	*Swarm
	cache           *cache.Cache
	rate            *rate.Limiter
	requests, turns *semaphore.Weighted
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
		requests: semaphore.NewWeighted(maxRequests), turns: semaphore.NewWeighted(maxBuffers),
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listener = netutil.LimitListener(listener, maxConnections)
	defer listener.Close()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			err := h.serveCaller(ctx, conn)
			s.log.Debug("a peer's connection has ended", "from", conn.RemoteAddr(), "why", err)
		}()
	}
}

// serveCaller answers the requests of one connection, each as soon as it can, and closes it in the end.
func (h *server) serveCaller(ctx context.Context, conn net.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	c, err := greet(ctx, conn, h.tls, h.patience.sending)
	if err != nil {
		return err
	}
	for requests := bufio.NewReader(c.conn); ; {
		if err := conn.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
			return err
		}
		r, err := readRequest(requests)
		switch {
		case err != nil:
			return err
		case r.kind == kindPing:
			c.sendStatus(statusOK, r.id)
		case !h.requests.TryAcquire(1):
			c.sendStatus(statusBusy, r.id)
		default:
			c.beginWork()
			go func() {
				defer h.requests.Release(1)
				defer c.endWork()
				if s := h.serveLayer(ctx, c, r); s != statusOK {
					c.sendStatus(s, r.id)
				}
			}()
		}
	}
}

// serveLayer sends the bytes that a request asks for, or returns why it does not.
// A relay has no buffer while it waits, because the hosts that it waits for may need this one's buffers.
func (h *server) serveLayer(ctx context.Context, c *caller, r request) status {
	g := h.admit(ctx, c.credential, r)
	if g == nil {
		return statusNoPermit
	}
	if !r.isWithinAStripeOf(g.layer.Spec.Size) {
		return statusBadRange
	}
	lacking := statusNotCached
	if r.kind == kindRelayed {
		err := h.relay(ctx, g, r.offset, r.length)
		if errors.Is(err, client.ErrReleased) {
			lacking = statusNotReading
		} else if err != nil {
			return statusBusy
		}
	}
	turn, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	if c.turns.Acquire(turn, 1) != nil {
		return statusBusy
	}
	defer c.turns.Release(1)
	if h.rate.WaitN(turn, int(r.length)) != nil || h.turns.Acquire(turn, 1) != nil {
		return statusBusy
	}
	defer h.turns.Release(1)
	answer := buffers.Take(answerHeaderSize + r.length)
	defer buffers.Recycle(answer)
	data := answer[answerHeaderSize:]
	if h.cache.ReadCached(turn, g.layer, data, r.offset) != nil || h.vouch(turn, g, data, r.offset) != nil {
		return lacking
	}
	putAnswerHeader(answer, statusOK, r.id)
	if c.send(answer) { // the caller notices a failure
		h.served.Add(r.length)
	}
	return statusOK
}

// admit returns the group of the layer that a request names, if its permit lets the bearer of a credential read that layer.
func (h *server) admit(ctx context.Context, credential string, r request) *group {
	g := h.groupOf(ctx, r.layer, true)
	if g == nil {
		return nil
	}
	h.mu.Lock()
	checker, isTooOld := g.checker, time.Since(g.answeredAt) > 2*permit.Life // the key may be a stolen node's by now
	h.mu.Unlock()
	granted, err := checker.Check(r.permit, credential, g.layer.Id)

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

// relay gets some bytes into the cache through any of this host's holds. It fails with client.ErrReleased if none is left.
func (h *server) relay(ctx context.Context, g *group, offset, length int64) error {
	ctx, cancel := context.WithTimeout(ctx, relayPatience+silence)
	defer cancel()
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
