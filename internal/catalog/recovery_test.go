package catalog_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// The message that ends a recovery may be delayed. If the shard has gone back in time
// again meanwhile, the round that the message reports says nothing about it.
func TestALateFinishDoesNotEndALaterRecovery(t *testing.T) {
	s := newScript(t)
	startRepair := func(era uint64) (version uint64) {
		s.decide(func(tx *catalog.Tx) {
			recovery.EnterEra(tx, era)
			catalogtest.Own(tx)
			recovery.FinishScan(tx)
			version = tx.State.Recovery.Version
		})
		return version
	}
	finishes := func(version uint64) bool {
		s.decide(func(tx *catalog.Tx) { recovery.FinishRepair(tx, version) })
		return !s.order.Committed().State().Recovery.Recovering()
	}
	first := startRepair(1)
	second := startRepair(2)
	if finishes(first) {
		t.Error("the first recovery's finish ended the second")
	}
	if !finishes(second) {
		t.Error("the second recovery's own finish did not end it")
	}
}

// A chain with a missing layer must keep the links that it has, and must get no new one (I13).
func TestAChainWithAMissingLayerGetsNoNewLink(t *testing.T) {
	s := newScript(t)
	s.play("add t1 - Root Head; publish t2 Head")
	s.decide(func(tx *catalog.Tx) {
		pin := func(link uint64) catalog.LinkPin {
			return catalog.LinkPin{Parent: s.layers["Head"], Token: ids.LinkTokenAt(tx.Env.Now, 1, link)}
		}
		_, err := tx.AnswerLink(catalog.LinkRequest{LinkPin: pin(1), ForChild: true})
		if err != nil {
			t.Errorf("while the chain was whole, a new link was refused: %v", err)
		}
		recovery.EnterEra(tx, 1)
		catalogtest.Own(tx)
		recovery.ReportMissing(tx, s.layers["Root"])
		recovery.FinishScan(tx)
		recovery.FinishRepair(tx, tx.State.Recovery.Version)

		_, err = tx.AnswerLink(catalog.LinkRequest{LinkPin: pin(2), ForChild: true})
		if err == nil {
			t.Error("a new link got a hold")
		} else if !errors.Is(err, schema.ErrMissing) {
			t.Errorf("a new link was refused for the wrong reason: %v", err)
		}
		_, err = tx.PinForLink(pin(3))
		if err != nil {
			t.Errorf("an existing link could not repeat its pin: %v", err)
		}
	})
}
