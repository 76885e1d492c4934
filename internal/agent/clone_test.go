package agent_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

func (h host) copyFiles(original host) {
	h.w.check(exec.Command("cp", "-a", original.State, h.State).Run())
}

// cloneDisk stands in for a copy of a whole disk, on which the directory has its original's identity.
func (h host) cloneDisk(original host) {
	h.copyFiles(original)
	theirs, err := dirs.Identity(original.State)
	h.w.check(err)
	ours, err := dirs.Identity(h.State)
	h.w.check(err)
	path := filepath.Join(h.State, "life.json")
	lives, err := os.ReadFile(path)
	h.w.check(err)
	h.w.check(os.WriteFile(path, bytes.ReplaceAll(lives, []byte(theirs), []byte(ours)), 0o600))
}

// cloneDiskPerfectly makes a copy that the heartbeats' numbers do not give away either.
func (h host) cloneDiskPerfectly(original host) {
	h.cloneDisk(original)
	h.w.check(os.WriteFile(filepath.Join(h.State, "beat"), binary.BigEndian.AppendUint64(nil, 1<<40), 0o600))
}

func TestACloneWithTheSameIdentifiersFencesNoSilentOriginal(t *testing.T) {
	const card = "02:00:00:00:00:01"
	for name, wholeDisk := range map[string]bool{"Files": false, "Disk": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			original := w.newHost("--host", "twin")
			original.boot(card)
			holder := original.Status().Holder
			original.open("vm", w.push(files{"disk": noise(page)}))
			clone := w.newHost("--host", "twin")
			if wholeDisk {
				clone.cloneDisk(original)
				copied := w.beatOf("twin")
				w.eventually("the original has run on", func() bool { return w.beatOf("twin") > copied+2 })
				original.KillAll() // its VMs could run on, from their page cache
			} else {
				original.KillAll()
				clone.copyFiles(original)
			}

			clone.boot(card)
			clone.awaitProblem("agent_earlier_life_unfenced")
			if w.isFenced(holder) || w.holds(holder) != 1 {
				t.Fatal("the clone has ended the original's holds")
			}
		})
	}
}

func (w *world) beatOf(host string) uint64 {
	listing, err := w.sdk.Raw().ListHolders(w.ctx, &api.ListHoldersRequest{Host: host})
	w.check(err)
	return listing.Holders[0].Beat
}
