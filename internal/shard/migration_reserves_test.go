package shard

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

type confirming struct{ alone }

func (c confirming) ConfirmSuccessors(ctx context.Context, req *api.ConfirmSuccessorsRequest) (*api.ConfirmSuccessorsResponse, error) {
	return c.s.Jobs().ConfirmSuccessors(ctx, req)
}

// publishRoot uses the tokens with this number and the next.
func (s earlyShard) publishRoot(token uint64) schema.Snapshot {
	ctx := s.t.Context()
	specs := []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}}
	hold := must(s.AddLayers(ctx, &api.AddLayersRequest{Token: numberedToken(token).String(), Holder: s.holder, Layers: specs})).Hold
	published := must(s.Publish(ctx, &api.PublishRequest{Token: numberedToken(token + 1).String(), Holder: s.holder, Head: hold.Layer}))
	must(s.Release(ctx, &api.ReleaseRequest{Hold: hold.Id}))
	return must(s.Arbiter.Committed().Snapshot(must(ids.ParseSnapshot(published.Snapshot.Id))))
}

// squashInFormat10 leaves the rows that the last release made when a copy replaced a snapshot.
func (s earlyShard) squashInFormat10(original schema.Snapshot, copied ids.Snapshot) {
	s.commit(func(tx *catalog.Tx) {
		tx.ReplaceSnapshot(original.ID, copied, false, 0)
		original.ReplacedBy = copied
		tx.PutRow(schema.ReserveKey(original.ID.Serial), &schema.Reserve{Original: original, Copy: copied})
		tx.PutReference(schema.Reference{Layer: original.Head.Serial, Kind: schema.ByReserve, By: original.ID.Serial})
	})
	s.condemn()
	s.commit(func(tx *catalog.Tx) { tx.State.Migration = schema.Migration{From: 10} })
}

func (s earlyShard) condemn() {
	proposals := s.Arbiter.Committed().Proposals(schema.From(0), 100)
	s.commit(func(tx *catalog.Tx) { tx.Condemn(proposals) })
}

type upgradedBucket struct{ hasBases, listsRemoved bool }

func (b *upgradedBucket) AllHaveBases(context.Context, int) (bool, error) { return b.hasBases, nil }

func (b *upgradedBucket) RemoveDeleteLists(context.Context, ids.Shard) error {
	b.listsRemoved = true
	return nil
}

// migrate takes the migration as far as it goes, and then condemns what has been proposed.
func (s earlyShard) migrate(bucket *upgradedBucket) {
	ending := s.Jobs().FinishUpgrade(bucket, slog.New(slog.DiscardHandler))
	for range 50 {
		must(ending.Step(s.t.Context()))
		must(s.Jobs().Migration().Step(s.t.Context()))
	}
	s.condemn()
}

func TestTheMigrationEndsReservesOnceEveryShardHasABase(t *testing.T) {
	cases := map[string]struct {
		// fate returns the copy that the reserve names.
		fate        func(tx *catalog.Tx, copied schema.Snapshot) ids.Snapshot
		wantTrashed bool
	}{
		"TheCopyIsThere": {fate: func(_ *catalog.Tx, copied schema.Snapshot) ids.Snapshot { return copied.ID }},
		"TheCopyIsDeleted": {fate: func(tx *catalog.Tx, copied schema.Snapshot) ids.Snapshot {
			tx.DeleteSnapshot(copied.ID, 0)
			return copied.ID
		}},
		"TheCopysTombstoneHasGone": {fate: func(tx *catalog.Tx, copied schema.Snapshot) ids.Snapshot {
			tx.DeleteSnapshot(copied.ID, 0)
			tx.ForgetSnapshot(copied.ID.Serial)
			return copied.ID
		}},
		"TheCopysLayerIsMissing": {wantTrashed: true, fate: func(tx *catalog.Tx, copied schema.Snapshot) ids.Snapshot {
			tx.PutRow(schema.MissingKey(copied.Head), &schema.Finding{})
			tx.State.Losses.Missing++
			return copied.ID
		}},
		"TheCopyWasGivenUp": {wantTrashed: true, fate: func(tx *catalog.Tx, copied schema.Snapshot) ids.Snapshot {
			tx.DropSnapshot(copied.ID)
			return copied.ID
		}},
		"ABackupLackedTheCopy": {wantTrashed: true, fate: func(tx *catalog.Tx, _ schema.Snapshot) ids.Snapshot {
			return ids.Snapshot{Serial: tx.State.NextSerial() + 1000}
		}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			s := newEarlyShard(t)
			s.Peers = confirming{alone{s: s.Shard}}
			original, copied, garbage := s.publishRoot(10), s.publishRoot(12), s.publishRoot(14)
			var successor ids.Snapshot
			s.commit(func(tx *catalog.Tx) { successor = c.fate(tx, copied) })
			s.squashInFormat10(original, successor)
			s.commit(func(tx *catalog.Tx) { tx.DeleteSnapshot(garbage.ID, 0) })
			view := s.Arbiter.Committed()
			condemned := func(of schema.Snapshot) bool {
				l, _ := view.LayerOrLink(of.Head.Serial)
				return l.State == schema.Condemned
			}

			bucket := &upgradedBucket{}
			s.migrate(bucket)
			if condemned(original) || condemned(garbage) || bucket.listsRemoved {
				t.Fatal("the shard did not wait for the bases")
			}
			bucket.hasBases = true
			s.migrate(bucket)
			if !condemned(garbage) || !bucket.listsRemoved || view.State().Migrating() {
				t.Fatal("the migration has not ended")
			}
			if _, trashed := view.Trashed(original.ID.Serial); trashed != c.wantTrashed || condemned(original) == trashed {
				t.Fatalf("the original is in the trash: %t; its layer is condemned: %t", trashed, condemned(original))
			}
			for _, k := range view.Keys(schema.Key{1}, schema.Key{0xff}, 1000) {
				if problem := inspect.CheckRow(view.View, k); problem != "" {
					t.Error(problem)
				}
			}
			if c.wantTrashed {
				s.commit(func(tx *catalog.Tx) {
					must(tx.Undelete(original.ID, 0, nil))
					tx.DeleteSnapshot(original.ID, 0)
				})
				s.condemn()
			}
			if !condemned(original) {
				t.Error("something still keeps the original's layer")
			}
		})
	}
}
