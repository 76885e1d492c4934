package mux

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
)

// A relayer answers with whatever its relay ends with.
type relayer struct {
	Relay
	call    *Call
	started chan<- *relayer
}

func (r *relayer) Sending() {
	select {
	case r.started <- r:
	default:
	}
}

func (r *relayer) Relayed(b *batch.Batch, _ string, reply proto.Message, err error) {
	r.call.Answer(&r.call.Hurry, b, "", reply, err)
}

// relayTo returns a client of a node that relays all calls, and the first relay that this starts.
func relayTo(t *testing.T, leader *Client) (*Client, <-chan *relayer) {
	started := make(chan *relayer, 1)
	h := NewHandler(NewClient("", nil), nil)
	h.Start = func(b *batch.Batch, c *Call) {
		r := &relayer{call: c, started: started}
		r.Start(b, c, leader, r)
	}
	return newNode(t, h.ServeHTTP).connected(t), started
}

func TestRelayedCallsGetTheirOwnAnswers(t *testing.T) {
	c, _ := relayTo(t, newNode(t, nil).connected(t))
	var calls sync.WaitGroup
	for i := range 500 {
		calls.Go(func() {
			req := &api.PinRequest{Token: fmt.Sprint(i), Holder: []string{"", "unknown"}[i%2]}
			reply, err := c.Pin(t.Context(), req)
			if req.Holder == "" && reply.GetHold().GetToken() != req.Token || req.Holder != "" && !api.UnknownHolder.In(err) {
				t.Errorf("%v got %v, %v", req, reply, err)
			}
		})
	}
	calls.Wait()
}

func TestARelayThatEndsEarlyStopsTheLeadersCall(t *testing.T) {
	for name, end := range map[string]func(r *relayer, leader *node, abandon func()){
		"its caller gives up": func(_ *relayer, _ *node, abandon func()) { abandon() },
		"it is given up":      func(r *relayer, _ *node, _ func()) { r.GiveUp() },
		"its trunk ends":      func(_ *relayer, leader *node, _ func()) { leader.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			leader := newNode(t, nil)
			c, started := relayTo(t, leader.connected(t))
			ctx, abandon := context.WithCancel(t.Context())
			defer abandon()
			outcome := make(chan error)
			go func() {
				_, err := c.Pin(ctx, &api.PinRequest{Holder: "stick"})
				outcome <- err
			}()
			eventually(t, "the leader's call", func() bool { return leader.stuck.Load() == 1 })
			end(<-started, leader, abandon)
			if err := <-outcome; !errors.Is(err, context.Canceled) && api.ReasonOf(err) != api.Unavailable {
				t.Errorf("the call ends with %v", err)
			}
			eventually(t, "its end", func() bool { return leader.stuck.Load() == 0 })
		})
	}
}

func TestARelayWithNoTrunkFailsAtOnce(t *testing.T) {
	c, _ := relayTo(t, NewClient("", nil))
	if _, err := c.Pin(t.Context(), &api.PinRequest{}); api.ReasonOf(err) != api.Unavailable {
		t.Errorf("the call ends with %v", err)
	}
}

func TestARelayedReleaseThatFindsNoRideIsSentAlone(t *testing.T) {
	leader := newNode(t, nil)
	c, _ := relayTo(t, leader.connected(t))
	for range 200 { // Both connections now carry riders.
		if _, err := c.Pin(t.Context(), &api.PinRequest{}); err != nil {
			t.Fatal(err)
		}
	}
	answer := make(inbox, 1)
	trunk := c.current.Load()
	if err := trunk.send(trunk.expect(answer), ridingRelease, nil, &api.ReleaseRequest{}); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the release", func() bool { return leader.releases.Load() == 1 })
	eventually(t, "its reply", func() bool {
		<-trunk.ping() // The reply rides back with this one's.
		return len(answer) == 1
	})
	if f := <-answer; f.kind != succeeded {
		t.Errorf("the release ends with %q", *f.payload)
	}
}
