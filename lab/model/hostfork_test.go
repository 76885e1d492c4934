//go:build !race

package model

import "testing"

func TestForkingAndRollingBackOnTheHost(t *testing.T) {
	defer func() { variant = "" }()
	fork := func(mayCreate bool) func() Result {
		return func() Result { return explore(newHostFork(mayCreate), hostForkNext, hostForkClean) }
	}
	rollBack := func(isInChain, mayRollBack bool) func() Result {
		return func() Result {
			return explore(newHostRollback(isInChain, mayRollBack), hostRollbackNext, hostRollbackClean)
		}
	}
	for i, c := range []struct {
		explore            func() Result
		variant, violation string
	}{
		{fork(true), "", ""},
		{fork(false), "", ""},
		{fork(true), "forkRetainsNothing", "layer lost"},
		{fork(true), "holdIsTheParents", "layer lost"},
		{fork(true), "movesBeforeTheProof", "layer lost"},
		{fork(true), "foldsIntoSharedFiles", "later writes"},
		{fork(true), "forksAFailedCapture", "later writes"},
		{fork(true), "savesAtOnce", "stored twice"},
		{fork(false), "inheritsTheRightToCreate", "not granted"},
		{rollBack(true, true), "", ""},
		{rollBack(false, true), "", ""},
		{rollBack(true, false), "", ""},
		{rollBack(false, true), "looksWithoutAPin", "layer lost"},
		{rollBack(true, true), "advanceDropsTheOldHold", "layer lost"},
		{rollBack(true, true), "rollbackOvertakes", "rollback undone"},
		{rollBack(true, true), "ignoresTheGeneration", "stale writer"},
		{rollBack(true, true), "onlyTheAgentChecks", "not granted"},
		{rollBack(true, true), "laterCheckpointsSayNothing", "not granted"},
	} {
		variant = c.variant
		got := c.explore()
		t.Logf("case %d, with the variant %q, has %d states", i, c.variant, got.States)
		if got.Violation != c.violation {
			t.Errorf("case %d, with the variant %q, gives %q, and not %q, after %v", i, c.variant, got.Violation, c.violation, got.Trace)
		}
	}
}
