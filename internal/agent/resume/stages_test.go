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

func TestAFillWaitsForIdleCoresUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		const busyFor = 5.0 // seconds
		m := &IdleMeter{read: func() (idle, total float64) {
			total = time.Since(began).Seconds() + 1
			return max(0, total-1-busyFor), total
		}}
		m.await(t.Context(), began.Add(time.Second))
		if time.Since(began) != time.Second {
			t.Errorf("on a busy host, the wait ended after %v and not at its deadline", time.Since(began))
		}
		m.await(t.Context(), began.Add(time.Minute))
		if time.Since(began).Round(time.Second).Seconds() != busyFor {
			t.Errorf("the wait ended after %v, and not when the cores became idle", time.Since(began))
		}
	})
}

func TestTheKernelTellsHowIdleTheCoresAre(t *testing.T) {
	idle, total := NewIdleMeter().read()
	if idle <= 0 || total <= idle {
		t.Errorf("the cores have been idle for %v of %v seconds", idle, total)
	}
}
