package test

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// A read just after a restore gets the answer that the recovery will arrive at, or none. A caller
// who is told that a snapshot is gone takes that as final.
func TestAReadDuringARecoveryIsNotContradictedByIt(t *testing.T) {
	bug := knownbug.Open(t, "reads-during-recovery")
	const name = "app:latest"
	s := startSquashing(t, 2)
	s.cli(0, "name", "set", name, s.original.Id)
	s.check(s.backUp(1))
	s.squashOnto(1, s.original)
	s.check(s.backUp(0))
	s.restoreFrom(backupID)

	var wrongName string
	var wrongRefusal error
	eventually(s.world, "the snapshot is back with its name", func() bool {
		named, nameErr := s.sdk.Raw().GetName(s.ctx, &api.GetNameRequest{Name: name})
		if nameErr == nil && named.Snapshot != s.original.Id {
			wrongName = named.Snapshot
		}
		_, err := s.sdk.Raw().GetSnapshot(s.ctx, &api.GetSnapshotRequest{Snapshot: s.original.Id})
		if reason := api.ReasonOf(err); reason == api.SnapshotDeleted || reason == api.NotFound {
			wrongRefusal = err
		}
		return err == nil && named.GetSnapshot() == s.original.Id
	})
	if wrongName != "" {
		bug.Errorf("the name pointed to %s, which the restore has lost", wrongName)
	}
	if wrongRefusal != nil {
		bug.Errorf("the snapshot is there, but was called gone: %v", wrongRefusal)
	}
}
