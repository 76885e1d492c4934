package recoverer

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// lagging is a shard's replicas, of which one lags if it is true.
type lagging bool

func (l lagging) AwaitReplicas(context.Context) bool { return !bool(l) }

func (p *pair) ConfirmSuccessors(ctx context.Context, req *api.ConfirmSuccessorsRequest) (*api.ConfirmSuccessorsResponse, error) {
	return p.shards[req.Shard].ConfirmSuccessors(ctx, req)
}

// A superseding is a pair with an old snapshot on shard 1.
type superseding struct {
	*pair
	old ids.Snapshot
}

func newSuperseding(t *testing.T, lags ...lagging) superseding {
	p := newPair(t)
	for id, s := range p.shards {
		s.Replicas = lags[id]
	}
	return superseding{p, must(ids.ParseSnapshot(p.publish(must(p.child("")))))}
}

func (s superseding) publishOnShard0() ids.Snapshot {
	req := &api.PublishRequest{Token: s.token(), Holder: s.holder, Head: s.parent()}
	return must(ids.ParseSnapshot(must(s.shards[0].Publish(s.t.Context(), req)).Snapshot.Id))
}

func (s superseding) deleteInFavourOf(kept ...string) {
	must(s.shards[1].DeleteSnapshot(s.t.Context(), &api.DeleteSnapshotRequest{Snapshot: s.old.String(), InFavourOf: kept}))
}

// displaceInTurn deletes the old snapshot in favour of one whose parent is on shard 0, and that in favour of a third. It returns the second.
func (s superseding) displaceInTurn() string {
	parent := s.parent()
	second := s.publish(must(s.child(parent)))
	s.deleteInFavourOf(second)
	third := s.publish(must(s.child(parent)))
	must(s.shards[1].DeleteSnapshot(s.t.Context(), &api.DeleteSnapshotRequest{Snapshot: second, InFavourOf: []string{third}}))
	return second
}

func (s superseding) wantOld(there bool) {
	s.t.Helper()
	s.recoverShards()
	if _, gone := s.shards[1].Arbiter.Committed().Snapshot(s.old); (gone == nil) != there {
		s.t.Fatalf("reading the old snapshot after the recovery gave %v", gone)
	}
}

// A snapshot that was deleted in favour of others comes back if a forced start has lost one of them, and only then.
func TestARecoveryRevivesOnlyWhatALostSnapshotHadSuperseded(t *testing.T) {
	t.Run("TheLastSuccessorIsLost", func(t *testing.T) {
		s := newSuperseding(t, true, false)
		first := s.publishOnShard0()
		force := s.remember(0)
		s.deleteInFavourOf(first.String(), s.publishOnShard0().String())
		s.deleteInFavourOf(first.String()) // A repeat changes nothing.
		force()
		s.wantOld(true)
	})
	t.Run("ItsParentOnAnotherShardIsLost", func(t *testing.T) {
		s := newSuperseding(t, true, false)
		force := s.remember(0)
		s.deleteInFavourOf(s.publish(must(s.child(s.parent()))))
		force()
		s.wantOld(true)
	})
	t.Run("ItWasDisplacedInTurnAndItsParentIsLost", func(t *testing.T) {
		s := newSuperseding(t, true, false)
		force := s.remember(0)
		s.displaceInTurn()
		force()
		s.wantOld(true)
	})
	t.Run("AnySuccessorIsLost", func(t *testing.T) {
		for _, byItsParent := range []bool{false, true} {
			s := newSuperseding(t, true, true)
			force := s.remember(0)
			parent := ""
			if byItsParent {
				parent = s.parent()
			}
			first := s.publish(must(s.child(parent)))
			second := s.publish(must(s.child("")))
			if !byItsParent {
				first = s.publishOnShard0().String()
			}
			s.deleteInFavourOf(first, second)
			force()
			s.wantOld(true)
		}
	})
	t.Run("ItWasGivenUpWithALostLayer", func(t *testing.T) {
		s := newSuperseding(t, true, false)
		successor := s.publishOnShard0()
		s.deleteInFavourOf(successor.String())
		s.do(0, func(tx *catalog.Tx) { tx.DropSnapshot(successor) })
		s.remember(0)()
		s.wantOld(true)
	})
	t.Run("ANameHadOnceMovedToACopy", func(t *testing.T) {
		s := newSuperseding(t, true, false)
		copied := must(ids.ParseSnapshot(s.copyOf(s.old.String())))
		s.do(1, func(tx *catalog.Tx) { names.NoteCopy(tx, s.old, copied) })
		force := s.remember(0)
		s.deleteInFavourOf(s.publishOnShard0().String())
		force()
		s.wantOld(true)
	})
	t.Run("ItSurvives", func(t *testing.T) {
		s := newSuperseding(t, true, false)
		s.deleteInFavourOf(s.publishOnShard0().String())
		s.remember(0)()
		s.wantOld(false)
	})
	t.Run("ItWasDeletedLongAgo", func(t *testing.T) {
		s := newSuperseding(t, true, false)
		successor := s.publishOnShard0()
		s.deleteInFavourOf(successor.String())
		s.do(0, func(tx *catalog.Tx) {
			tx.DeleteSnapshot(successor, 0)
			tx.DeleteRow(schema.SnapshotKey(successor.Serial))
		})
		s.remember(0)()
		s.wantOld(false)
	})
	t.Run("TheUserHasDeletedTheOldOneToo", func(t *testing.T) {
		s := newSuperseding(t, true, false)
		force := s.remember(0)
		s.deleteInFavourOf(s.publishOnShard0().String())
		s.deleteInFavourOf()
		force()
		s.wantOld(false)
	})
}

func TestADeletionLeavesNoReserveIfEveryReplicaHasTheSuccessor(t *testing.T) {
	s := newSuperseding(t, false, false)
	s.deleteInFavourOf(s.publish(must(s.child(s.parent()))))
	if _, found := s.shards[1].Arbiter.Committed().Reserve(s.old.Serial); found {
		t.Fatal("the snapshot has left a reserve")
	}
}

// Shard 0 may ask about a named snapshot before its own shard's pass has learnt that the copy is lost.
func TestASnapshotWhoseCopyWasForcedAwayKeepsItsName(t *testing.T) {
	s := newSuperseding(t, true, false)
	force := s.remember(0)
	copied := s.publishOnShard0()
	s.do(1, func(tx *catalog.Tx) { tx.ReplaceSnapshot(s.old, copied, 0) })
	force()
	s.do(0, recovery.FinishScan)
	reply := must(s.recoverers[1].Resync(t.Context(), &api.ResyncRequest{Named: []uint64{s.old.Serial}, Intent: 1}))
	if len(reply.Gone) > 0 {
		t.Fatal("the snapshot is reported as gone")
	}
}

// A successor that is in reserve itself cannot come back without its whole chain, so it is no safer than before its deletion.
func TestASuccessorInReserveLagsWithItsChain(t *testing.T) {
	s := newSuperseding(t, true, false)
	req := &api.ConfirmSuccessorsRequest{Shard: 1, Snapshots: []string{s.displaceInTurn()}, ReplicasWaitMs: 1}
	if !must(s.shards[1].ConfirmSuccessors(t.Context(), req)).ReplicasLag {
		t.Fatal("the successor is reported as safe, although a replica lacks its parent")
	}
}

// A replica of shard 0 may lag for longer than a tombstone lasts.
func TestAReserveNamesTheCopyOnceTheTombstoneHasGone(t *testing.T) {
	s := newSuperseding(t, true, false)
	copied := must(ids.ParseSnapshot(s.publish(must(s.child("")))))
	s.do(1, func(tx *catalog.Tx) {
		tx.ReplaceSnapshot(s.old, copied, 0)
		tx.DeleteRow(schema.SnapshotKey(s.old.Serial))
	})
	reply := must(s.recoverers[1].Resync(t.Context(), &api.ResyncRequest{Named: []uint64{s.old.Serial}, Intent: 1}))
	if got := reply.ReplacedBy[s.old.Serial]; got != copied.String() {
		t.Fatalf("the snapshot is reported as replaced by %q", got)
	}
}

// A reserve may wait for a replica for longer than its copy's tombstone lasts, and must still learn what has become of that copy.
func TestACopysFateIsKnownOnceItsTombstoneHasGone(t *testing.T) {
	bug := knownbug.Open(t, "reserve-outlives-tombstone")
	for squashed, report := range map[bool]func(string, ...any){false: bug.Errorf, true: t.Errorf} {
		s := newSuperseding(t, false, false)
		var by ids.Snapshot
		want := ""
		if squashed {
			want = s.copyOf(s.old.String())
			by = must(ids.ParseSnapshot(want))
		}
		s.do(1, func(tx *catalog.Tx) {
			tx.ReplaceSnapshot(s.old, by, 0)
			tx.DeleteRow(schema.SnapshotKey(s.old.Serial))
		})
		unknown := ids.Snapshot{Shard: 1, Serial: s.old.Serial + 1000}
		req := &api.ConfirmSuccessorsRequest{Shard: 1, Snapshots: []string{s.old.String(), unknown.String()}}
		deleted := must(s.shards[1].ConfirmSuccessors(t.Context(), req)).Deleted
		if got, found := deleted[s.old.String()]; !found || got != want || len(deleted) != 1 {
			report("the deleted snapshots are %v, but only %v was deleted, in favour of %q", deleted, s.old, want)
		}
	}
}
