package shard_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/late"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// namedSnapshot returns a snapshot of shard 1 whose name is "a:b".
func (p *pair) namedSnapshot() string {
	snapshot := p.publish(must(p.child("")))
	p.name(snapshot)
	return snapshot
}

func (p *pair) sendDeletion(req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	reply, err := p.shards[1].Deletions().DeleteSnapshot(p.t.Context(), req)
	return reply, shard.Explain(err)
}

func (p *pair) hasSnapshot(id string) bool {
	_, gone := p.shards[1].Arbiter.Committed().Snapshot(must(ids.ParseSnapshot(id)))
	return gone == nil
}

func TestNoTryOfARefusedDeletionTakesEffect(t *testing.T) {
	for _, failover := range []bool{false, true} {
		p := newPair(t)
		req := &api.DeleteSnapshotRequest{Snapshot: p.namedSnapshot()}
		relay := func() func() error {
			arrived := p.elapsed
			return func() error {
				_, err := api.DeleteCiting(req, func(age time.Duration) bool { return p.elapsed-arrived < age }, p.sendDeletion)
				return err
			}
		}
		late := relay()
		p.elapsed += time.Second
		if _, err := p.sendDeletion(req); api.ReasonOf(err) != api.SnapshotNamed {
			t.Fatalf("the deletion of a named snapshot gave %v", err)
		}
		p.name("")
		if failover {
			p.start(1, p.rows[1])
		}
		p.elapsed += time.Second
		if err := late(); api.ReasonOf(err) != api.Unavailable || !p.hasSnapshot(req.Snapshot) {
			t.Fatalf("a try from before the refusal gave %v, and the snapshot is there: %v", err, p.hasSnapshot(req.Snapshot))
		}
		if err := relay()(); err != nil || p.hasSnapshot(req.Snapshot) {
			t.Fatalf("a new deletion gave %v, and the snapshot is there: %v", err, p.hasSnapshot(req.Snapshot))
		}
	}
}

// slowClearing runs something while the first question about a snapshot's names is on its way to shard 0.
type slowClearing struct {
	*pair
	meanwhile func()
}

func (s *slowClearing) ClearSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	if run := s.meanwhile; run != nil {
		s.meanwhile = nil
		run()
	}
	return s.pair.ClearSnapshot(ctx, req)
}

func TestARefusalStopsADeletionThatWaitsForShard0(t *testing.T) {
	p := newPair(t)
	req := &api.DeleteSnapshotRequest{Snapshot: p.namedSnapshot()}
	p.shards[1].Peers = &slowClearing{p, func() {
		if _, err := p.sendDeletion(req); api.ReasonOf(err) != api.SnapshotNamed {
			t.Fatalf("the deletion of a named snapshot gave %v", err)
		}
		p.name("")
	}}
	if _, err := p.sendDeletion(req); api.ReasonOf(err) != api.Unavailable || !p.hasSnapshot(req.Snapshot) {
		t.Fatalf("the first try gave %v, and the snapshot is there: %v", err, p.hasSnapshot(req.Snapshot))
	}
}

// beginUnnaming takes only the first step of a deletion with names.
func (p *pair) beginUnnaming(snapshot string) {
	p.record(0)
	p.do(0, func(tx *catalog.Tx) {
		must(names.BeginUnnaming(tx, must(ids.ParseSnapshot(snapshot)), []string{"a:b"}, ""))
	})
	p.record(0)
}

func TestANameStandsUntilItsSnapshotIsDeleted(t *testing.T) {
	p, ctx := newPair(t), t.Context()
	snapshot := p.namedSnapshot()
	p.beginUnnaming(snapshot)
	if got, err := p.shards[0].Names().GetName(ctx, &api.GetNameRequest{Name: "a:b"}); got.GetSnapshot() != snapshot {
		t.Errorf("the name gives %v, %v", got, err)
	}
	if listed := must(p.shards[0].Names().ListNames(ctx, &api.ListNamesRequest{})).Names; len(listed) != 1 {
		t.Errorf("the names are %v", listed)
	}
	taking := &api.SetNameRequest{Token: p.token(), Name: "a:b", Snapshot: p.publish(must(p.child(""))), Expected: new("")}
	must(p.shards[0].BeginChange(ctx, &api.BeginChangeRequest{Token: taking.Token}))
	if _, err := p.shards[0].Names().SetName(ctx, taking); !errors.Is(err, names.ErrUnnaming) {
		t.Errorf("taking the name gave %v", err)
	}

	p.do(1, func(tx *catalog.Tx) { tx.DropSnapshot(must(ids.ParseSnapshot(snapshot))) })
	if got, err := p.shards[0].Names().GetName(ctx, &api.GetNameRequest{Name: "a:b"}); api.ReasonOf(shard.Explain(err)) != api.NotFound {
		t.Errorf("the name of a deleted snapshot gives %v, %v", got, err)
	}
	if listed := must(p.shards[0].Names().ListNames(ctx, &api.ListNamesRequest{})).Names; len(listed) != 0 {
		t.Errorf("the names are %v after the deletion", listed)
	}
}

func TestNoDeletionIsRefusedWhileAnotherRemovesTheNames(t *testing.T) {
	p := newPair(t)
	snapshot := p.namedSnapshot()
	p.beginUnnaming(snapshot)
	if _, err := p.sendDeletion(&api.DeleteSnapshotRequest{Snapshot: snapshot}); api.ReasonOf(err) != api.Unavailable {
		t.Errorf("the second deletion gave %v", err)
	}
}

func TestADeletionWithNamesWithdrawsTheirCopies(t *testing.T) {
	p := newPair(t)
	snapshot := must(ids.ParseSnapshot(p.namedSnapshot()))
	p.do(0, func(tx *catalog.Tx) { names.Offer(tx, []string{"a:b"}) })
	p.record(0)
	for what, remove := range map[string]func(*catalog.Tx){
		"a deletion": func(tx *catalog.Tx) { _, _ = names.BeginUnnaming(tx, snapshot, []string{"a:b"}, "") },
		"a loss":     func(tx *catalog.Tx) { _, _ = names.Strip(tx, snapshot) },
	} {
		err := p.shards[0].Arbiter.Do(t.Context(), arbiter.Grant, remove)
		if _, withdraws := errors.AsType[*names.NeedWithdrawal](err); !withdraws {
			t.Errorf("%s removed a name that has copies: %v", what, err)
		}
	}
}

func TestARefusalIsKeptUntilItsSnapshotLeavesTheTrash(t *testing.T) {
	p := newPair(t)
	snapshot := p.namedSnapshot()
	id := must(ids.ParseSnapshot(snapshot))
	isKept := func() (kept bool) {
		p.do(1, func(tx *catalog.Tx) { kept = late.LastRefusal(&tx.View, id).Serial != 0 })
		return kept
	}
	if _, err := p.sendDeletion(&api.DeleteSnapshotRequest{Snapshot: snapshot}); api.ReasonOf(err) != api.SnapshotNamed {
		t.Fatalf("the deletion of a named snapshot gave %v", err)
	}
	p.name("")
	must(p.sendDeletion(&api.DeleteSnapshotRequest{Snapshot: snapshot, TrashForMs: time.Hour.Milliseconds()}))
	if !isKept() {
		t.Error("the refusal is forgotten while the snapshot is in the trash")
	}
	must(p.sendDeletion(&api.DeleteSnapshotRequest{Snapshot: snapshot, TrashMode: api.TrashMode_TRASH_MODE_PURGE}))
	if isKept() {
		t.Error("the refusal outlasts its snapshot")
	}
}
