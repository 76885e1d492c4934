package retention

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/shard"
)

func (c *testCluster) GetSnapshot(_ context.Context, req *api.GetSnapshotRequest) (*api.GetSnapshotResponse, error) {
	return send(c.nodeOf(req.Snapshot), "GetSnapshot", (*shard.Shard).GetSnapshot, req)
}

func (c *testCluster) DeleteSnapshot(_ context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	return send(c.nodeOf(req.Snapshot), "DeleteSnapshot", of((*shard.Shard).Deletions, shard.Deletions.DeleteSnapshot), req)
}

var pruneSizes = Sizes{Page: 2, Batch: 2, Memory: 1 << 20, Pruned: 3, AtOnce: 1}

// prune goes through all pages, and returns the snapshots of each outcome.
func (c *testCluster) prune(req *api.PruneRequest) map[string][]string {
	outcomes := map[string][]string{}
	for more := true; more; more = req.PageToken != "" {
		page := must(Prune(c.t.Context(), c, pruneSizes, req, c.scope()))
		for _, pruned := range page.Snapshots {
			outcomes[pruned.Outcome] = append(outcomes[pruned.Outcome], pruned.Snapshot.Id)
		}
		req.PageToken = page.NextPageToken
	}
	return outcomes
}

func TestPruneDeletesWhatItsDryRunShowsOldestFirst(t *testing.T) {
	s := moveSandbox(t, sendsMarks)
	last := s.x
	var want []string
	for i := range 20 {
		want = append(want, last.Id)
		last = s.open("a", last).saveOn(s.nodes[2-i%3], false)
	}
	rule := &api.RetentionRule{KeepLast: 1}
	planned := s.prune(&api.PruneRequest{Rule: rule, DryRun: true})
	if !slices.Equal(planned[api.PruneDue], want) || !slices.Equal(planned[api.PruneNamed], []string{s.first.Id}) || len(s.live()) != 22 {
		t.Fatalf("the dry run says %v, and leaves %d; want %v to be due", planned, len(s.live()), want)
	}
	if done := s.prune(&api.PruneRequest{Rule: rule}); !slices.Equal(done[api.PruneDeleted], want) {
		t.Fatalf("the outcomes are %v, want %v to be deleted", done, want)
	}
	s.wantLeft(s.first, last)
}

func TestPruneDeletesOnlyWhatWasShownAndIsStillDue(t *testing.T) {
	c := newTestCluster(t, 1)
	unseen, due, last, mistake := c.push(), c.push(), c.push(), c.push()
	c.remove(mistake)
	done := c.prune(&api.PruneRequest{Rule: &api.RetentionRule{KeepLast: 1}, Only: []string{due.Id, last.Id}})
	if !slices.Equal(done[api.PruneSpared], []string{last.Id}) {
		t.Fatalf("the outcomes are %v", done)
	}
	c.wantLeft(unseen, last)
}

func TestPruneSparesASnapshotWhoseSuccessorGoesMeanwhile(t *testing.T) {
	for _, before := range []string{"GetSnapshot", "DeleteSnapshot"} {
		c := newTestCluster(t, 1)
		older, newer := c.push(), c.push()
		c.around = func(_ *testNode, name string, call func() error) error {
			if name == before {
				c.remove(newer)
			}
			return call()
		}
		if done := c.prune(&api.PruneRequest{Rule: &api.RetentionRule{KeepLast: 1}}); len(done[api.PruneSpared]) != 1 {
			t.Fatalf("after a deletion before %s, the outcomes are %v", before, done)
		}
		c.wantLeft(older)
	}
}

func TestPruneDeletesNothingInFavourOfWhatExpiresSooner(t *testing.T) {
	c := newTestCluster(t, 1)
	expiring := func(after time.Duration) *api.Snapshot {
		c.pass(time.Second)
		return must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{BeganUnixMs: c.now, TtlMs: after.Milliseconds()}))
	}
	expiring(9 * time.Hour)
	lasting, long := c.push(), expiring(5*time.Hour)
	expiring(time.Hour)
	newest := expiring(2 * time.Hour)
	if done := c.prune(&api.PruneRequest{Rule: &api.RetentionRule{KeepLast: 1}}); len(done) != 1 {
		t.Fatalf("the outcomes are %v", done)
	}
	c.wantLeft(lasting, long, newest)
}

func (c *testCluster) isInTrash(s *api.Snapshot) bool {
	reply, err := c.GetSnapshot(c.t.Context(), &api.GetSnapshotRequest{Snapshot: s.Id, OrTrashed: true})
	return err == nil && reply.Snapshot.TrashedUntilUnixMs >= c.now+api.DefaultTrash.Milliseconds()
}

func TestAMistakenPruneOrANewRuleCanBeUndone(t *testing.T) {
	rule := &api.RetentionRule{KeepLast: 1}
	for _, skip := range []bool{false, true} {
		c := newTestCluster(t, 2)
		pruned, early := c.push(), c.push()
		c.prune(&api.PruneRequest{Rule: rule, SkipTrash: skip})
		if c.isInTrash(pruned) == skip {
			t.Errorf("with skip_trash %v, prune has done the opposite", skip)
		}
		set := &api.SetRetentionRequest{Token: c.token(0), Rule: rule, SkipTrash: skip}
		must(c.nodes[0].BeginChange(t.Context(), &api.BeginChangeRequest{Token: set.Token}))
		must(c.nodes[0].Jobs().SetRetention(t.Context(), set))
		c.nodes[0].report()
		c.nodes[1].report()
		c.pass(api.DefaultTrash - time.Minute)
		late := c.push()
		c.retain(DefaultSizes)
		if c.isInTrash(early) == skip {
			t.Errorf("with skip_trash %v, a new rule has done the opposite", skip)
		}
		for minute := 1; minute < 30; minute++ {
			c.pass(time.Minute)
			early, late = late, c.push()
			c.retain(DefaultSizes)
			if c.isInTrash(early) == skip {
				t.Errorf("with skip_trash %v, a rule has done the opposite after %d minutes of deleting", skip, minute)
			}
		}
		c.pass(time.Minute)
		last := c.push()
		c.retain(DefaultSizes)
		c.wantLeft(last)
		if c.isInTrash(late) {
			t.Error("an old rule still fills the trash")
		}
	}
}
