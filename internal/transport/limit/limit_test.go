package limit

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// A node accepts connections from the test.
type node struct {
	*Listener
	t *testing.T
}

// newNode has room for 48 connections, of which 42 may be known callers'.
func newNode(t *testing.T) node {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { inner.Close() })
	l := NewListener(inner)
	l.descriptors = func() int { return 64 }
	return node{l, t}
}

// connect returns the node's ends of new connections. The zero Caller stays a stranger.
func (n node) connect(count int, who Caller, check func() error) (accepted []net.Conn) {
	for range count {
		client, err := net.Dial("tcp", n.Addr().String())
		if err != nil {
			n.t.Fatal(err)
		}
		c, err := n.Accept()
		if err != nil {
			n.t.Fatal(err)
		}
		n.t.Cleanup(func() { _ = errors.Join(client.Close(), c.Close()) }) // it may be closed already
		if who.Rank != stranger {
			Identify(ConnContext(context.Background(), c), who, check)
		}
		accepted = append(accepted, c)
	}
	return accepted
}

func (n node) wantOpen(whose string, conns []net.Conn, want int) {
	n.t.Helper()
	open := 0
	for _, c := range conns {
		if c.SetDeadline(time.Time{}) == nil {
			open++
		}
	}
	if open != want {
		n.t.Errorf("%d connections of %s are open, want %d", open, whose, want)
	}
}

func TestStrangersDisplaceOnlyEachOther(t *testing.T) {
	n := newNode(t)
	var hosts []net.Conn
	for i := range 41 {
		hosts = append(hosts, n.connect(1, Caller{Client, fmt.Sprint(i)}, nil)...)
	}
	strangers := n.connect(200, Caller{}, nil)
	peer := n.connect(1, Caller{Peer, "peer"}, nil)
	n.wantOpen("hosts", hosts, 41)
	n.wantOpen("a peer that came last", peer, 1)
	n.wantOpen("strangers", strangers, 6)
	if n.LastClosed() != nil {
		t.Errorf("it reports %v", n.LastClosed())
	}
}

func TestTheCallerWithMostConnectionsMakesRoom(t *testing.T) {
	n := newNode(t)
	peers := n.connect(25, Caller{Peer, "peer"}, nil)
	early := n.connect(3, Caller{Client, "early"}, nil)
	greedy := n.connect(100, Caller{Client, "greedy"}, nil)
	late := n.connect(3, Caller{Client, "late"}, nil)
	n.wantOpen("a peer", peers, 25)
	n.wantOpen("modest hosts", append(early, late...), 6)
	n.wantOpen("the greedy host", greedy, 11)
	if got := n.LastClosed().Caller.Name; got != "greedy" {
		t.Errorf("it blames %s", got)
	}
	for _, c := range peers {
		c.Close()
	}
	n.wantOpen("a host that came after others had left", n.connect(25, Caller{Client, "next"}, nil), 25)
}

func TestStrangersAndRevokedCallersAreHungUpOn(t *testing.T) {
	n := newNode(t)
	strangers := n.connect(2, Caller{}, nil)
	valid := n.connect(2, Caller{Client, "valid"}, func() error { return nil })
	revoked := n.connect(2, Caller{Client, "revoked"}, func() error { return errors.New("revoked") })
	n.Sweep(time.Now())
	n.wantOpen("those that have just come or been revoked", append(strangers, revoked...), 4)
	n.Sweep(time.Now().Add(2 * strangerLife))
	n.wantOpen("strangers", strangers, 0)
	n.wantOpen("a revoked caller", revoked, 0)
	n.wantOpen("a valid caller", valid, 2)
}

func TestAFleetFitsUnderTheServicesLimit(t *testing.T) {
	l := NewListener(nil)
	l.descriptors = func() int { return 65536 } // the least that docs/how-to/security.md asks for
	if _, known := l.room(); known < 20_000+6_000 {
		t.Errorf("there is room for %d", known)
	}
}

func TestGreedyClientsLeaveMemoryForModestOnes(t *testing.T) {
	var shared accounts
	taken := 0
	for i := range 10 {
		greedy := shared.open(Caller{Client, fmt.Sprint(i)})
		own := 0
		for greedy.Reserve(1<<20) == nil && own <= clientBytes {
			own += 1 << 20
		}
		if own > clientBytes {
			t.Fatalf("one client took %d bytes", own)
		}
		taken += own
	}
	if taken != allClientsBytes {
		t.Errorf("the clients took %d bytes", taken)
	}
	for _, who := range []Caller{{Client, "modest"}, {Admin, "admin"}, {Peer, "peer"}} {
		if err := shared.open(who).Reserve(4 * callBytes); err != nil {
			t.Errorf("%s: %v", who.Name, err)
		}
	}
}

func TestTheLargestValidRequestsAreFarBelowTheLimitOnValues(t *testing.T) {
	add := &api.AddLayersRequest{Token: "t", Holder: "h", Parent: "p", Presign: true}
	for range 60 {
		add.Layers = append(add.Layers, &api.LayerSpec{Kind: "k", Size: 1, Sha256: "s", PartSize: 1, PartSha256: make([]string, 9)})
	}
	publish := &api.PublishRequest{Labels: map[string]string{}}
	for i := range 32 {
		publish.Labels[fmt.Sprint(i)] = strings.Repeat(`",[{\`, 200)
	}
	bomb := &api.AddLayersRequest{Layers: []*api.LayerSpec{{PartSha256: make([]string, maxValues)}}}
	for request, fits := range map[proto.Message]bool{add: true, publish: true, bomb: false} {
		binary, _ := proto.Marshal(request)
		text, _ := protojson.Marshal(request)
		for _, values := range []int{ProtoValues(binary, request.ProtoReflect().Descriptor()), JSONValues(text)} {
			if fits && values > maxValues/2 || !fits && values <= maxValues {
				t.Errorf("a %T has %d values", request, values)
			}
		}
	}
}
