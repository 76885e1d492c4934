package raft

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

var (
	seed   = flag.Uint64("seed", 1, "of the random faults")
	rounds = flag.Int("rounds", 4, "of random faults")
)

// count has each commit raise a counter and add a row, and checks at each new
// epoch that nothing acknowledged is missing. It returns the last such count.
func (c *testCluster) count(ctx context.Context, id ids.Shard) (acknowledged int) {
	for ; ctx.Err() == nil; time.Sleep(tick / 10) {
		_ = c.try(id, func(lead *testLead, guard engine.Guard) error { // faults make it fail
			n := 0
			if err := lead.Scan([]byte("n"), []byte("o"), func(_, _ []byte) bool { n++; return true }); err != nil {
				return err
			}
			if n < acknowledged {
				c.Errorf("shard %d has %d rows after %d were acknowledged", id, n, acknowledged)
			}
			for ; ctx.Err() == nil; guard.Seq++ {
				if err := lead.Commit(guard, put(fmt.Sprint("n", n), "v"))(); err != nil {
					return err
				}
				n++
				acknowledged = n
			}
			return nil
		})
	}
	return acknowledged
}

// Each round stops some nodes, or all, and spoils the disk of one.
func TestFaultsUnderLoad(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*seed, 0))
	replicas := 3 + 2*int(*seed%2)
	c := newCluster(t, replicas+1, 2, replicas)
	c.tuning.checkpointEntries = 100
	c.tuning.keptCheckpoints = 1
	c.config.ReplaceAfter = time.Second
	c.start(c.nodes...)
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	counts := make([]int, c.config.Shards)
	for id := range counts {
		load.Go(func() { counts[id] = c.count(ctx, ids.Shard(id)) })
	}
	nap := func() { time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond) }
	backups := map[*testNode]func(){}
	for round := range *rounds {
		c.awaitBalance(replicas)
		var victims []*testNode
		for _, i := range random.Perm(len(c.nodes))[:1+random.IntN(len(c.nodes))] {
			victims = append(victims, c.nodes[i])
		}
		c.isolate("/", c.nodes[random.IntN(len(c.nodes))])
		nap()
		c.stop(victims...)
		spoil := backups[victims[0]]
		if spoil == nil {
			spoil = victims[0].wipe
		}
		t.Logf("round %d: stopped %d nodes, spoiling %s", round, len(victims), victims[0].url)
		backups[victims[0]] = victims[0].backUp()
		spoil()
		nap()
		c.start(victims...)
		nap()
		c.isolate("")
	}
	c.awaitBalance(replicas)
	cancel()
	load.Wait()
	for id, count := range counts {
		c.want(ids.Shard(id), fmt.Sprint("n", count-1), "v")
	}
	for _, n := range c.nodes {
		for id := range counts {
			c.must(n.engine.Load().Trouble(ids.Shard(id)))
		}
	}
	t.Log("acknowledged commits:", counts)
}
