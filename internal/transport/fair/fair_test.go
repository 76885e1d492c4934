package fair

import (
	"context"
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
				q := NewQueue(limits)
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
		q := NewQueue(limits)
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

func TestAFineDelaysTheNextCallsOfACallerThatHasGivenItsPlacesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(limits)
		var turns []*Turn
		for range 2 * limits.Places {
			turn, _ := q.Enter(t.Context(), "denied", 1)
			turn.EndAfter(0)
			turns = append(turns, turn)
		}
		time.Sleep(time.Minute) // The queue forgets the caller meanwhile.
		for _, turn := range turns {
			turn.Fine(time.Second)
		}
		if waited := wait(t, q, "denied"); waited != time.Second {
			t.Errorf("the next call waited for %v", waited)
		}
	})
}
