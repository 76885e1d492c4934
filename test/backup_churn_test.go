//go:build hardship

package test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// A crowd forks a few families across shards and deletes at random, and records
// what it was told.
type crowd struct {
	*world
	mu      sync.Mutex
	made    int
	live    []saved // published, and no deletion was ever sent
	byID    map[string]saved
	stopped bool
}

func (c *crowd) pick() (parent string, victim *saved, stopped bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.live) > 30 && rand.N(5) < 2 {
		i := rand.N(len(c.live))
		victim = new(c.live[i])
		c.live = slices.Delete(c.live, i, i+1)
	}
	// The oldest and the newest become popular, so links come and go all the time.
	if n := len(c.live); n > 0 && rand.N(20) > 0 {
		parent = c.live[[]int{0, (n - 1) / 16 * 16, rand.N(n)}[rand.N(3)]].Head
	}
	return parent, victim, c.stopped
}

func (c *crowd) work(ctx context.Context) {
	for parent, victim, stopped := c.pick(); !stopped && ctx.Err() == nil; parent, victim, stopped = c.pick() {
		if victim != nil {
			_ = c.sdk.DeleteSnapshot(ctx, victim.Id) // either outcome is allowed
		}
		draft, err := c.host.AddLayers(ctx, parent, randomLayers(1)...)
		if err != nil {
			continue // its parent may just have been deleted
		}
		snapshot, err := draft.Publish(ctx, "churn", nil)
		if errors.Join(err, draft.Release(ctx)) == nil {
			c.mu.Lock()
			s := saved{snapshot, draft.Layers()}
			c.made = c.made + 1
			c.live = append(c.live, s)
			c.byID[s.Id] = s
			c.mu.Unlock()
		}
	}
}

// runFor returns the live snapshots once n more have been published.
func (c *crowd) runFor(n int) (live []saved) {
	c.mu.Lock()
	n += c.made
	c.mu.Unlock()
	eventually(c, "the churn goes on", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		live = slices.Clone(c.live)
		return c.made >= n
	})
	return live
}

func (w *world) crashLeaderOf(shard int) {
	leader := w.leaderOf(shard)
	for _, node := range w.cluster.Nodes() {
		if node.URL == leader {
			node.Kill()
			w.restart(node)
		}
	}
}

// Each shard's log ends at another time. Leaders are killed during a base, and just after the salvage.
func TestRestoreAfterChurn(t *testing.T) {
	t.Parallel()
	c := &crowd{world: enter(t, startCluster(t, 3, 3, time.Hour)), byID: map[string]saved{}}
	var workers sync.WaitGroup
	stop := func() {
		c.mu.Lock()
		c.stopped = true
		c.mu.Unlock()
		workers.Wait()
	}
	defer stop()
	for range 8 {
		workers.Go(func() { c.work(c.ctx) })
	}
	before := c.runFor(100)
	var harms []func()
	for _, shard := range []int{2, 1, 0} {
		taken := make(chan error, 1)
		go func() {
			_, err := c.sdk.Raw().BackUpShard(c.ctx, &api.BackUpShardRequest{Shard: uint32(shard)})
			taken <- err
		}()
		if shard == 1 {
			c.crashLeaderOf(shard)
		}
		c.check(<-taken)
		harms = append(harms, localtest.KeepHead(c, c.cluster, shard))
		c.runFor(80)
	}
	stop()

	c.salvageAfter(harms...)
	c.crashLeaderOf(1)
	_ = c.command(localtest.Binary(t), "fsck").Run() // it finds the layers that were deleted after the backup
	c.cli(0, "gc", "accept-loss", "--yes")
	c.cli(0, "fsck")
	c.cli(0, "gc", "resume", "--restored", "--yes")
	c.host = c.register(t.Name(), "first")
	c.checkSurvivors(before)
	c.check(c.sdk.Fence(c.ctx, c.host.ID(), "it has holds from the backup"))
	c.waitUntilEmpty()
}

// checkSurvivors deletes parents before their children, so that each child is
// read when only its own references keep its chain.
func (c *crowd) checkSurvivors(before []saved) {
	var listed []*api.Snapshot
	for s, err := range c.sdk.Snapshots(c.ctx, "churn") {
		c.check(err)
		listed = append(listed, s)
	}
	for _, s := range before {
		has := func(other *api.Snapshot) bool { return other.Id == s.Id }
		if slices.ContainsFunc(c.live, func(l saved) bool { return has(l.Snapshot) }) && !slices.ContainsFunc(listed, has) {
			c.Errorf("%s was published before the backup and never deleted, and is lost", s.Id)
		}
	}
	slices.SortFunc(listed, func(a, b *api.Snapshot) int { return int(a.CreatedUnixMs - b.CreatedUnixMs) })
	for some := range slices.Chunk(listed, len(listed)/4+1) {
		c.waitForMarks()
		for _, s := range some {
			c.restore(c.byID[s.Id])
			c.delete(c.byID[s.Id])
		}
	}
	c.cli(0, "fsck")
}
