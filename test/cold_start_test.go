package test

import (
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

var coldShards = flag.Int("cold-shards", 8, "how many shards start cold while their leaders move")

// After a crash of all nodes, they are frozen in turn, so that no epoch lasts as long as
// the wait. Meanwhile a host forks a popular snapshot, which makes links between the shards.
func TestDeletionResumesAfterACrashWhileLeadersKeepMoving(t *testing.T) {
	t.Parallel()
	crashWhileLeadersMove(t, local.Options{Configure: alwaysWaitForStore}, false)
}

// Shards that never waited must also come to agree in that time, so that an operator can end their pause.
func TestAnOperatorResumesDeletionWhileLeadersKeepMoving(t *testing.T) {
	t.Parallel()
	crashWhileLeadersMove(t, neverWaiting(t, local.Options{}), true)
}

func crashWhileLeadersMove(t *testing.T, o local.Options, hasNeverWaited bool) {
	const period = 2 * time.Second
	waiting := o.Configure
	o.Nodes = 3
	o.Shards = *coldShards
	o.Configure = func(i int, c *config.Node) {
		c.CacheMiB = 32
		c.Testing.RecordEvery = period
		waiting(i, c)
	}
	w := enter(t, localtest.Start(t, o))
	kept := w.publishMany(4)
	for i := range 8 * *coldShards {
		kept = append(kept, w.publish(kept[i%4].Head, 1))
	}
	garbage := w.publishMany(2 * *coldShards)
	for _, s := range kept[:4] {
		w.delete(s) // now only their children keep them
	}
	kept = kept[4:]
	w.killAll()
	if hasNeverWaited {
		w.upgradeAtNextStart()
	}
	w.startAll()
	began := time.Now()

	var stop atomic.Bool
	var freezes, forks atomic.Int64
	var background sync.WaitGroup
	defer background.Wait()
	defer stop.Store(true)
	background.Go(func() {
		for nodes := w.cluster.Nodes(); !stop.Load(); time.Sleep(period / 2) {
			node := nodes[freezes.Add(1)%3]
			node.Freeze()
			time.Sleep(period / 2)
			node.Thaw()
		}
	})
	background.Go(func() {
		for i := 0; !stop.Load(); i++ {
			draft, err := w.host.AddLayers(w.ctx, kept[i%4].layers[0].Id, client.Bytes("disk", []byte("a fork")))
			if err == nil {
				_, err = draft.Publish(w.ctx, w.namespace(), nil)
			}
			if err != nil {
				t.Errorf("a fork failed: %v", err)
				return
			}
			forks.Add(1)
			_ = draft.Release(w.ctx) // the SDK sees it through
		}
	})
	// These calls are answered only once the wait is over, so the leaders must be moving by now.
	var layers []*api.Layer
	for _, s := range garbage {
		w.delete(s)
		layers = append(layers, s.layers...)
	}
	if hasNeverWaited {
		w.wantStored(garbage...)
		w.cli(0, "gc", "resume", "--unclean-stop", "--timeout", timeout.String())
	}
	eventually(w, "the garbage is gone", func() bool { return !slices.ContainsFunc(layers, w.stored) })
	t.Logf("%d shards had deleted after %v, %d freezes and %d forks", *coldShards, time.Since(began), freezes.Load(), forks.Load())
	stop.Store(true)
	background.Wait()
	w.waitForStatus(0, "All is well")
	for _, s := range kept {
		w.restore(s)
	}
}
