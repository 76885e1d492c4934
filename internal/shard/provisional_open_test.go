package shard

import (
	"math"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// Its leaders answer opens early, so a crash during the upgrade can still lose one (S2).
func TestAnEarlyOpenOfTheLastReleaseIsRestored(t *testing.T) {
	const token = 4
	lost := newBoxShard(t).openBox(token)
	for name, test := range map[string]struct {
		present   func(*catalog.Tx)
		hasWriter bool
	}{
		"a confirmation": {func(tx *catalog.Tx) { _, _ = sandbox.Confirm(tx, lost) }, true},
		"a checkpoint": {func(tx *catalog.Tx) {
			checkpoint := sandbox.Checkpoint{Sandbox: lost.Sandbox, Expected: sandbox.Expected{Generation: lost.Generation}, Receipt: lost.Receipt}
			_, _ = checkpoint.Admit(tx, lost.Holder, &schema.Snapshot{Namespace: "default"})
		}, true},
		"a repeat": {func(tx *catalog.Tx) {
			change := sandbox.Change{Request: catalog.Request{Token: numberedToken(token), Holder: lost.Holder}, Sandbox: lost.Sandbox}
			_, _ = sandbox.Open(tx, sandbox.OpenRequest{Change: change, Receipt: lost.Receipt})
		}, true},
		"another sequence": {func(tx *catalog.Tx) {
			other := *lost.Receipt
			other.Hold.Opening.Sequence++
			tx.Restore(other)
		}, false},
	} {
		s := newBoxShard(t)
		s.beginDoubt()
		s.commit(test.present)
		box, _ := s.Arbiter.Committed().Sandbox(lost.Sandbox.Serial)
		if restored := box.Writer != "" && box.Generation == lost.Generation; restored != test.hasWriter {
			t.Errorf("after %s, generation %d has the writer %q", name, box.Generation, box.Writer)
		}
	}

	s := newBoxShard(t)
	s.beginDoubt()
	must(s.CloseSandbox(t.Context(), &api.CloseSandboxRequest{
		Sandbox: lost.Sandbox.String(), Generation: lost.Generation, Holder: s.holder, Receipt: must(s.signer()).Receipt(*lost.Receipt),
	}))
	s.commit(func(tx *catalog.Tx) { tx.Restore(*lost.Receipt) })
	if box, _ := s.Arbiter.Committed().Sandbox(lost.Sandbox.Serial); box.Writer != "" {
		t.Error("after a close, a late copy of the receipt has taken the place")
	}

	s = newBoxShard(t)
	s.beginDoubt()
	s.commit(func(tx *catalog.Tx) {
		box, _ := tx.Sandbox(lost.Sandbox.Serial)
		box.Expires, tx.State.Horizon = 1, 2
		tx.PutRow(schema.SandboxKey(box.ID.Serial), &box)
		must(sandbox.Tidy(tx, box.ID.Serial, math.MaxInt64))
		if kept, found := tx.Sandbox(box.ID.Serial); !found || kept.Stage != schema.SandboxLive {
			t.Error("after its expiry, the sandbox has gone before its writer could come back")
		}
	})
}
