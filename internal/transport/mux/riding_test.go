package mux

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// Release refuses the hold "refuse", and counts all calls.
func (n *node) Release(_ context.Context, req *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	n.releases.Add(1)
	if req.Hold == "refuse" {
		return nil, api.Errorf(api.InvalidArgument, "no")
	}
	return &api.ReleaseResponse{}, nil
}

func TestOnlyASteadilyBusyConnectionCarriesRiders(t *testing.T) {
	var traffic Traffic
	now := time.Now()
	for _, step := range []struct {
		what    string
		calls   int
		gap     time.Duration
		carries bool
	}{
		{"a short burst", 10, time.Millisecond, false},
		{"three calls a second", 100, time.Second / 3, true},
		{"a silence", 1, LongestRide, false},
		{"one call a second", 100, time.Second, false},
	} {
		for range step.calls {
			traffic.Note(now)
			now = now.Add(step.gap)
		}
		if carries := traffic.CarriesRiders(now); carries != step.carries {
			t.Errorf("after %s: %v", step.what, carries)
		}
	}
}

// A ride is one call of ReleaseRiding, on a connection that seems busy.
type ride struct {
	*testing.T
	node   *node
	client *Client
	trunk  *mux
	hurry  chan struct{}
	reply  chan *api.ReleaseResponse
}

func newRide(t *testing.T, accept func(*framedConn)) *ride {
	r := &ride{T: t, hurry: make(chan struct{}), reply: make(chan *api.ReleaseResponse, 1)}
	if accept == nil {
		r.node = newNode(t, nil)
	} else {
		r.node = newNode(t, impostor(accept))
	}
	r.client = NewClient(r.node.URL, r.node.Client())
	t.Cleanup(r.client.Close)
	eventually(t, "a trunk", func() bool {
		r.client.startDial()
		r.trunk = r.client.current.Load()
		return r.trunk != nil
	})
	r.trunk.calls.Lock()
	defer r.trunk.calls.Unlock()
	r.trunk.traffic = Traffic{last: time.Now().Add(time.Hour)}
	return r
}

// start returns once the release waits for another frame. It never gives up by itself.
func (r *ride) start(hold string) {
	go func() {
		reply, _ := r.client.ride(r.Context(), &api.ReleaseRequest{Hold: hold}, r.hurry, time.Hour)
		r.reply <- reply
	}()
	eventually(r.T, "the release waits", func() bool {
		r.trunk.mu.Lock()
		defer r.trunk.mu.Unlock()
		return len(r.trunk.riders) > 0
	})
}

func (r *ride) pin() {
	if _, err := r.client.Pin(r.Context(), &api.PinRequest{}); err != nil {
		r.Fatal(err)
	}
}

func TestAReleaseAndItsReplyRideWithOtherCalls(t *testing.T) {
	r := newRide(t, nil)
	r.start("h")
	if r.node.releases.Load() != 0 {
		t.Fatal("the release has left alone")
	}
	r.pin()
	eventually(t, "the node has the release", func() bool { return r.node.releases.Load() == 1 })
	eventually(t, "the reply has come", func() bool {
		r.pin()
		return len(r.reply) > 0
	})
	if reply := <-r.reply; reply == nil {
		t.Error("the release has failed")
	}
}

func TestANodeWritesNothingForARidersSuccess(t *testing.T) {
	s := NewHandler(NewClient("", nil), nil).newSession(playback(nil), nil)
	s.running[1] = &Call{}
	mustFlush := s.conclude(&job{frame: frame{call: 1, kind: ridingRelease}, ended: func(error) {}}, "", &api.ReleaseResponse{}, nil)
	waiting := len(s.riders)
	if mustFlush || waiting == 0 {
		t.Fatalf("it must flush: %v; %d bytes wait", mustFlush, waiting)
	}
	if _, err := s.queue(2, succeeded, nil, nil); err != nil || s.unsentBytes() != headerSize+waiting {
		t.Errorf("the next frame makes %d bytes: %v", s.unsentBytes(), err)
	}
}

func TestARidersRefusalDoesNotWait(t *testing.T) {
	r := newRide(t, nil)
	r.start("refuse")
	r.pin()
	if reply := <-r.reply; reply != nil {
		t.Error("the release has succeeded")
	}
}

func TestAHurriedRiderIsNeverSent(t *testing.T) {
	r := newRide(t, nil)
	r.start("h")
	close(r.hurry)
	if reply := <-r.reply; reply != nil {
		t.Error("the release has succeeded")
	}
	r.trunk.mu.Lock()
	defer r.trunk.mu.Unlock()
	if len(r.trunk.riders) > 0 {
		t.Error("its frame still waits")
	}
}

func TestARelayedRiderGoesAloneIfNothingTakesItAlong(t *testing.T) {
	r := newRide(t, nil)
	call := &Call{job: job{frame: frame{kind: ridingRelease}}, began: time.Now()}
	call.session = NewHandler(r.client, nil).newSession(playback(nil), nil)
	if _, err := r.client.Release(call.Context(), &api.ReleaseRequest{Hold: "h"}); err != nil {
		t.Fatal(err)
	}
	if took, releases := time.Since(call.began), r.node.releases.Load(); took < longestRelayedRide || releases != 1 {
		t.Errorf("the node has had %d releases after %v", releases, took)
	}
}

func TestSomeReleasesCannotRide(t *testing.T) {
	large := &api.ReleaseRequest{Hold: strings.Repeat("h", maxRiders)}
	if _, err := newRide(t, nil).client.ride(t.Context(), large, nil, time.Hour); err != errNoRide {
		t.Errorf("a large one: %v", err)
	}
	earlier := newRide(t, func(l *framedConn) { untilACall(l) })
	if _, err := earlier.client.ride(t.Context(), &api.ReleaseRequest{}, nil, time.Hour); err != errNoRide {
		t.Errorf("on a node that does not know the method: %v", err)
	}
}
