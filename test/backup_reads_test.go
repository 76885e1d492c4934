package test

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// A read just after a restore gets the answer that the recovery will arrive at, or none. A caller
// who is told that a snapshot is gone takes that as final.
func TestAReadDuringARecoveryIsNotContradictedByIt(t *testing.T) {
	const name = "app:latest"
	s := startSquashing(t, 2)
	s.cli(0, "name", "set", name, s.original.Id)
	s.check(s.backUp(1))
	s.squashOnto(1, s.original)
	s.check(s.backUp(0))
	s.restoreFrom(backupID)

	rpc, id := s.sdk.Raw(), s.original.Id
	reads := map[string]func() (right bool, err error){
		"GetName": func() (bool, error) {
			reply, err := rpc.GetName(s.ctx, &api.GetNameRequest{Name: name})
			return reply.GetSnapshot() == id, err
		},
		"ListNames": func() (bool, error) {
			reply, err := rpc.ListNames(s.ctx, &api.ListNamesRequest{Snapshot: id})
			return len(reply.GetNames()) == 1, err
		},
		"GetSnapshot": func() (bool, error) {
			reply, err := rpc.GetSnapshot(s.ctx, &api.GetSnapshotRequest{Snapshot: id})
			return reply.GetSnapshot().GetId() == id, err
		},
		"ListSnapshots": func() (bool, error) {
			reply, err := rpc.ListSnapshots(s.ctx, &api.ListSnapshotsRequest{Namespace: s.original.Namespace})
			return slices.ContainsFunc(reply.GetSnapshots(), func(listed *api.Snapshot) bool { return listed.Id == id }), err
		},
	}
	eventually(s.world, "every read is answered", func() bool {
		for call, read := range reads {
			right, err := read()
			if api.ReasonOf(err) == api.Unavailable {
				continue
			}
			if err != nil || !right {
				t.Errorf("the first answer of %s lacks the snapshot that the recovery brings back (error: %v)", call, err)
			}
			delete(reads, call)
		}
		return len(reads) == 0
	})
}
