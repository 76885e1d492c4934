package resume

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLaterWorkGivesWayButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStages()
		wait := func(stage int) time.Duration {
			began := time.Now()
			s.yield(t.Context(), stage)
			return time.Since(began)
		}
		leave := s.enter(1)
		if wait(0) != 0 || wait(1) != 0 {
			t.Error("work waited for work that is no more urgent")
		}
		if wait(fillStage) != maxYield {
			t.Error("a fill did not give way to a working set for maxYield")
		}
		time.AfterFunc(maxYield/4, leave)
		if wait(2) != maxYield/4 {
			t.Error("a later stage did not go on when the earlier one ended")
		}
	})
}

func TestTheBudgetAllowsABurstAndThenItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 1 << 20
		b := newBudget(rate)
		began := time.Now()
		err := b.spend(t.Context(), (burstSeconds+10)*rate)
		took := time.Since(began).Round(time.Second)
		if err != nil || took != 10*time.Second {
			t.Errorf("the budget took %v, with error %v", took, err)
		}
	})
}
