package route

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlotsGoToTheOldestCallUnlessThatIsOverdue(t *testing.T) {
	for _, c := range []struct {
		freshFirst bool
		gap        time.Duration
		want       []int
	}{
		{true, time.Millisecond, []int{0, 2, 3}},
		{true, overdueAfter, []int{3, 2, 0}},
		{false, overdueAfter, []int{0, 2, 3}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &slots{freshFirst: c.freshFirst}
			var served []int
			var calls sync.WaitGroup
			for i := range 4 {
				ctx, giveUp := context.WithCancel(t.Context())
				defer giveUp()
				calls.Go(func() {
					if err := s.take(ctx, time.Now()); err == nil {
						served = append(served, i)
						s.release()
					}
				})
				time.Sleep(c.gap)
				if i == 1 {
					giveUp()
				}
			}
			s.release()
			calls.Wait()
			if !slices.Equal(served, c.want) || s.free != 1 {
				t.Errorf("%+v: the order was %v, and %d slots are free", c, served, s.free)
			}
		})
	}
}
