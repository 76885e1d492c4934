package gather

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyItemsThatComeTogetherWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var sizes []int
		var longest time.Duration
		takes := time.Millisecond
		b := Batcher[time.Time]{Run: func(added []time.Time) {
			mu.Lock()
			sizes = append(sizes, len(added))
			longest = max(longest, time.Since(added[0]))
			pause := takes
			mu.Unlock()
			time.Sleep(pause)
		}}
		add := func(n int) {
			for range n {
				b.Add(time.Now())
			}
			synctest.Wait()
		}
		want := func(wait time.Duration, batches ...int) {
			t.Helper()
			mu.Lock()
			defer mu.Unlock()
			slices.Sort(sizes)
			if longest != wait || !slices.Equal(sizes, batches) {
				t.Errorf("the batches were %v, and an item waited for %v", sizes, longest)
			}
			sizes = nil
		}

		for range 3 {
			add(1)
			time.Sleep(2 * takes)
		}
		want(0, 1, 1, 1)

		// A batch that hangs holds up no other.
		takes = time.Hour
		add(1)
		add(MaxBatch + 5)
		time.Sleep(2 * Spacing)
		want(Spacing, 1, 5, MaxBatch)
		time.Sleep(takes)
	})
}

func TestBatchersInStepBeginTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spacing = 30 * time.Millisecond
		began := make(chan time.Time, 1)
		b := Batcher[int]{
			Run: func([]int) { began <- time.Now() }, IsDear: true,
			Spacing: func() time.Duration { return spacing }, InStep: func() bool { return true },
		}
		for _, pause := range []time.Duration{7 * time.Millisecond, 3*spacing + time.Millisecond} {
			time.Sleep(pause)
			added := time.Now()
			if b.Add(0); !added.Equal(<-began) {
				t.Error("an item has waited at an idle batcher")
			}
			for range 3 {
				time.Sleep(spacing / 4)
				added = time.Now()
				b.Add(0)
				if at := <-began; !at.Equal(at.Truncate(spacing)) || at.Sub(added) > spacing {
					t.Errorf("a batch began at %v, for an item of %v", at, added)
				}
			}
		}
	})
}
