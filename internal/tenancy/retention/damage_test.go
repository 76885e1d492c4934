package retention

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/store"
)

// A readStore records which layers are read in full. One of them may be damaged in its middle.
type readStore struct {
	fullStore
	damaged    string
	unfinished int // how many more calls run out of time
	read       []string
}

func (s *readStore) ReadAll(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	if s.unfinished > 0 {
		s.unfinished--
		return nil, store.ErrUnfinished
	}
	verdicts := catalog.Verdicts{}
	for _, l := range layers {
		s.read = append(s.read, l.ID.String())
		verdicts[l.ID] = l.ID.String() != s.damaged
	}
	return verdicts, nil
}

// checkpoints publishes a snapshot on each of some shards, each on top of the one before. All shards use one store.
func (c *testCluster) checkpoints(bucket *readStore, shards ...int) (all []*api.Snapshot) {
	parent := ""
	for _, shard := range shards {
		c.nodes[shard].Store = bucket
		s := must(c.publish(c.nodes[shard], parent, 0, &api.PublishRequest{BeganUnixMs: c.now}))
		all = append(all, s)
		parent = s.Head
		c.pass(time.Second)
	}
	return all
}

// A rule deletes nothing in favour of a snapshot that has damage in any layer which the older one can do without.
func TestARuleKeepsTheSnapshotsBeforeUnnoticedDamage(t *testing.T) {
	for _, shards := range [][]int{{0, 0, 0}, {0, 1, 1}, {0, 0, 1}} {
		for damaged := 1; damaged < len(shards); damaged++ {
			c := newTestCluster(t, 2)
			bucket := &readStore{}
			all := c.checkpoints(bucket, shards...)
			bucket.damaged = all[damaged].Head
			c.setRule(&api.RetentionRule{KeepLast: 1})
			for _, n := range c.nodes {
				_ = c.worker(n, DefaultSizes).ApplyRules(t.Context()) // it reports the damage
			}
			if _, kept := c.live()[all[damaged-1].Id]; !kept {
				t.Errorf("on the shards %v, with damage in checkpoint %d, the rule has deleted the one before", shards, damaged)
			}
		}
	}
}

// One pass reads a successor's own layer however many calls that takes, and does not read what both snapshots share.
func TestARuleReadsOnlyWhatASuccessorAdds(t *testing.T) {
	c := newTestCluster(t, 1)
	bucket := &readStore{unfinished: 5}
	all := c.checkpoints(bucket, 0, 0)
	c.setRule(&api.RetentionRule{KeepLast: 1})
	c.retain(DefaultSizes)
	if len(c.live()) != 1 || !slices.Equal(bucket.read, []string{all[1].Head}) {
		t.Fatalf("%d snapshots are left, and %v were read in full; want one, and %s", len(c.live()), bucket.read, all[1].Head)
	}
}
