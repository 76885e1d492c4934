// Package route delivers calls to a Tidemark cluster. It sends each to the
// leader of its shard or to a node that relays it there, and repeats it unchanged until the answer is final or
// the context ends. It knows nothing of holds; package client builds on it.
package route

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/waits"
	"github.com/tidemark/tidemark/internal/transport/door"
	"github.com/tidemark/tidemark/internal/transport/mux"
	"github.com/tidemark/tidemark/internal/transport/socket"
)

// ErrClosed is the cause of a call that came after Close or was cut short by it.
var ErrClosed = errors.New("the client is closed")

// A Router is a client of both services. It is safe for concurrent use.
type Router struct {
	tickets    tickets
	spreader   spreader
	hot        hotSnapshots
	retries    retryBudget
	windows    windows
	anchors    atomic.Uint32 // how many shards resolve the names of sandboxes; 0 until that is known
	http       *http.Client
	seeds      []string
	life       context.Context
	stop       context.CancelFunc
	lanes      sync.Map // target → *laneState
	confirming sync.Map // the set of the questions that confirmGroup is asking

	mu      sync.Mutex
	known   map[string]*node // by URL
	nodes   []*node          // the seeds and the nodes of the latest topology, by rank
	relay   int              // which of the preferred nodes relays calls
	leaders map[int]*node
	groups  map[uint32]uint64 // the latest of each shard
	waiting list.List         // the attempts in progress (*attempt), oldest first

	patience    [lanes]patience
	probeCredit probeCredit
	watchTimer  *time.Timer
	watching    bool      // the timer is set for the attempts, and not only for the next refresh
	refreshed   time.Time // when a node was last asked who leads
	heard       time.Time // when any node last answered
	resumed     time.Time // when the first answer came after all nodes had been silent

	reconnected time.Time
	listed      time.Time                // when the whole topology last came, or was found unchanged
	topology    *api.GetTopologyResponse // the last whole one, or nil
}

// An attempt is one try of a call. It is also that try's context, so that the HTTP client can find
// it and record what it saw.
type attempt struct {
	context.Context
	cancel context.CancelCauseFunc
	entry  *list.Element

	target
	node        *node
	client      *mux.Client
	leader      *node // of the shard, as believed at the start
	started     time.Time
	timeout     time.Duration
	patience    patience // its lane's, at the start
	multiplexed atomic.Bool

	request     proto.Message
	unencodable bool // the request could not be encoded
	turnedAway  bool
	mismatch    *mismatch
	relayedTo   string
	groups      string // as in api.GroupHeader
}

type attemptKey struct{}

func (a *attempt) Value(key any) any {
	if key == (attemptKey{}) {
		return a
	}
	return a.Context.Value(key)
}

// AnsweredBy implements mux.Listener.
func (a *attempt) AnsweredBy(leader, groups string) {
	a.relayedTo = leader
	a.groups = groups
}

// Multiplexed implements mux.Try.
func (a *attempt) Multiplexed() { a.multiplexed.Store(true) }

// observer is the HTTP client that the generated code uses. It records in each attempt what
// happened to its request.
type observer struct{ http *http.Client }

func (o observer) Do(req *http.Request) (*http.Response, error) {
	a, ok := req.Context().Value(attemptKey{}).(*attempt)
	if !ok {
		return o.send(req) // a probe, or the dial of a mux connection
	}
	// When a request cannot be encoded, Connect sends an empty one in its place.
	if req.ContentLength == 0 && proto.Size(a.request) > 0 {
		a.unencodable = true
		return nil, errors.ErrUnsupported
	}
	if door.IsRetrying(a) {
		req.Header.Set(api.RetryHeader, "1")
	}
	resp, err := o.send(req)
	if err == nil {
		a.AnsweredBy(resp.Header.Get(api.LeaderHeader), resp.Header.Get(api.GroupHeader))
	}
	return resp, err
}

// New returns a Router that learns the cluster from any of the given node
// URLs. It does not wait for them. A nil httpClient picks a tuned default.
func New(nodes []string, httpClient *http.Client) (*Router, error) {
	if len(nodes) == 0 {
		return nil, errors.New("give the URL of at least one node")
	}
	if httpClient == nil {
		httpClient = DefaultHTTP(nil)
	}
	r := &Router{http: httpClient, known: map[string]*node{}, leaders: map[int]*node{}, groups: map[uint32]uint64{}}
	for _, text := range nodes {
		if u, err := url.Parse(text); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf(`%q is not a node's URL; give one like "http://host:7401"`, text)
		}
		r.seeds = append(r.seeds, strings.TrimRight(text, "/"))
	}
	r.setNodes(nil)
	for l := range lanes {
		r.patience[l] = firstPatience(l)
	}
	r.life, r.stop = context.WithCancel(context.Background())
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watchTimer = time.AfterFunc(0, r.watch)
	return r, nil
}

// DefaultHTTP returns a client that is tuned for nodes. It does not offer HTTP/2,
// which in Go takes over twice the CPU for a small call (journal/sdk-retries.md).
func DefaultHTTP(c *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext:         socket.Dialer(3 * time.Second).DialContext,
		TLSClientConfig:     c,
		TLSHandshakeTimeout: 10 * time.Second,
		DisableCompression:  true,
		MaxIdleConnsPerHost: 8 * laneWidth,
		// Nearly all calls use multiplexed connections. Keeping an idle HTTP connection beside each
		// of those would double the number of connections at a node.
		IdleConnTimeout: 3 * time.Second,
	}}
}

// Close ends the calls under way and frees the Router.
func (r *Router) Close() {
	r.mu.Lock()
	r.stop()
	r.watchTimer.Stop()
	for e := r.waiting.Front(); e != nil; e = e.Next() {
		e.Value.(*attempt).cancel(ErrClosed)
	}
	for _, n := range r.known {
		n.disconnect()
	}
	r.mu.Unlock()
	r.http.CloseIdleConnections()
}

// call is the one retry loop. Every call of the API is safe to repeat.
func call[Req, Resp any](ctx context.Context, r *Router, to target, send method[Req, Resp], req *Req) (*Resp, error) {
	var pause backoff.Backoff
	wait := waits.For("the cluster")
	defer wait.End()
	var failed *node
	var last error
	var reconnections int
	var cost float64 // of this try, in the budget of retries
	var missing missingLayer
	timeout := firstTimeout
	began := time.Now()
	to.lane = cmp.Or(to.lane, laneOf(req))
	if ctx.Value(abandonedKey{}) != nil { // An overload leaves thousands of these, and nobody waits for them.
		to.lane = to.lane.whenAbandoned()
		ctx = door.Retrying(ctx)
	}
	lane := r.lane(to)
	slot := laneSlot{of: &lane.slots}
	defer slot.leave()
	for repeated := false; ; repeated = true {
		window := r.windows.find(to, req)
		if window != nil {
			slot.leave() // Those that are in the window may be waiting for it.
			if err := r.windows.enter(ctx, window, began); err != nil {
				return nil, unanswered(err, cmp.Or(last, errHeldBack))
			}
		}
		if err := slot.take(ctx, began); err != nil {
			r.windows.leave(window, unknown)
			return nil, unanswered(err, last)
		}
		if time.Since(began) > overdueAfter && !door.IsRetrying(ctx) {
			ctx = door.Retrying(ctx)
		}
		a, err := r.begin(ctx, to, failed, timeout)
		if err != nil {
			r.windows.leave(window, unknown)
			return nil, unanswered(err, last)
		}
		a.request = any(req).(proto.Message)
		resp, err := send(a.client, a, req)
		if deposed := r.learnGroups(a); deposed {
			err = fmt.Errorf("%s: %w", a.node.url, errEarlierGroup)
			a.relayedTo = ""
		}
		a.turnedAway = err != nil && api.TurnedAway.In(err)
		if !a.turnedAway {
			noteTry(ctx, req)
		}
		cut := context.Cause(a)
		refused := refusal(err, a.unencodable)
		a.mismatch, _ = errors.AsType[*mismatch](err)
		r.end(a, err == nil, refused != nil, cut != nil)
		outcome := outcomeOf(err, refused)
		r.windows.noteTry(a, window, &lane.slots, outcome)
		if outcome == answered {
			r.retries.noteAnswer(cost)
		}
		if a.mismatch != nil {
			refused = r.misconfigured()
		}
		switch {
		case err == nil:
			return resp, nil
		case refused != nil && refused.Reason == api.Unauthenticated && a.mismatch == nil && reconnections < maxReconnections:
			reconnections++
			r.reconnect(a.started)
			continue
		case refused != nil && !refused.Reason.Retryable():
			refused.Repeated = repeated
			return nil, refused
		case refused != nil && api.HoldInDoubt.In(refused):
			// The doubt lasts until an operator resumes deletion, and the caller must save its data before then.
			return nil, refused
		case refused != nil && missing.hasLasted(req, refused):
			return nil, refused
		case refused != nil && repeatsFromWrongClock(ctx, req, refused):
			return nil, refusal(api.Errorf(api.InvalidArgument, "the token was made by a clock that was ahead"), false)
		case last != nil && isOutOfTime(ctx): // The node has the same deadline, so this failure says less than the one before.
		case refused != nil:
			last = refused
		case cut == nil:
			last = err
		case ctx.Err() == nil:
			last = fmt.Errorf("%s: %w", a.node.url, cut)
		}
		wait.Failed(last)
		if cut == errOverdue {
			timeout *= 2
		}
		// An overloaded leader is still the leader, so retrying through another node would only add
		// work. The call also keeps its slot in the lane. Otherwise newer calls would overtake it
		// for as long as the overload lasts.
		isOverloaded := refused != nil && refused.Reason == api.Overloaded
		if isOverloaded {
			failed = nil
			pause.Lengthen()
		} else {
			failed = a.node
			if !to.lane.isAbandoned() {
				slot.leave()
			}
		}
		cost = 1
		if cut == errDeposed {
			continue // the new leader is known, so there is nothing to wait for
		}
		// When a node dies, all its calls must get to another at once.
		isFree := to.lane.isVital() || !repeated && !isOverloaded
		// A try that a node has kept waiting needs no pause. So a backlog waits there, and starts as soon as a core is free.
		next := pause.Next()
		if metLimit := isOverloaded && !a.turnedAway && time.Since(a.started) < limitPause; metLimit && !isFree {
			cost = costAfterLimit
			next += limitPause/2 + rand.N(limitPause/2)
		}
		if err := r.awaitRetry(ctx, lane, next-time.Since(a.started), cost, isFree); err != nil {
			return nil, unanswered(err, last)
		}
		// An abandoned call keeps its slot while it pauses, which paces the whole lane. Then it
		// goes to the back, since it may be refused until one of the others has been released.
		if to.lane.isAbandoned() {
			slot.leave()
		}
	}
}

// isOutOfTime reports whether a call's deadline has come, even if its timer has yet to fire. A node is told that deadline in whole milliseconds.
func isOutOfTime(ctx context.Context) bool {
	deadline, set := ctx.Deadline()
	return set && time.Until(deadline) < time.Millisecond
}

// maxReconnections is how often a call reconnects after an authentication error. It is two because
// a connection that was in use may survive the first reconnection.
const maxReconnections = 2

// reconnect drops all connections, unless that has already been done after the given time. A
// connection keeps the certificate with which it was opened, so it can fail when that expires, even
// though the certificate has been renewed.
func (r *Router) reconnect(since time.Time) {
	r.mu.Lock()
	if r.reconnected.Before(since) {
		r.reconnected = time.Now()
		for _, n := range r.known {
			n.disconnect()
		}
	}
	r.mu.Unlock()
	r.http.CloseIdleConnections()
}

// begin picks a node for a new attempt, and registers the attempt with the watchdog (see watch.go).
func (r *Router) begin(ctx context.Context, to target, failed *node, timeout time.Duration) (*attempt, error) {
	a := &attempt{target: to, timeout: timeout}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.life.Err() != nil {
		return nil, ErrClosed
	}
	a.Context, a.cancel = context.WithCancelCause(ctx)
	a.started = time.Now()
	a.patience = r.patience[to.lane]
	a.leader = r.leaders[to.shard]
	a.node = r.chooseFor(to.lane, a.leader, failed, a.started)
	a.client = r.connect(a.node, a.started)
	a.entry = r.waiting.PushBack(a)
	if !r.watching {
		r.watching = true
		r.watchTimer.Reset(leastPatience)
	}
	return a, nil
}

// end unregisters an attempt, and updates from its outcome which nodes are up and which one leads.
func (r *Router) end(a *attempt, succeeded, refused, cut bool) {
	a.cancel(nil)
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting.Remove(a.entry)
	switch {
	case a.unencodable:
	case succeeded || refused:
		r.hear(a.node, a.started, now)
		a.node.down = false
	case !cut:
		a.node.down = true
		r.probeCredit.noteFailure()
		a.node.mismatch = a.mismatch
	}
	if (succeeded || a.turnedAway) && !a.long {
		r.patience[a.lane].learn(now.Sub(a.started), a.patience)
	}
	if succeeded && a.shard >= 0 { // Even a node that is cut off answers some of the other calls.
		a.node.served = now
		r.probeCredit.noteSuccess()
		if a.lane == storeCalls {
			r.spreader.noteSaved(a.shard, now)
		}
	}
	// A long call that succeeds is no sign of a slow node, and its next page is cheapest on the same one.
	isSlow := now.Sub(a.started) > a.patience.slowestRecent() && !(a.long && succeeded)
	if (a.lane == mostCalls || a.lane == beginnings) && isSlow {
		r.avoidRelay(a.node, now.Sub(a.started), now)
	}
	switch {
	case a.shard < 0:
	case a.relayedTo != "":
		r.leaders[a.shard] = r.node(a.relayedTo)
	case succeeded:
		r.leaders[a.shard] = a.node
	}
}
