package shard_test

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

func (p *pair) FindLink(ctx context.Context, req *api.FindLinkRequest) (*api.FindLinkResponse, error) {
	return p.shards[req.Shard].Jobs().FindLink(ctx, req)
}

func TestAMigrationEndsOnlyTheHoldsThatAnEarlierRecoveryHasLeftOver(t *testing.T) {
	p := newPair(t)
	linked, forgotten := p.parent(), p.parent()
	for i, parent := range []string{linked, forgotten} {
		earlier := ids.LinkTokenAt(p.Wall().UnixMilli(), 1, uint64(1+i))
		must(p.PinForLink(t.Context(), &api.PinForLinkRequest{Token: earlier.String(), Layer: parent}))
	}
	p.publish(must(p.child(linked)))
	p.do(0, func(tx *catalog.Tx) {
		tx.State.Drop.Version = tx.NewSerial()
		tx.State.Migration = schema.Migration{From: 10, HasBases: true, Cleared: true}
	})
	migrate := func() []schema.Hold {
		migration := p.shards[0].Jobs().Migration()
		for range 100 {
			must(migration.Step(t.Context()))
		}
		return p.shards[0].Arbiter.Committed().Holds(schema.LinkHolder, 0, 10)
	}

	p.do(1, func(tx *catalog.Tx) { tx.NoteStop(schema.PausedBySalvage) })
	if holds := migrate(); len(holds) != 3 || !p.state(0).Migrating() {
		t.Fatalf("while the links' shard is paused, %d of 3 holds are left, at %+v", len(holds), p.state(0).Migration)
	}
	p.do(1, func(tx *catalog.Tx) { tx.State.Pauses = schema.Pauses{} })
	link, _ := p.shards[1].Arbiter.Committed().LinkTo(must(ids.ParseLayer(linked)))
	if holds := migrate(); len(holds) != 1 || holds[0].Token != link.Token {
		t.Fatalf("the holds %v are left for the link %v", holds, link.Token)
	}
	if p.state(0).Migrating() {
		t.Error("the migration has not ended")
	}
}

func TestAPausedShardsLinkDelaysNoOtherStepOfAMigration(t *testing.T) {
	p := newPair(t)
	leftOver := ids.LinkTokenAt(p.Wall().UnixMilli(), 1, 1)
	must(p.PinForLink(t.Context(), &api.PinForLinkRequest{Token: leftOver.String(), Layer: p.parent()}))
	earlierRow := schema.Table(schema.TableAgent).Holder(1)
	p.do(0, func(tx *catalog.Tx) {
		tx.PutKey(earlierRow)
		tx.State.Drop.Version = tx.NewSerial()
		tx.State.Migration = schema.Migration{From: 10, HasBases: true, Cleared: true}
	})
	p.do(1, func(tx *catalog.Tx) { tx.NoteStop(schema.PausedBySalvage) })

	migration := p.shards[0].Jobs().Migration()
	for range 100 {
		must(migration.Step(t.Context()))
	}
	if p.shards[0].Arbiter.Committed().Has(earlierRow) {
		t.Errorf("the rows wait for the link, at %+v", p.state(0).Migration)
	}
	if !p.state(0).Migrating() {
		t.Error("the migration has ended with a hold left over")
	}
}
