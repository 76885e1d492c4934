package server

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

func TestOnlyTheCallsOfAShardWithANewLeaderAreCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var moved atomic.Bool
		r := relays{leaderOf: func(shard ids.Shard) string {
			if shard == 1 && moved.Load() {
				return "new"
			}
			return "old"
		}}
		for range 2 { // The timer stops in between.
			moved.Store(false)
			stays, cancel := context.WithCancel(t.Context())
			removeStaying := r.add(destination{0, "old"}, cancel)
			moves, cancel := context.WithCancel(t.Context())
			removeMoving := r.add(destination{1, "old"}, cancel)
			time.Sleep(time.Second)
			if moves.Err() != nil {
				t.Fatal("a call is cancelled for being late")
			}
			moved.Store(true)
			time.Sleep(2 * lookEvery)
			if moves.Err() == nil || stays.Err() != nil {
				t.Fatalf("the moved shard's call has %v, and the other's %v", moves.Err(), stays.Err())
			}
			removeStaying()
			removeMoving()
			time.Sleep(2 * lookEvery)
		}
	})
}
