package server

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestWaitingCallsLookOneAtATimeAndAreWokenTogether(t *testing.T) {
	const calls = 20_000 // taking turns, they would need a minute
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var list waitList
	var looks atomic.Int64
	var changed atomic.Bool
	var all sync.WaitGroup
	began := time.Now()
	for range calls {
		all.Go(func() {
			list.until(ctx, func() bool {
				looks.Add(1)
				return changed.Load()
			})
		})
	}
	time.Sleep(200 * time.Millisecond)
	if got, most := looks.Load(), int64(time.Since(began)/pollEvery); got > most {
		t.Errorf("the calls looked %d times, where one call alone would look %d times", got, most)
	}
	changed.Store(true)
	all.Wait()
	if ctx.Err() != nil {
		t.Error("some calls were not woken")
	}
}

func TestShardsWithoutALeaderShareOneBoundOnWaitingCalls(t *testing.T) {
	const bound = maxCalls / shardShare
	ctx, cancel := context.WithCancel(t.Context())
	var r Router
	var all sync.WaitGroup
	defer all.Wait()
	defer cancel()
	// All but one place is taken by calls for other shards.
	r.awaitingLeader[catalogOnly].Store(bound - 1)
	looked := make(chan struct{})
	look := sync.OnceFunc(func() { close(looked) })
	all.Go(func() {
		r.awaitLeader(ctx, 1, leaderWait, func() bool {
			look()
			return false
		})
	})
	<-looked
	r.awaitLeader(ctx, 2, leaderWait, func() bool {
		t.Error("a call waited although there was no room")
		return true
	})
}
