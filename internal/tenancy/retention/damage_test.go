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
	damaged         string
	callsPerReading int // all but the last of them run out of time
	calls           int
	read            []string
}

func (s *readStore) ReadAll(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	s.calls++
	if s.calls < s.callsPerReading {
		return nil, store.ErrUnfinished
	}
	s.calls = 0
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
	bucket := &readStore{callsPerReading: 6}
	all := c.checkpoints(bucket, 0, 0)
	c.setRule(&api.RetentionRule{KeepLast: 1})
	c.retain(DefaultSizes)
	if len(c.live()) != 1 || !slices.Equal(bucket.read, []string{all[1].Head}) {
		t.Fatalf("%d snapshots are left, and %v were read in full; want one, and %s", len(c.live()), bucket.read, all[1].Head)
	}
}

// A snapshot that the newer one does not descend from may have overwritten the damage in a layer that both have.
func TestARuleKeepsASiblingOfASnapshotOnADamagedParent(t *testing.T) {
	c := newTestCluster(t, 1)
	bucket := &readStore{}
	all := c.checkpoints(bucket, 0, 0)
	must(c.publish(c.nodes[0], all[0].Head, 0, &api.PublishRequest{BeganUnixMs: c.now}))
	bucket.damaged = all[0].Head
	c.setRule(&api.RetentionRule{KeepLast: 1})
	must(c.nodes[0].DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: all[0].Id}))
	_ = c.worker(c.nodes[0], DefaultSizes).ApplyRules(t.Context()) // it reports the damage
	if _, kept := c.live()[all[1].Id]; !kept {
		t.Fatal("the rule has deleted the sibling")
	}
}

// A snapshot that has a name is due at every pass, and never goes. Nothing is read for its sake.
func TestARuleReadsNothingForASnapshotThatHasAName(t *testing.T) {
	c := newTestCluster(t, 1)
	bucket := &readStore{}
	all := c.checkpoints(bucket, 0, 0, 0, 0)
	must(c.nodes[0].SetName(t.Context(), &api.SetNameRequest{Token: c.token(0), Name: "app:first", Snapshot: all[0].Id}))
	must(c.nodes[0].DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: all[1].Id}))
	c.setRule(&api.RetentionRule{KeepLast: 1})
	for range 3 {
		c.retain(DefaultSizes)
	}
	if len(c.live()) != 2 || !slices.Equal(bucket.read, []string{all[3].Head}) {
		t.Fatalf("%d snapshots are left, and %v were read in full; want two, and %s", len(c.live()), bucket.read, all[3].Head)
	}
}

// A copy that takes several calls to read is read once, although the deletion of an original that has had a name takes two decisions.
func TestASquashOfANamedSnapshotReadsItsCopyOnce(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	bucket := &readStore{}
	original := c.checkpoints(bucket, 0)[0]
	copied := must(c.publish(n, "", 0, &api.PublishRequest{CopyOf: original.Id}))
	for _, id := range []string{original.Id, copied.Id} {
		c.pass(time.Second)
		must(n.SetName(t.Context(), &api.SetNameRequest{Token: n.begun(c.token(0)), Name: "app:latest", Snapshot: id}))
	}
	bucket.callsPerReading = 3
	var err error
	for range bucket.callsPerReading {
		_, err = n.DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: original.Id, ReplacedBy: copied.Id})
	}
	if err != nil || len(bucket.read) != 1 {
		t.Fatalf("the last try got %v, and %v were read in full", err, bucket.read)
	}
}

// How much is read must not tell a caller anything about the snapshots of another namespace.
func TestASnapshotOfAnotherNamespaceSavesNoReading(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	bucket := &readStore{}
	other := c.checkpoints(bucket, 0)[0]
	own := must(c.publish(n, other.Head, 0, &api.PublishRequest{Namespace: "own"}))
	must(n.GetSnapshot(t.Context(), &api.GetSnapshotRequest{Snapshot: own.Id, OnlyIfIntact: true, InsteadOf: []string{other.Id}}))
	if len(bucket.read) != 2 {
		t.Fatalf("only %v were read in full", bucket.read)
	}
}

// A node reads a copy only if that could replace the caller's snapshot. Otherwise a user could name any
// tenant's snapshot as the copy of a deleted one of their own, and use up that tenant's share of the checks.
func TestNoCopyIsReadThatCanReplaceNothing(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		c := newTestCluster(t, 1)
		n := c.nodes[0]
		bucket := &readStore{}
		other := c.checkpoints(bucket, 0)[0]
		own := must(c.publish(n, "", 0, &api.PublishRequest{Namespace: "own"}))
		if deleted {
			must(n.DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: own.Id}))
		}
		_, err := n.DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: own.Id, ReplacedBy: other.Id})
		if len(bucket.read) > 0 || (err == nil) != deleted || !deleted && api.ReasonOf(err) != api.InvalidArgument {
			t.Errorf("with the caller's snapshot deleted: %v, the answer is %v, and %v were read in full", deleted, err, bucket.read)
		}
	}
}

// A tailCountingStore also counts the layers of which only the ends are read.
type tailCountingStore struct {
	readStore
	tails int
}

func (s *tailCountingStore) ReadTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	s.tails += len(layers)
	return s.readStore.ReadTails(ctx, layers)
}

// Each sandbox's three successors are checked together, although their IDs are far apart, and its older layers are left alone.
func TestADeletionReadsOnlyWhatItsSuccessorsAddAndThatOnce(t *testing.T) {
	const sandboxes, kept = 4, 3
	c := newTestCluster(t, 1)
	bucket := &tailCountingStore{}
	c.nodes[0].Store = bucket
	var saves []func()
	for range sandboxes {
		box := c.newSandbox(0)
		saves = append(saves, func() { box.save(nil) })
	}
	c.setRule(&api.RetentionRule{KeepLast: kept})
	sizes := DefaultSizes
	sizes.Batch = kept
	for range 10 {
		for _, save := range saves {
			save()
		}
		bucket.read = nil
		c.retain(sizes)
	}
	if len(bucket.read) != sandboxes*kept || bucket.tails > 0 || len(c.live()) != sandboxes*kept {
		t.Errorf("the last pass read %d layers, all passes read the ends of %d, and %d snapshots are left", len(bucket.read), bucket.tails, len(c.live()))
	}
}
