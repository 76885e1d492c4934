package mux

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// timeout is far longer than anything here should take.
const timeout = 20 * time.Second

// A node answers Pin as the request's holder tells it to, and echoes the token.
type node struct {
	Services
	*httptest.Server
	stop context.CancelFunc

	dials, onMux, stuck, releases atomic.Int32
	swollen                       atomic.Bool
}

func (n *node) Pin(ctx context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	switch req.Holder {
	case "refuse":
		return nil, api.Errorf(api.HolderFenced, "%s", req.Token)
	case "unknown":
		return nil, api.UnknownHolder.Errorf(api.NotFound, "%s", req.Token)
	case "quote":
		return nil, api.Errorf(api.InvalidArgument, "%q", req.Token)
	case "elsewhere":
		return nil, api.Elsewhere("%s", req.Token)
	case "fail":
		return nil, errors.New(req.Token)
	case "panic":
		panic("a bug")
	case "stick":
		n.stuck.Add(1)
		defer n.stuck.Add(-1)
		<-ctx.Done()
		return nil, ctx.Err()
	case "swell once":
		if n.swollen.Swap(true) {
			return nil, api.TurnedAway.Errorf(api.Overloaded, "unread")
		}
		fallthrough
	case "swell":
		req.Token = strings.Repeat("x", maxPayload-100+len(req.Token))
	}
	return &api.PinResponse{Hold: &api.Hold{Token: req.Token}}, nil
}

func (n *node) wrap(ctx context.Context, _ string, _ http.Header, call func(context.Context) error) (string, error) {
	n.onMux.Add(1)
	return "http://leader", call(ctx)
}

// newNode answers upgrades with accept, or properly if that is nil.
func newNode(t *testing.T, accept http.HandlerFunc) *node {
	n := &node{Services: NewClient("", nil)}
	mux := http.NewServeMux()
	if accept == nil {
		accept = NewHandler(n, n.wrap).ServeHTTP
	}
	mux.Handle(api.NewRepositoryServiceHandler(n))
	mux.HandleFunc(Path, func(w http.ResponseWriter, req *http.Request) {
		n.dials.Add(1)
		accept(w, req)
	})
	var life context.Context
	life, n.stop = context.WithCancel(t.Context())
	n.Server = httptest.NewUnstartedServer(mux)
	n.Config.BaseContext = func(net.Listener) context.Context { return life }
	n.Start()
	t.Cleanup(n.Close)
	return n
}

// impostor accepts the upgrade, and leaves the rest to talk.
func impostor(talk func(*framedConn)) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		conn, buffered, _ := http.NewResponseController(w).Hijack()
		fmt.Fprintf(conn, "HTTP/1.1 101 OK\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %d\r\n\r\n", protocol, methodsHeader, getTopology+1)
		l := newFramedConn(conn, buffered)
		defer l.end(io.EOF)
		talk(l)
	}
}

// untilACall answers pings, and returns the first other frame.
func untilACall(l *framedConn) frame {
	for {
		f, err := l.read()
		if err != nil || f.kind != ping {
			return f
		}
		l.send(f.call, succeeded, nil, nil)
	}
}

func (n *node) client(t *testing.T) *Client {
	c := NewClient(n.URL, n.Client())
	t.Cleanup(c.Close)
	return c
}

// connected returns a client whose next call goes on a mux connection.
func (n *node) connected(t *testing.T) *Client {
	c := n.client(t)
	c.startDial()
	eventually(t, "a trunk", func() bool { return c.current.Load() != nil })
	return c
}

// raw returns a mux connection on which the test writes what it likes.
func (n *node) raw(t *testing.T) net.Conn {
	conn, err := net.Dial("tcp", n.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(timeout))
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: node\r\nUpgrade: %s\r\n%s: %d\r\n\r\n", Path, protocol, api.ProtocolHeader, api.Protocol)
	if resp, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || resp.StatusCode != http.StatusSwitchingProtocols {
		t.Fatal(resp, err)
	}
	return conn
}

func encode(call uint32, kind byte, payload []byte) []byte {
	return append(append(be.AppendUint32(be.AppendUint32(nil, uint32(len(payload))), call), kind), payload...)
}

func pinFrame(call uint32, holder string) []byte {
	payload, _ := proto.Marshal(&api.PinRequest{Holder: holder})
	return encode(call, pin, payload)
}

func eventually(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !happened(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

func ask(ctx context.Context, c *Client, holder, token string) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := c.Pin(ctx, &api.PinRequest{Holder: holder, Token: token})
	if err == nil && reply.Hold.GetToken() != token {
		return fmt.Errorf("the call %.20q got the reply to %.20q", token, reply.Hold.GetToken())
	}
	return err
}

// open reports whether an error leaves the outcome open, and came by itself.
func open(err error) bool {
	return api.ReasonOf(err) == api.Unavailable && !errors.Is(err, context.DeadlineExceeded)
}

func TestEachCallGetsItsOwnReply(t *testing.T) {
	n := newNode(t, nil)
	c := n.connected(t)
	var callers sync.WaitGroup
	for caller := range 50 {
		callers.Go(func() {
			for i := range 40 {
				if err := ask(t.Context(), c, "", strings.Repeat(fmt.Sprint(caller, "-", i), 1+i*i*i/4)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
	if n.onMux.Load() != 2000 || n.dials.Load() != 1 {
		t.Errorf("%d calls came on %d trunks", n.onMux.Load(), n.dials.Load())
	}
}

type listener struct {
	context.Context
	leader string
}

func (l *listener) AnsweredBy(leader, _ string) { l.leader = leader }

func TestErrorsKeepTheirMeaning(t *testing.T) {
	n := newNode(t, nil)
	c := n.connected(t)
	for _, holder := range []string{"refuse", "elsewhere", "fail"} {
		req := &api.PinRequest{Holder: holder, Token: "a: b"}
		ctx := &listener{Context: t.Context()}
		_, got := c.Pin(ctx, req)
		_, want := c.RepositoryServiceClient.Pin(t.Context(), req)
		if api.ReasonOf(got) != api.ReasonOf(want) || api.IsElsewhere(got) != api.IsElsewhere(want) || !strings.HasSuffix(got.Error(), ": a: b") || ctx.leader != "http://leader" {
			t.Errorf("got %v from %q, and the plain way %v", got, ctx.leader, want)
		}
	}
}

func TestOneBadCallHarmsNoOther(t *testing.T) {
	for name, c := range map[string]struct {
		holder, token string
		want          api.Reason
	}{
		"a request that is too large for a trunk": {"", strings.Repeat("x", maxPayload), ""},
		"an error that is too large":              {"quote", strings.Repeat("\x01", maxPayload/2), api.InvalidArgument},
		"a panic":                                 {"panic", "", api.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, nil)
			client := n.connected(t)
			if err := ask(t.Context(), client, c.holder, c.token); api.ReasonOf(err) != c.want || errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("got %.200v, want %q", err, c.want)
			}
			before := n.onMux.Load()
			if err := ask(t.Context(), client, "", "next"); err != nil || n.onMux.Load() != before+1 || n.dials.Load() != 1 {
				t.Errorf("the trunk did not last: %v", err)
			}
		})
	}
}

func TestAReplyThatIsTooLargeComesOverHTTP(t *testing.T) {
	n := newNode(t, nil)
	client := n.connected(t)
	reply, err := client.Pin(t.Context(), &api.PinRequest{Holder: "swell", Token: strings.Repeat("x", 200)})
	if err != nil || len(reply.Hold.Token) <= maxPayload {
		t.Errorf("got %d bytes (%v)", len(reply.GetHold().GetToken()), err)
	}
	before := n.onMux.Load()
	if err := ask(t.Context(), client, "", "next"); err != nil || n.onMux.Load() != before+1 || n.dials.Load() != 1 {
		t.Errorf("the trunk did not last: %v", err)
	}
}

func TestACallWhoseReplyWasTooLargeDoesNotCountAsTurnedAway(t *testing.T) {
	client := newNode(t, nil).connected(t)
	_, err := client.Pin(t.Context(), &api.PinRequest{Holder: "swell once", Token: strings.Repeat("x", 200)})
	if api.ReasonOf(err) != api.Overloaded || api.TurnedAway.In(err) {
		t.Errorf("a pin that was granted gives %v, with the cause %q", err, api.CauseOf(err))
	}
}

func TestACallEndsOnBothSides(t *testing.T) {
	for name, end := range map[string]func(*node, *Client, context.CancelFunc){
		"when its caller gives up": func(_ *node, _ *Client, giveUp context.CancelFunc) { giveUp() },
		"when the client closes":   func(_ *node, c *Client, _ context.CancelFunc) { c.Close() },
		"when the node stops":      func(n *node, _ *Client, _ context.CancelFunc) { n.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, nil)
			c := n.connected(t)
			result := make(chan error)
			mux := c.current.Load()
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			go func() { result <- ask(ctx, c, "stick", "") }()
			eventually(t, "the call to arrive", func() bool { return n.stuck.Load() == 1 })
			end(n, c, giveUp)
			if err := <-result; !open(err) {
				t.Errorf("got %v", err)
			}
			eventually(t, "the node to give up", func() bool { return n.stuck.Load() == 0 })
			eventually(t, "the client to forget", func() bool { return mux.idle() || c.current.Load() == nil })
		})
	}
}

func TestASlowCallOutlastsThePings(t *testing.T) {
	t.Parallel()
	c := newNode(t, nil).connected(t)
	ctx, cancel := context.WithTimeout(t.Context(), (maxQuiet+3)*tick)
	defer cancel()
	if err := ask(ctx, c, "stick", ""); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}

func TestABrokenTrunkFailsItsCallsAndIsReplaced(t *testing.T) {
	t.Parallel()
	for name, answer := range map[string]func(*framedConn, frame){
		"hung up":          func(l *framedConn, _ frame) { l.end(io.EOF) },
		"silent":           func(*framedConn, frame) {},
		"half a frame":     func(l *framedConn, f frame) { l.conn.Write(encode(f.call, succeeded, make([]byte, 9999))[:20]) },
		"a huge frame":     func(l *framedConn, _ frame) { l.conn.Write([]byte("HTTP/1.1 502 Bad Gateway\r\n")) },
		"another's answer": func(l *framedConn, f frame) { l.send(f.call+1000, succeeded, []byte{0, 0}, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNode(t, impostor(func(l *framedConn) {
				answer(l, untilACall(l))
				io.Copy(io.Discard, l.reader)
			}))
			c := n.connected(t)
			if err := ask(t.Context(), c, "", ""); !open(err) {
				t.Errorf("got %v", err)
			}
			eventually(t, "another dial", func() bool { c.startDial(); return n.dials.Load() > 1 })
		})
	}
}

func TestTheCallsOfABrokenTrunkDoNotEachOpenAConnection(t *testing.T) {
	t.Parallel()
	var broken atomic.Bool
	n := newNode(t, func(w http.ResponseWriter, req *http.Request) {
		if broken.Load() {
			http.Error(w, "overloaded", http.StatusServiceUnavailable)
			return
		}
		impostor(func(l *framedConn) { untilACall(l) })(w, req)
	})
	c := n.connected(t)
	broken.Store(true)
	ask(t.Context(), c, "", "")
	eventually(t, "the trunk to end", func() bool { return c.current.Load() == nil })
	for range 50 {
		go ask(t.Context(), c, "stick", "")
	}
	eventually(t, "a plain call", func() bool { return n.stuck.Load() > 0 })
	time.Sleep(300 * time.Millisecond)
	if calls := n.stuck.Load(); calls > 1 {
		t.Errorf("%d plain calls are under way", calls)
	}
}

func TestTheFirstCallsOpenOnlyOneConnection(t *testing.T) {
	t.Parallel()
	const calls = 50
	n := newNode(t, nil)
	c := n.client(t)
	var all sync.WaitGroup
	began := time.Now()
	for range calls {
		all.Go(func() { ask(t.Context(), c, "", "x") })
	}
	all.Wait()
	if time.Since(began) >= firstDialWait {
		t.Skip("this machine is so slow that the calls may rightly have stopped waiting")
	}
	if n.onMux.Load() != calls || n.dials.Load() != 1 {
		t.Errorf("%d of %d calls came on a mux connection, after %d dials", n.onMux.Load(), calls, n.dials.Load())
	}
}

func TestASlowFirstDialLetsOneCallAtATimeGoThePlainWay(t *testing.T) {
	t.Parallel()
	for overtaken, want := range map[int]int32{0: 1, maxOvertaken: 50} {
		n := newNode(t, func(_ http.ResponseWriter, req *http.Request) { <-req.Context().Done() })
		c := n.client(t)
		for range overtaken {
			if err := ask(t.Context(), c, "", "x"); err != nil {
				t.Fatal(err)
			}
		}
		for range 50 {
			go ask(t.Context(), c, "stick", "")
		}
		eventually(t, "the plain calls", func() bool { return n.stuck.Load() >= want })
		time.Sleep(firstDialWait)
		if calls := n.stuck.Load(); calls != want {
			t.Errorf("after %d plain calls have succeeded, %d are under way", overtaken, calls)
		}
	}
}

func TestImpatientCallersFindASilentTrunk(t *testing.T) {
	t.Parallel()
	ctx, giveUp := context.WithCancel(t.Context())
	c := newNode(t, impostor(func(l *framedConn) {
		untilACall(l)
		giveUp()
		io.Copy(io.Discard, l.reader)
	})).connected(t)
	ask(ctx, c, "", "")
	eventually(t, "the trunk to end", func() bool { return c.current.Load() == nil })
}

func TestCallsGoThePlainWayWithoutATrunk(t *testing.T) {
	t.Parallel()
	for name, accept := range map[string]http.HandlerFunc{
		"refused":              http.NotFound,
		"never answered":       func(_ http.ResponseWriter, req *http.Request) { <-req.Context().Done() },
		"accepted and dropped": impostor(func(*framedConn) {}),
		"accepted and ignored": impostor(func(l *framedConn) { io.Copy(io.Discard, l.reader) }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNode(t, accept)
			c := n.client(t)
			began := time.Now()
			for range 200 {
				if err := ask(t.Context(), c, "", "x"); err != nil {
					t.Fatal(err)
				}
			}
			if dials := n.dials.Load(); time.Duration(dials-1)*pauseAfterFailure > time.Since(began) {
				t.Errorf("%d dials in %v", dials, time.Since(began))
			}
		})
	}
}

func TestTheNodeHangsUpOnNonsense(t *testing.T) {
	n := newNode(t, nil)
	for name, bytes := range map[string][]byte{
		"an unknown method":  encode(1, 200, nil),
		"a huge frame":       append(be.AppendUint32(nil, maxPayload+1), 0, 0, 0, 1, pin),
		"a number in use":    append(pinFrame(1, "stick"), pinFrame(1, "stick")...),
		"a request for HTTP": []byte("GET / HTTP/1.1\r\n\r\n"),
	} {
		conn := n.raw(t)
		conn.Write(bytes)
		if _, err := io.Copy(io.Discard, conn); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheNodeHangsUpOnAClientThatDoesNotRead(t *testing.T) {
	conn := newNode(t, nil).raw(t)
	for call := range uint32(3 * maxUnsent / maxPayload) {
		conn.Write(pinFrame(call, "swell"))
	}
	eventually(t, "the node to hang up", func() bool {
		_, err := conn.Write(encode(0, ping, nil))
		return err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
	})
}

func TestNothingOutlivesClose(t *testing.T) {
	n := newNode(t, nil)
	for range 20 {
		c := n.connected(t)
		ask(t.Context(), c, "", "")
		c.Close()
		dialing := n.client(t)
		dialing.startDial()
		dialing.Close()
	}
	eventually(t, "the goroutines to end", func() bool {
		stacks := make([]byte, 1<<20)
		return !strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "mux.(*")
	})
}

func (t *mux) idle() bool {
	t.calls.Lock()
	defer t.calls.Unlock()
	return len(t.waiting) == 0
}

func TestACauseArrivesOnEitherTransport(t *testing.T) {
	c := newNode(t, nil).connected(t)
	for _, service := range []api.RepositoryServiceClient{c, c.RepositoryServiceClient} {
		_, err := service.Pin(t.Context(), &api.PinRequest{Holder: "unknown", Token: "any words"})
		if !api.UnknownHolder.In(err) || api.ReasonOf(err) != api.NotFound || !strings.HasSuffix(err.Error(), ": not_found: any words") {
			t.Errorf("got %v, with the cause %q", err, api.CauseOf(err))
		}
	}
}
