package arbiter

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
)

func TestChoresShareCommitsOnceTheirCreditIsSpent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, rows := startLoop(t)
		answers := make(chan error, 1)
		// chore reports whether a background decision has started a commit at once, and then lets cause start one.
		chore := func(decide func(*catalog.Tx), cause func()) (atOnce bool) {
			before := rows.commits.Load()
			go func() { answers <- loop.Do(t.Context(), Background, decide) }()
			synctest.Wait()
			atOnce = rows.commits.Load() > before
			if !atOnce {
				cause()
			}
			rows.outcomes <- nil
			if err, commits := <-answers, rows.commits.Load()-before; err != nil || commits != 1 {
				t.Fatalf("after %d commits: %v", commits, err)
			}
			return atOnce
		}
		aCall, aRide := func() { ask(t, loop, 1) }, func() { time.Sleep(longestRide) }
		routine, work := func(tx *catalog.Tx) { tx.Housekeeping() }, func(*catalog.Tx) {}

		if chore(routine, aCall) || chore(routine, aRide) {
			t.Error("housekeeping has had a commit of its own")
		}
		time.Sleep(longestBeat)
		for i := range mostChoreCredit {
			if !chore(work, aRide) {
				t.Fatalf("step %d of a job has waited", i)
			}
		}
		if chore(work, aCall) {
			t.Error("an endless job goes on with commits of its own")
		}
		time.Sleep(choreEarnedEvery)
		if !chore(work, aRide) {
			t.Error("it has earned no credit")
		}
	})
}

func TestCallsShareCommitsWhileNoneCanBeAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, rows := startLoop(t, func(l *Loop) { l.CannotAnswer = func() bool { return true } })
		first, second := ask(t, loop, 1), ask(t, loop, 1)
		if rows.commits.Load() != 0 {
			t.Fatal("a call has started a commit at once")
		}
		time.Sleep(longestRide)
		rows.outcomes <- nil
		if err := errors.Join(<-first, <-second); err != nil || rows.commits.Load() != 1 {
			t.Errorf("after %d commits: %v", rows.commits.Load(), err)
		}
	})
}
