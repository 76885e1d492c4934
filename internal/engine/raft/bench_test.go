package raft

import (
	"flag"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
	"github.com/tidemark/tidemark/internal/ids"
)

var perCommit = flag.Int("per-commit", 0, "references in each commit of TestCostOfAReference")

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // its arguments are valid
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// TestCostOfAReference is a benchmark. It logs what three nodes spend on the commits of four busy shards.
func TestCostOfAReference(t *testing.T) {
	if *perCommit == 0 {
		t.Skip("it needs -per-commit")
	}
	const shards, layers, commits, spacing = 4, 1_000_000, 5000, 4 * time.Millisecond
	c := newCluster(t, 3, shards, 3)
	c.steadyLeaders()
	c.start(c.nodes...)
	c.awaitBalance(3)
	onAllShards := func(work func(id ids.Shard, commit func(*engine.Batch))) {
		var leaders sync.WaitGroup
		defer leaders.Wait()
		for id := range ids.Shard(shards) {
			leaders.Go(func() {
				err := c.try(id, func(lead *testLead, guard engine.Guard) (failed error) {
					work(id, func(batch *engine.Batch) {
						if failed == nil {
							failed = lead.Commit(guard, batch)()
							guard.Seq++
						}
					})
					return failed
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
	}
	c.bucket.down.Store(true) // the tests' bucket is far dearer than the real shipper
	var workloads [shards]*enginetest.Workload
	onAllShards(func(id ids.Shard, commit func(*engine.Batch)) {
		workloads[id] = enginetest.NewWorkload(layers)
		workloads[id].Fill(commit)
	})
	before, began := cpuTime(), time.Now()
	onAllShards(func(id ids.Shard, commit func(*engine.Batch)) {
		batch := new(engine.Batch)
		for i := range commits {
			time.Sleep(time.Until(began.Add(time.Duration(i)*spacing + time.Duration(id)*spacing/shards)))
			batch = engine.BatchOf(batch.Bytes()[:0])
			for range *perCommit {
				workloads[id].AddReference(batch)
			}
			commit(batch)
		}
	})
	references := float64(shards * commits * *perCommit)
	t.Logf("%.0f references a second, and %.1f µs for each", references/time.Since(began).Seconds(), (cpuTime()-before).Seconds()*1e6/references)
}
