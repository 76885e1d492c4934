package pace

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A limitedStore accepts so many keys a second, and counts what each class has had.
type limitedStore struct {
	budget Budget

	mu                sync.Mutex
	capacity, room    float64
	filledAt          time.Time
	accepted, refused [classes]float64
}

// load has some callers send requests of one class until ctx ends. Each takes 20 ms.
func (s *limitedStore) load(ctx context.Context, class Class, callers, most int) {
	ctx = As(ctx, class)
	for range callers {
		go func() {
			for ctx.Err() == nil {
				keys := s.budget.Burst(most)
				if s.budget.Admit(ctx, keys) != nil {
					return
				}
				reply := Reply{Class: class, Sent: time.Now(), Timed: class == Save}
				reply.Accepted = s.take(class, keys)
				reply.Throttled = reply.Accepted < keys
				time.Sleep(20 * time.Millisecond)
				s.budget.Note(reply)
			}
		}()
	}
}

func (s *limitedStore) take(class Class, keys int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room = min(s.room+s.capacity*time.Since(s.filledAt).Seconds(), s.capacity/2)
	s.filledAt = time.Now()
	taken := min(float64(keys), math.Floor(s.room))
	s.room -= taken
	s.accepted[class] += taken
	s.refused[class] += float64(keys) - taken
	return int(taken)
}

// measure returns each class's accepted and refused keys a second, over a minute at some capacity.
func (s *limitedStore) measure(capacity float64) (accepted, refused [classes]float64) {
	s.mu.Lock()
	s.capacity = capacity
	s.mu.Unlock()
	time.Sleep(15 * time.Second)
	s.mu.Lock()
	s.accepted, s.refused = accepted, refused
	s.mu.Unlock()
	time.Sleep(time.Minute)
	s.mu.Lock()
	defer s.mu.Unlock()
	for class := range classes {
		accepted[class], refused[class] = s.accepted[class]/60, s.refused[class]/60
	}
	return accepted, refused
}

func TestSavesGoFirstThenDeletionThenBackgroundReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Second)
		defer stop()
		var s limitedStore
		s.load(ctx, Save, 10, 1)       // 500 a second
		s.load(ctx, Deletion, 8, 128)  // 51,200
		s.load(ctx, Background, 20, 1) // 1,000

		accepted, refused := s.measure(3500)
		t.Logf("at 3,500 a second: accepted %.0f, refused %.0f", accepted, refused)
		if refused[Save] > 0.05*accepted[Save] || refused[Deletion] > 0.1*accepted[Deletion] {
			t.Error("too much is refused")
		}
		if accepted[Deletion] < 1500 || accepted[Background] < 100 || accepted[Background] > accepted[Deletion]/4 {
			t.Error("deletion should get most of the spare capacity, and background reads a little")
		}

		accepted, refused = s.measure(400)
		t.Logf("at 400 a second: accepted %.0f, refused %.0f", accepted, refused)
		if sent := accepted[Deletion] + refused[Deletion]; sent == 0 || sent > 1.2*leastRate {
			t.Error("deletion should get the least rate")
		}
		if s.budget.Throttling() == nil {
			t.Error("the throttling is not reported")
		}

		accepted, _ = s.measure(1e6)
		if accepted[Deletion] < 51000 || s.budget.Throttling() != nil {
			t.Errorf("afterwards, %.0f were accepted, and Throttling says %v", accepted, s.budget.Throttling())
		}
	})
}

func TestStrayRefusalsAndOneBadObjectLimitNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Budget
		for i := range 10000 {
			time.Sleep(time.Millisecond)
			b.Note(Reply{Sent: time.Now(), Throttled: i%200 == 199})
			b.Note(Reply{Class: Background, Sent: time.Now(), Throttled: true, Read: "lost"})
			if !math.IsInf(b.Rate(), 1) || b.Throttling() != nil {
				t.Fatalf("after %d requests the rate is %v", i, b.Rate())
			}
		}
		for i := range 3 {
			b.Note(Reply{Class: Background, Sent: time.Now(), Throttled: true, Read: fmt.Sprint(i)})
		}
		if b.Rate() != leastRate {
			t.Errorf("after refusals of several objects the rate is %v", b.Rate())
		}
	})
}

func TestLimitsFollowTheLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Budget
		answer := func(replies int, took time.Duration) {
			for range replies {
				time.Sleep(250 * time.Millisecond)
				b.Note(Reply{Sent: time.Now().Add(-took), Timed: true})
			}
		}
		answer(20, 20*time.Millisecond)
		answer(4, time.Minute)
		if b.Limit(time.Second, 2) != time.Second || b.Slowness() != nil {
			t.Errorf("a few held replies have made the limit %v", b.Limit(time.Second, 2))
		}
		answer(9, 3*time.Second)
		if b.Limit(time.Second, 2) != 12*time.Second || b.Slowness() == nil || math.IsInf(b.Rate(), 1) {
			t.Errorf("on a store that has become slow, the limit is %v, and the rate %v", b.Limit(time.Second, 2), b.Rate())
		}
		answer(300, 3*time.Second)
		if !math.IsInf(b.Rate(), 1) {
			t.Errorf("on a store that is always slow, the rate is %v", b.Rate())
		}
		answer(5, 20*time.Millisecond)
		if b.Limit(time.Second, 2) != time.Second || b.Slowness() != nil {
			t.Errorf("afterwards, the limit is %v", b.Limit(time.Second, 2))
		}
	})
}

func TestARequestThatGivesUpLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Budget
		for range 3 {
			b.Note(Reply{Sent: time.Now(), Throttled: true})
		}
		ctx, cancel := context.WithTimeout(As(t.Context(), Deletion), time.Second)
		defer cancel()
		if err := errors.Join(b.Admit(ctx, 1000), b.Admit(t.Context(), 1)); err != nil {
			t.Fatal(err)
		}
		if err := b.Admit(ctx, 1); !errors.Is(err, ErrDeferred) || b.DeletionWaits() {
			t.Errorf("the second deletion got %v", err)
		}
		time.Sleep(time.Second)
	})
}
