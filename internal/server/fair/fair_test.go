package fair

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
)

// These tests run on synctest's clock, so their times are exact.

var limits = Limits{Places: 4, MaxCalls: 100, ShortestTurn: 10 * time.Millisecond, LongestTurn: 100 * time.Millisecond}

// wait returns how long a call waits for its turn.
func wait(t *testing.T, q *Queue, caller string) time.Duration {
	began := time.Now()
	turn, err := q.Enter(t.Context(), caller, 1)
	if err != nil {
		t.Fatal(err)
	}
	turn.End()
	return time.Since(began)
}

func TestAFloodWaitsOnlyBehindItself(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(*Turn)
		turn time.Duration
	}{
		"quick calls":          {(*Turn).End, limits.ShortestTurn},
		"calls that never end": {func(*Turn) {}, limits.LongestTurn},
		"calls told to wait":   {func(turn *Turn) { turn.EndAfter(time.Second) }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const rounds = 10
				q := NewQueue(limits, nil)
				var flood sync.WaitGroup
				for range rounds * limits.Places {
					flood.Go(func() {
						turn, _ := q.Enter(t.Context(), "busy", 1)
						c.end(turn)
					})
				}
				synctest.Wait()
				if waited := wait(t, q, "quiet"); waited != 0 {
					t.Errorf("another caller waited %v", waited)
				}
				if waited := wait(t, q, "busy"); waited != rounds*c.turn {
					t.Errorf("the busy caller waited %v, want %v", waited, rounds*c.turn)
				}
				flood.Wait()
				time.Sleep(time.Minute)
				q.mu.Lock()
				defer q.mu.Unlock()
				if len(q.shares) > 0 {
					t.Errorf("the queue remembers %d callers that have left", len(q.shares))
				}
			})
		})
	}
}

func TestTooManyWaitingCallsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(limits, nil)
		ctx, cancel := context.WithCancel(t.Context())
		for range limits.MaxCalls {
			go func() { _, _ = q.Enter(ctx, "busy", 1000) }()
		}
		synctest.Wait()
		if _, err := q.Enter(ctx, "busy", 1); api.ReasonOf(err) != api.Overloaded {
			t.Errorf("got %v", err)
		}
		cancel()
		synctest.Wait()
		if waited := wait(t, q, "busy"); waited != limits.LongestTurn {
			t.Errorf("after the others gave up, a call waited %v", waited)
		}
	})
}

func TestTheGovernorSlowsOnlyAHeavyCallerThatDelaysALightOne(t *testing.T) {
	for name, c := range map[string]struct {
		congested  bool
		other      int
		wantSlowed bool
	}{
		"congested, beside a light caller": {true, 1, true},
		"with CPU to spare":                {false, 1, false},
		"alone":                            {true, 0, false},
		"beside its equal":                 {true, 1000, false},
	} {
		g := NewGovernor(Allowance{PlacesPerSecond: 500})
		for range 10 {
			g.weigh("busy", 1000)
			if c.other > 0 {
				g.weigh("other", c.other)
			}
			g.step(c.congested)
		}
		if slowed := g.weigh("busy", 1) > 1; slowed != c.wantSlowed {
			t.Errorf("%s: slowed is %v", name, slowed)
		}
		if cost := g.weigh("other", 1); cost != 1 {
			t.Errorf("%s: the other caller's call costs %d", name, cost)
		}
		for range 100 {
			g.step(false)
		}
		if len(g.use) > 0 || g.weigh("busy", 1000) != 1000 {
			t.Errorf("%s: it has not returned to rest", name)
		}
	}
}

// A scheduler makes more calls than any one host, and must not be slowed when the fleet as a whole fills a node.
func TestTheGovernorSparesACallerWithinItsShare(t *testing.T) {
	for hosts, wantSlowed := range map[int]bool{10: true, 1000: false} {
		g := NewGovernor(Allowance{PlacesPerSecond: 500, Share: 0.2})
		for range 10 {
			g.weigh("scheduler", 1000)
			for host := range hosts {
				g.weigh(strconv.Itoa(host), 10)
			}
			g.step(true)
		}
		if slowed := g.weigh("scheduler", 1) > 1; slowed != wantSlowed {
			t.Errorf("beside %d hosts, slowed is %v", hosts, slowed)
		}
	}
}

func (g *Governor) weigh(caller string, cost int) int {
	g.note(caller, cost)
	return g.price(caller, cost)
}

func TestACallerThatIsAloneIsNeverSlowed(t *testing.T) {
	for perStep := range 100 {
		g := NewGovernor(Allowance{PlacesPerSecond: 500})
		for range 50 {
			for range perStep {
				if cost := g.weigh("alone", 1); cost != 1 {
					t.Fatalf("at %d calls in each step, one costs %d", perStep, cost)
				}
			}
			g.step(true)
		}
	}
}

func TestRefusedCallsDoNotKeepACallerSlowed(t *testing.T) {
	g := NewGovernor(Allowance{PlacesPerSecond: 500})
	q := NewQueue(Limits{Places: 1, MaxCalls: 1, LongestTurn: time.Hour}, g)
	for range 10 {
		for range 1000 {
			_, _ = q.Enter(t.Context(), "retrying", 1) // all but the first are refused
		}
		g.weigh("light", 1)
		g.step(true)
	}
	if cost := g.weigh("retrying", 1); cost != 1 {
		t.Errorf("after one call was served, the next costs %d", cost)
	}
}
