//go:build !race

package model

import "testing"

func TestTrashAndUnnaming(t *testing.T) {
	trashModel := func() Result { return explore(trash{live: true}, trashNext, trashClean) }
	unnamingModel := func() Result { return explore(unnaming{named: true}, unnamingNext, unnamingClean) }
	refusalModel := func() Result { return explore(refusal{named: true}, refusalNext, refusalClean) }
	commandModel := func() Result { return explore(command{}, commandNext, commandClean) }
	attestModel := func() Result { return explore(attest{}, attestNext, attestClean) }
	for _, c := range []struct {
		check              func() Result
		variant, violation string
		states             int
	}{
		{trashModel, "", "", 436},
		{trashModel, "deleteIgnoresCount", "undeletion undone", 0},
		{trashModel, "undeleteIgnoresCount", "deletion undone", 0},
		{trashModel, "purgeIgnoresCount", "emptied early", 0},
		{trashModel, "repeatPurges", "emptied early", 0},
		{trashModel, "trashYields", "emptied early", 0},
		{trashModel, "purgeIgnoresLeast", "emptied before the namespace's least time", 0},
		{trashModel, "trashIsNoReference", "protected bytes missing", 0},
		{unnamingModel, "", "", 16},
		{unnamingModel, "noBar", "dangling name", 0},
		{unnamingModel, "putBackUnprepared", "dangling name", 0},
		{unnamingModel, "quotaRefusesPutBack", "name lost", 0},
		{refusalModel, "", "", 66},
		{refusalModel, "refusalForgotten", "refused and deleted", 0},
		{refusalModel, "refusesTheDeleted", "refused and deleted", 0},
		{refusalModel, "relayAlwaysRepeats", "refused and deleted", 0},
		{commandModel, "", "", 196},
		{commandModel, "commandReadsCount", "undeletion undone", 0},
		{commandModel, "sandboxUncounted", "undeletion undone", 0},
		{commandModel, "checkpointUncounted", "undeletion undone", 0},
		{commandModel, "noCountPasses", "undeletion undone", 0},
		{attestModel, "", "", 688},
		{attestModel, "refusalInMemory", "refused and ended", 0},
		{attestModel, "bareRefusalForgotten", "refused and ended", 0},
		{attestModel, "acceptanceUnrecorded", "refused and ended", 0},
	} {
		variant = c.variant
		got := c.check()
		if got.Violation != c.violation {
			t.Errorf("the variant %q gives %q, and not %q, after %v", c.variant, got.Violation, c.violation, got.Trace)
		}
		if c.violation == "" && got.States != c.states {
			t.Errorf("a model has %d states, and not %d", got.States, c.states)
		}
	}
}
