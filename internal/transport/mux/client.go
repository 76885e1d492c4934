package mux

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/transport/door"
)

const (
	// abandonedWait is how long a call may outlast its deadline, to learn that it has had no effect.
	abandonedWait = 50 * time.Millisecond

	dialTimeout = 3 * time.Second
	// A proxy may swallow the upgrade, so calls wait no longer than this for the first dial.
	firstDialWait = 250 * time.Millisecond
	// That dial takes two round trips. If so many plain calls succeed in a row without it, it will never succeed.
	maxOvertaken = 4
	// After a dial fails, calls use plain HTTP for a while. The pause is longer if something
	// answered and refused, such as a proxy that allows no upgrades.
	pauseAfterFailure, pauseAfterRefusal = 250 * time.Millisecond, 10 * time.Second
)

var (
	errSilent  = errors.New("the node does not answer pings")
	errRefused = errors.New("the upgrade was refused")
	errGarbled = errors.New("the reply is garbled")
	errClosed  = errors.New("the client is closed")

	errLate             = api.TurnedAway.Errorf(api.Overloaded, "the node was too short of CPU to start the call in time")
	errRepeatTurnedAway = api.Errorf(api.Overloaded, "the node is too short of CPU to send its reply; back off and retry with the same token")
)

// A Client makes calls to one node. It sends the frequent calls on a mux connection whenever it has
// one, and all others over plain HTTP. The frequent calls wait for the outcome of the first dial,
// because a plain call beside it would double the handshakes just when a whole fleet connects.
type Client struct {
	api.RepositoryServiceClient
	api.AdminServiceClient
	api.TenantServiceClient
	api.SandboxServiceClient
	api.PeerServiceClient
	url  string
	http connect.HTTPClient

	current atomic.Pointer[mux]
	dialed  atomic.Pointer[time.Time] // nil unless a dial is under way
	mu      sync.Mutex
	dialing bool // also true during the pause after a failed dial
	closed  bool
	// tried is closed when the first dial has succeeded or failed, or has taken firstDialWait.
	tried     chan struct{}
	markTried func()
	// awaited is not nil while a mux connection is expected, and is closed once that is open or is
	// refused. Meanwhile only one call at a time may use plain HTTP, which plainTurn enforces.
	awaited   chan struct{}
	plainTurn chan struct{}
	// overtaken counts the plain calls that have succeeded while the first mux connection was expected.
	overtaken     int
	everConnected bool
}

// NewClient returns a client for the node at url. For a mux connection, httpClient must
// speak HTTP/1.1.
func NewClient(url string, httpClient connect.HTTPClient) *Client {
	c := NewHostClient(url, httpClient)
	c.AdminServiceClient = c.Admin()
	c.TenantServiceClient = c.Tenants()
	c.SandboxServiceClient = c.Sandboxes()
	c.PeerServiceClient = api.NewPeerServiceClient(httpClient, url, noGzip)
	return c
}

// NewHostClient is NewClient for RepositoryService alone. It takes a third of the memory.
func NewHostClient(url string, httpClient connect.HTTPClient) *Client {
	c := &Client{
		RepositoryServiceClient: api.NewRepositoryServiceClient(httpClient, url, noGzip),
		url:                     url,
		http:                    httpClient,
		tried:                   make(chan struct{}),
		awaited:                 make(chan struct{}),
		plainTurn:               make(chan struct{}, 1),
	}
	c.markTried = sync.OnceFunc(func() { close(c.tried) })
	return c
}

// Admin returns a new client of the same node's AdminService.
func (c *Client) Admin() api.AdminServiceClient {
	return api.NewAdminServiceClient(c.http, c.url, noGzip)
}

// Tenants returns a new client of the same node's TenantService.
func (c *Client) Tenants() api.TenantServiceClient {
	return api.NewTenantServiceClient(c.http, c.url, noGzip)
}

// Sandboxes returns a new client of the same node's SandboxService.
func (c *Client) Sandboxes() api.SandboxServiceClient {
	return api.NewSandboxServiceClient(c.http, c.url, noGzip)
}

// Access returns a client for the node's AccessService.
func (c *Client) Access() api.AccessServiceClient {
	return api.NewAccessServiceClient(c.http, c.url, noGzip)
}

var noGzip = connect.WithAcceptCompression("gzip", nil, nil)

// Close ends the mux connection, and the calls on it.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.markTried()
	c.stopWaiting()
	if t := c.current.Swap(nil); t != nil {
		t.end(errClosed)
	}
}

// A Listener is a call's context that wants to be told where the call was relayed to, and which groups have answered it.
// Either may be empty. Over plain HTTP, api.LeaderHeader and api.GroupHeader give the same information.
type Listener interface {
	AnsweredBy(leader, groups string)
}

// A Try is the context of one try of a call, for a caller that may repeat it.
type Try interface {
	// Multiplexed says that the request goes on the mux connection.
	Multiplexed()
}

func call[Req, Reply any](ctx context.Context, c *Client, method byte, req *Req, plain func(context.Context, *Req) (*Reply, error)) (*Reply, error) {
	t := c.current.Load()
	if t == nil {
		c.startDial()
		select {
		case <-c.tried:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		t = c.current.Load()
	}
	for ; t == nil; t = c.current.Load() {
		awaited := c.startDial()
		if awaited == nil {
			return plain(ctx, req)
		}
		// Mux connections end, or are slow to open, when a node is overloaded. If each call then opened
		// a connection of its own, the node would never recover.
		select {
		case c.plainTurn <- struct{}{}:
			defer func() { <-c.plainTurn }()
			c.startDial() // the last one may have failed while this call waited
			reply, err := plain(ctx, req)
			if err == nil {
				c.noteOvertaken()
			}
			return reply, err
		case <-awaited:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if method >= t.methods {
		return plain(ctx, req)
	}
	try, isTry := ctx.(Try)
	if isTry {
		try.Multiplexed()
	}
	mayHold := method == pin || method == addLayers
	if door.IsRetrying(ctx) {
		method |= retryFlag
	}
	answer := make(inbox, 1)
	number := t.expect(answer)
	err := t.send(number, method, nil, any(req).(proto.Message))
	if err != nil {
		t.forget(number)
		return plain(ctx, req) // the plain call will say what is wrong with the request
	}
	select {
	case f := <-answer:
		defer f.done()
		if f.kind == replyTooLarge { // such as the URLs of a chain of very large layers
			reply, err := plain(ctx, req)
			if api.TurnedAway.In(err) { // That cause says that the call has had no effect, but it may have made a hold.
				err = errRepeatTurnedAway
			}
			return reply, err
		}
		reply := new(Reply)
		if err := decodeReply(ctx, f, any(reply).(proto.Message)); err != nil {
			return nil, err
		}
		return reply, nil
	case <-t.ended:
		return nil, fmt.Errorf("the trunk to %s has ended: %w", c.url, t.err)
	case <-ctx.Done():
		// The call stays in t.waiting, so that watch still detects a silent node even if callers
		// give up quickly.
		_ = t.send(number, abandon, nil, nil) // a frame with no payload cannot fail to encode
		if mayHold && isTry && ctx.Err() == context.DeadlineExceeded && isTurnedAway(ctx, answer) {
			return nil, errLate
		}
		return nil, ctx.Err()
	}
}

// isTurnedAway waits briefly for the answer to an abandoned call. If the call was still at the door, its caller need not
// repeat it later only to release its hold. That is the usual end of a surplus call in an overload.
func isTurnedAway(ctx context.Context, answer <-chan frame) bool {
	select {
	case f := <-answer:
		defer f.done()
		return f.kind == failedWithCause && api.TurnedAway.In(decodeReply(ctx, f, nil))
	case <-time.After(abandonedWait):
		return false
	}
}

func decodeReply(ctx context.Context, f frame, reply proto.Message) error {
	route, body, err := splitReply(f)
	if listener, ok := ctx.(Listener); ok && len(route) > 0 {
		leader, groups, _ := strings.Cut(string(route), " ")
		listener.AnsweredBy(leader, groups)
	}
	if err != nil {
		return err
	}
	return proto.Unmarshal(body, reply)
}

// splitReply returns a reply's route, and its encoded message or its error.
func splitReply(f frame) (route, body []byte, _ error) {
	payload := *f.payload
	if f.kind > failedWithCause || len(payload) < 2 || len(payload) < 2+int(be.Uint16(payload)) {
		return nil, nil, errGarbled
	}
	route = payload[2 : 2+int(be.Uint16(payload))]
	body = payload[2+int(be.Uint16(payload)):]
	if f.kind == succeeded {
		return route, body, nil
	}
	return route, nil, decodeError(f.kind, string(body))
}

func decodeError(kind byte, text string) error {
	cause := ""
	if kind == failedWithCause {
		cause, text, _ = strings.Cut(text, " ")
	}
	reason, message, _ := strings.Cut(text, ": ")
	if kind == failedElsewhere {
		return api.Elsewhere("%s", message)
	}
	return api.Cause(cause).Errorf(api.Reason(reason), "%s", message)
}

// startDial starts to dial in the background, unless that is already under way. It returns
// c.awaited.
func (c *Client) startDial() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dialing || c.closed {
		return c.awaited
	}
	c.dialing = true
	go func() {
		time.AfterFunc(firstDialWait, c.markTried)
		c.dialed.Store(new(time.Now()))
		err := c.connect()
		c.dialed.Store(nil)
		c.markTried()
		if errors.Is(err, errRefused) {
			c.mu.Lock()
			c.stopWaiting()
			c.mu.Unlock()
			time.Sleep(pauseAfterRefusal)
		} else if err != nil {
			time.Sleep(pauseAfterFailure)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.dialing = false
	}()
	return c.awaited
}

// noteOvertaken ends the wait for a first mux connection, once it is clear that the node is not merely slow.
func (c *Client) noteOvertaken() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.overtaken++
	if !c.everConnected && c.overtaken >= maxOvertaken {
		c.stopWaiting()
	}
}

// stopWaiting wakes the calls that wait for a new mux connection. The caller holds c.mu.
func (c *Client) stopWaiting() {
	if c.awaited != nil {
		close(c.awaited)
		c.awaited = nil
	}
}

// connect dials, and returns when the mux connection has ended.
func (c *Client) connect() error {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel() // an upgraded connection outlives its request's context
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+Path, nil)
	if err != nil {
		return err
	}
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", protocol)
	api.StateProtocol(req.Header)
	resp, err := c.http.Do(req)
	if err != nil {
		return err
	}
	conn, ok := resp.Body.(io.ReadWriteCloser)
	if !ok || resp.StatusCode != http.StatusSwitchingProtocols {
		resp.Body.Close()
		if resp.StatusCode >= http.StatusInternalServerError {
			return errors.New(resp.Status)
		}
		return errRefused
	}
	stated, _ := strconv.ParseUint(resp.Header.Get(methodsHeader), 10, 8)
	return c.use(&mux{framedConn: newFramedConn(conn, conn), methods: byte(stated), waiting: map[uint32]receiver{}, riding: map[uint32]receiver{}})
}

// use waits for the answer to a first ping, and then sends calls on the mux connection until it
// ends. The ping is needed because a proxy may allow the upgrade and then pass nothing on.
func (c *Client) use(t *mux) error {
	pong := t.ping()
	go func() {
		t.end(t.deliver())
		t.failAll()
	}()
	select {
	case <-pong:
	case <-t.ended:
		return t.err
	}
	c.mu.Lock()
	c.dialed.Store(nil)
	c.current.Store(t)
	c.everConnected = true
	c.markTried()
	if c.closed {
		t.end(errClosed)
	}
	c.stopWaiting()
	c.mu.Unlock()
	<-t.ended
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.awaited = make(chan struct{})
	}
	c.current.Store(nil)
	return nil
}

// A mux is the client's end of a mux connection.
type mux struct {
	*framedConn
	methods byte                      // how many the node knows
	quiet   atomic.Int32              // ticks for which calls have waited and nothing has come
	pinged  atomic.Pointer[time.Time] // nil unless nothing has come since a ping

	calls   sync.Mutex
	last    uint32
	waiting map[uint32]receiver
	riding  map[uint32]receiver
	traffic Traffic
	watched bool // watch is due to run
}

// A receiver gets the outcome of one call. Its methods must not block.
type receiver interface {
	receive(*batch.Batch, frame)
	// fail says that the connection has ended.
	fail(*batch.Batch, error)
}

// An inbox is the receiver of a goroutine, which watches for the connection's end by itself.
type inbox chan frame

func (i inbox) receive(_ *batch.Batch, f frame) { i <- f }
func (inbox) fail(*batch.Batch, error)          {}

// expect returns the number for a new call.
func (t *mux) expect(r receiver) uint32 {
	t.calls.Lock()
	defer t.calls.Unlock()
	t.last++
	t.waiting[t.last] = r
	t.traffic.Note(time.Now())
	if !t.watched {
		t.watched = true
		time.AfterFunc(tick, t.watch)
	}
	return t.last
}

// forget stops expecting an answer. It returns nil if the call was not waiting.
func (t *mux) forget(number uint32) receiver {
	t.calls.Lock()
	defer t.calls.Unlock()
	answer := cmp.Or(t.waiting[number], t.riding[number])
	delete(t.waiting, number)
	delete(t.riding, number)
	return answer
}

func (t *mux) deliver() error {
	var b batch.Batch
	defer b.End()
	for frames := 1; ; frames++ {
		if frames%batch.Size == 0 || !t.hasFrame() {
			b.End()
		}
		f, err := t.read()
		if err != nil {
			return err
		}
		t.noteFrame()
		if answer := t.forget(f.call); answer != nil {
			answer.receive(&b, f)
		}
	}
}

// failAll follows the connection's end. Whoever expects an answer later than this must notice that end itself.
func (t *mux) failAll() {
	t.calls.Lock()
	left := slices.AppendSeq(slices.Collect(maps.Values(t.waiting)), maps.Values(t.riding))
	t.calls.Unlock()
	var b batch.Batch
	for _, r := range left {
		r.fail(&b, t.err)
	}
	b.End()
}
