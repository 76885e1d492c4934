package test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// waitUntilAsleep waits until each shard but the first has been seen to sleep. Its tasks then sleep too.
func (w *world) waitUntilAsleep(shards int) {
	w.Helper()
	slept := map[int]bool{}
	eventually(w, "the shards sleep", func() bool {
		for _, node := range w.cluster.Nodes() {
			status, err := raft.StatusOf(w.ctx, nil, node.URL)
			if err != nil { // It may still be starting.
				return false
			}
			for shard, replica := range status.Hosted {
				if replica.Asleep {
					slept[int(shard)] = true
				}
			}
		}
		return len(slept) == shards-1
	})
}

func TestShardsThatHaveSleptDoAllTheirWork(t *testing.T) {
	t.Parallel()
	const shards = 4
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: shards, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.TokenWindow = 40 * time.Second // The shards then sleep for two seconds at a time.
	}}))

	// A host's roots reach the other shards only if somebody reports their loads.
	w.waitUntilAsleep(shards)
	time.Sleep(4 * time.Second) // Their own reports have expired by then.
	kept := w.publishOnEveryShard()

	// The shards sleep through most of these snapshots' lives.
	var expiring []*api.Layer
	for shard := 0; shard == 0; {
		s := w.checkpointWith(8*time.Second, nil)
		shard = shardOf(s.Id)
		expiring = append(expiring, s.layers...)
	}
	w.waitUntilGone(expiring...)

	w.waitUntilAsleep(shards)
	eventually(w, "a host that knows the topology is not sent it again", func() bool {
		known := w.topology()
		again := ask(w, w.sdk.Raw().GetTopology, &api.GetTopologyRequest{KnownVersion: known.Version})
		return len(known.Leaders) == shards && again.Version == known.Version && len(again.Nodes)+len(again.Leaders) == 0
	})

	leader, nodes := w.leaderOf(1), w.cluster.Nodes()
	frozen := nodes[slices.IndexFunc(nodes, func(p *local.Process) bool { return p.URL == leader })]
	frozen.Freeze()
	defer frozen.Thaw()
	for _, s := range kept {
		w.restore(s)
	}
	frozen.Thaw()

	w.waitUntilAsleep(shards)
	w.delete(kept...)
	for _, s := range kept {
		w.waitUntilGone(s.layers...)
	}
}
