package mux

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// playBurst gives a backlog n calls at once, each of which ends with outcome after latency.
// It returns how long each call that was started has waited. The others were refused.
func playBurst(b *backlog, n int, latency time.Duration, outcome error) (waits []time.Duration) {
	began := b.updated
	for range n {
		b.add(job{ctx: context.Background()}, began)
	}
	ended := 0
	for passed := time.Duration(0); b.draining || ended < len(waits); passed += time.Millisecond {
		now := began.Add(passed)
		for ; ended < len(waits) && waits[ended]+latency <= passed; ended++ {
			b.ended(outcome, now)
		}
		for _, step := b.next(now); step != keepWaiting && step != stopDraining; _, step = b.next(now) {
			if step != refuseJob {
				waits = append(waits, passed)
			}
		}
	}
	return waits
}

func TestAHealthyBurstIsNotRefused(t *testing.T) {
	for _, latency := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, time.Second} {
		waits := playBurst(newBacklog(time.Now()), 6000, latency, nil)
		if len(waits) != 6000 {
			t.Fatalf("%d of 6000 calls that take %v were started", len(waits), latency)
		}
		t.Logf("calls of %v: the last waited %v", latency, waits[5999])
		if waits[5999] > 5*latency {
			t.Error("that is more than five round trips")
		}
	}
}

func TestASteadyLoadNeverWaits(t *testing.T) {
	const rate, inProgress = 8000, 100
	b := newBacklog(time.Now())
	playBurst(b, 2*inProgress, time.Millisecond, nil)
	for i := range 10 * rate {
		now := b.updated.Add(time.Second / rate)
		if b.add(job{}, now) != startJob {
			t.Fatalf("call %d has to wait", i)
		}
		if i >= inProgress {
			b.ended(nil, now)
		}
	}
}

func TestABurstThatGetsNoAnswersIsRefused(t *testing.T) {
	for _, latency := range []time.Duration{time.Millisecond, 10 * time.Second} {
		b := newBacklog(time.Now())
		playBurst(b, 6000, time.Millisecond, nil)
		b.age(b.updated.Add(time.Minute)) // what that burst has earned must be forgotten by now
		started := len(playBurst(b, 6000, latency, context.DeadlineExceeded))
		if started < 2*restingCredit || started > 3*restingCredit {
			t.Errorf("%d of 6000 calls that fail after %v were started", started, latency)
		}
	}
}

func TestABacklogIsBounded(t *testing.T) {
	started := len(playBurst(newBacklog(time.Now()), 2*maxBacklog, time.Millisecond, nil))
	if started != maxBacklog {
		t.Errorf("%d calls were started", started)
	}
}

// Publish hangs, as it does when the store is frozen.
func (n *node) Publish(ctx context.Context, _ *api.PublishRequest) (*api.PublishResponse, error) {
	_, err := n.Pin(ctx, &api.PinRequest{Holder: "stick"})
	return nil, err
}

func publishAtOnce(ctx context.Context, c *Client, n int) <-chan error {
	errs := make(chan error, n)
	for range n {
		go func() {
			_, err := c.Publish(ctx, &api.PublishRequest{})
			errs <- err
		}()
	}
	return errs
}

func TestEveryCallInABacklogIsAnswered(t *testing.T) {
	n := newNode(t, nil)
	c := n.connected(t)
	conn := c.current.Load()
	ctx, abandonAll := context.WithCancel(t.Context())
	defer abandonAll()
	if err := <-publishAtOnce(ctx, c, 4000); api.ReasonOf(err) != api.Overloaded {
		t.Fatalf("the first answer is %v", err)
	}
	publishAtOnce(ctx, c, 1000)
	if _, err := c.Pin(ctx, &api.PinRequest{}); err != nil {
		t.Fatal(err)
	}
	abandonAll()
	eventually(t, "all calls are answered", func() bool {
		conn.calls.Lock()
		defer conn.calls.Unlock()
		return len(conn.waiting) == 0 && n.stuck.Load() == 0
	})
}

func TestTheCallsOfANodeAreNotPaced(t *testing.T) {
	var n *node
	n = newNode(t, func(w http.ResponseWriter, req *http.Request) {
		api.StateNodeProtocol(req.Header, "http://peer")
		NewHandler(n, n.wrap).ServeHTTP(w, req)
	})
	publishAtOnce(t.Context(), n.connected(t), 1500)
	eventually(t, "all calls have started", func() bool { return n.stuck.Load() == 1500 })
}
