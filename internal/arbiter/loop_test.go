package arbiter

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

// gated is a shard whose commits land at once, and say so when the test lets them.
type gated struct {
	*memory.Shard
	outcomes chan error
	commits  atomic.Int32
}

func (g *gated) Commit(guard engine.Guard, batch *engine.Batch) func() error {
	g.commits.Add(1)
	wait := g.Shard.Commit(guard, batch)
	return func() error { return errors.Join(wait(), <-g.outcomes) }
}

func startLoop(t *testing.T, options ...func(*Loop)) (*Loop, *gated) {
	rows := &gated{Shard: memory.New(), outcomes: make(chan error)}
	order, err := Begin(t.Context(), rows, Settings{Clock: &clock.System{}, TokenWindow: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	loop := NewLoop(order)
	for _, set := range options {
		set(loop)
	}
	go loop.Run(t.Context())
	t.Cleanup(func() { close(rows.outcomes) })
	return loop, rows
}

// ask starts n decisions that only read, and returns where their answers go.
func ask(t *testing.T, loop *Loop, n int) chan error {
	answers := make(chan error, n)
	for range n {
		go func() { answers <- loop.Do(t.Context(), Grant, func(*catalog.Tx) {}) }()
	}
	synctest.Wait()
	return answers
}

func TestAnUnhurriedGrantSharesTheNextCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, rows := startLoop(t)
		for _, cause := range []func(){
			func() { ask(t, loop, 1) },
			func() { time.Sleep(longestRide) },
			func() { time.Sleep(longestRide) },
		} {
			before := rows.commits.Load()
			rider := &waiter{Context: t.Context(), decide: func(*catalog.Tx) {}, done: make(chan error, 1)}
			loop.SubmitUnhurried(nil, rider)
			synctest.Wait()
			if rows.commits.Load() != before {
				t.Fatal("it has started a commit at once")
			}
			cause()
			rows.outcomes <- nil
			if err, commits := <-rider.done, rows.commits.Load()-before; err != nil || commits != 1 {
				t.Fatalf("after %d commits: %v", commits, err)
			}
		}
	})
}

func TestNoAnswerLeavesBeforeItsGroupCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, rows := startLoop(t)
		answers := ask(t, loop, 100)
		if len(answers) > 0 {
			t.Fatalf("%d answers left before any commit", len(answers))
		}
		for len(answers) < 100 {
			rows.outcomes <- nil
			synctest.Wait()
		}
		if n := rows.commits.Load(); n > 2 {
			t.Errorf("100 decisions took %d commits", n)
		}
	})
}

func TestASlowCommitHoldsUpTheNextOnlyWhileCoresAreShort(t *testing.T) {
	for hasSpare, want := range map[bool]int32{false: 1, true: maxInFlight} {
		synctest.Test(t, func(t *testing.T) {
			loop, rows := startLoop(t, func(l *Loop) { l.hasSpareCores = func() bool { return hasSpare } })
			var answers []chan error
			for range 2 * maxInFlight {
				answers = append(answers, ask(t, loop, 1))
				time.Sleep(longestBeat)
			}
			if n := rows.commits.Load(); n != want {
				t.Fatalf("%d commits are in flight, and not %d", n, want)
			}
			rows.outcomes <- nil
			synctest.Wait()
			if len(answers[0]) != 1 || len(answers[1]) != 0 {
				t.Fatal("the first commit has not answered its own decision alone")
			}
			rows.outcomes <- context.DeadlineExceeded
			for _, answer := range answers[1:] {
				if err := <-answer; !errors.Is(err, ErrEnded) {
					t.Errorf("a decision that follows a failed commit got %v", err)
				}
			}
		})
	}
}

func TestADeletionThatMustWaitForALeaseRunsAgainAndHoldsUpNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, rows := startLoop(t)
		ends, deleted := time.Now().Add(time.Second), make(chan error, 1)
		go func() {
			deleted <- loop.Do(t.Context(), Grant, func(tx *catalog.Tx) {
				if left := time.Until(ends); left > 0 {
					tx.Abort(catalog.OnLoan{Left: left})
				}
			})
		}()
		other := ask(t, loop, 1)
		rows.outcomes <- nil
		if err := <-other; err != nil || len(deleted) > 0 || !time.Now().Before(ends) {
			t.Fatalf("the other decision got %v, and the deletion has %d answers", err, len(deleted))
		}
		rows.outcomes <- nil
		if err := <-deleted; err != nil || time.Now().Before(ends) {
			t.Errorf("the deletion got %v, %v before the lease's end", err, time.Until(ends))
		}
	})
}

func TestAnUnknownOutcomeEndsTheEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, rows := startLoop(t)
		answers := ask(t, loop, 10)
		rows.outcomes <- context.DeadlineExceeded
		later := ask(t, loop, 1)
		for range 10 {
			if err := <-answers; !errors.Is(err, ErrEnded) {
				t.Errorf("a decision of the epoch got %v", err)
			}
		}
		if err := <-later; !errors.Is(err, ErrEnded) {
			t.Errorf("a later decision got %v", err)
		}
	})
}

func TestADeposedArbiterCannotAnswerARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, rows := startLoop(t)
		_, _ = rows.Begin(t.Context())
		answers := ask(t, loop, 1)
		rows.outcomes <- nil
		if err := <-answers; !errors.Is(err, ErrEnded) {
			t.Errorf("got %v", err)
		}
	})
}

func TestOverloadIsRefusedAndDoesNotStarveTheCollector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, rows := startLoop(t)
		ask(t, loop, 1)
		ask(t, loop, maxDecisions)
		ask(t, loop, maxQueued)
		if err := <-ask(t, loop, 1); !errors.Is(err, ErrOverloaded) {
			t.Errorf("a grant behind a full queue got %v", err)
		}
		var collector sync.WaitGroup
		collector.Go(func() { _ = loop.Do(t.Context(), Background, func(*catalog.Tx) {}) })
		synctest.Wait()
		for range 2 { // and no more: grants are still queued
			rows.outcomes <- nil
		}
		collector.Wait()
	})
}

func TestFailedDecisionsDoNotUseUpTheCollectorsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, rows := startLoop(t)
		for range backgroundShare + 1 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			err := loop.Do(ctx, Background, func(tx *catalog.Tx) { tx.Chain(ids.Layer{Serial: 1}) })
			cancel()
			if err == nil || errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("reading a broken chain, after %d commits, got %v", rows.commits.Load(), err)
			}
		}
	})
}

func TestOnlyABusyShardWaitsForLargerGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, rows := startLoop(t)
		began := time.Now()
		ask(t, loop, 1)
		for _, next := range []int{1, 100, 1} {
			ask(t, loop, next)
			rows.outcomes <- nil
			synctest.Wait()
		}
		if waited := time.Since(began); waited > 0 {
			t.Errorf("groups of one were followed by %v of waiting", waited)
		}
		rows.outcomes <- nil
		if waited := time.Since(began); waited != shortestBeat {
			t.Errorf("a group of 100 was followed by %v of waiting", waited)
		}
	})
}

func TestADecisionThatPanicsIsUndone(t *testing.T) {
	order, err := Begin(t.Context(), memory.New(), Settings{Clock: &clock.System{}, TokenWindow: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	loop := NewLoop(order)
	go loop.Run(t.Context())
	err = loop.Do(t.Context(), Grant, func(tx *catalog.Tx) {
		registry.Found(tx, "secret", 1)
		_, _ = registry.Register(tx, "host", "boot")
		panic("a bug")
	})
	if err == nil {
		t.Error("the decision was confirmed")
	}
	if err := loop.Do(t.Context(), Grant, func(*catalog.Tx) {}); err != nil {
		t.Fatalf("the next decision failed: %v", err)
	}
	view := loop.Committed()
	if view.State().Ready || len(inspect.HoldersByNumber(view.View, []uint32{1})) > 0 {
		t.Error("half a decision was committed")
	}
}
