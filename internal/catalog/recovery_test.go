package catalog_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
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
