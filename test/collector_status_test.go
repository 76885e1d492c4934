package test

import (
	"sync"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
)

// After a crash of all nodes, a shard pauses in the very commit in which it checks its records. So no
// answer may show it as checked and not paused.
func TestTheCollectorsStatusHidesNoPauseAfterACrash(t *testing.T) {
	t.Parallel()
	const shards, callersOfEach = 4, 4
	w, _ := startRefusingRecords(t, neverWaiting(t, local.Options{Nodes: 3, Shards: shards}))
	w.publishOnEveryShard()
	w.killAll()
	w.upgradeAtNextStart()
	var callers sync.WaitGroup
	for i := range uint32(shards * callersOfEach) {
		callers.Go(func() {
			for w.ctx.Err() == nil {
				status, err := w.sdk.Raw().GetCollector(w.ctx, &api.GetCollectorRequest{Shard: i % shards})
				if err != nil || status.Ownership.GetState() == api.OwnershipState_OWNERSHIP_STATE_UNCHECKED {
					continue
				}
				if !status.UncleanStop {
					t.Errorf("shard %d is not paused in the state %v", i%shards, status.Ownership.GetState())
				}
				return
			}
		})
	}
	w.startAll()
	callers.Wait()
}
