package agent_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/loopdisk"
)

// A second volume would let the checkpoint's token make a second snapshot, without the work.
func TestACloseOnAFullDiskStillSpendsTheOpensToken(t *testing.T) {
	w := newWorld(t, 1)
	loopdisk.Need(t)
	const size = 32 * mib
	h := w.newHost("--cache", t.TempDir())
	w.check(os.MkdirAll(h.State, 0o700))
	loopdisk.Mount(t, loopdisk.Create(t, "32M"), h.State)
	t.Cleanup(func() {
		h.KillAll()
		w.check(syscall.Unmount(h.State, syscall.MNT_DETACH))
	})
	h.start()
	open := &api.OpenVolumeRequest{Name: "vm", Snapshot: w.push(files{"disk": noise(page)}), Token: "once"}
	_, err := h.OpenVolume(w.ctx, open)
	w.check(err)
	h.volume("checkpoint", "vm", "--token", "once")
	w.check(filepath.WalkDir(h.State, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type()&^fs.ModeDir != 0 {
			return nil
		}
		if file, err := os.Open(path); err == nil { // What is open keeps its blocks, so the close frees none.
			t.Cleanup(func() { _ = file.Close() })
		}
		return nil
	}))
	w.wantError("filling the disk", os.WriteFile(filepath.Join(h.State, "filler"), make([]byte, size), 0o600), syscall.ENOSPC)
	for err == nil {
		_, err = os.MkdirTemp(h.State, "filler") // These take the last blocks.
	}
	h.volume("close", "vm")
	fillers, _ := filepath.Glob(filepath.Join(h.State, "filler*"))
	for _, filler := range fillers {
		w.check(os.Remove(filler))
	}
	_, err = h.OpenVolume(w.ctx, open)
	w.wantError("the repeat of a closed volume's open", err, api.TokenExpired)
}

// The second call has the same bytes as the first checkpoint of a caller that numbers each volume's turns from 1.
func TestACheckpointsTokenMakesOneSnapshotThoughItsNameIsOpenedAgain(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.createWithWork("vm")
	req := &api.CheckpointVolumeRequest{Name: "vm", Token: "turn-1"}
	first, err := h.CheckpointVolume(w.ctx, req)
	w.check(err)
	h.volume("close", "vm")
	h.createWithWork("vm")
	_, err = h.CheckpointVolume(w.ctx, req)
	w.wantError("the repeat", err, api.TokenMismatch)
	_, err = h.AgentServiceClient.CheckpointVolume(w.ctx, req)
	w.wantError("a repeat on the bare API", err, api.TokenMismatch)

	second := h.volume("checkpoint", "vm", "--token", "turn-1", "--id", fmt.Sprint(h.listed("vm").Id))
	if repeat := h.volume("checkpoint", "vm", "--token", "turn-1"); second == first.Snapshot.Id || repeat != second {
		t.Errorf("the first volume has made %s, the second %s, and its repeat %s", first.Snapshot.Id, second, repeat)
	}
}

func TestACapturesTokenReachesNoLaterVolume(t *testing.T) {
	h := newWorld(t, 1).startHost()
	h.createWithWork("vm")
	h.volume("wait", "vm", h.volume("capture", "vm", "--token", "turn-1"))
	h.volume("close", "vm")
	h.createWithWork("vm")
	h.wantRefusal(2, "earlier volume", "capture", "vm", "--token", "turn-1")
	h.volume("capture", "vm", "--token", "turn-1", "--id", fmt.Sprint(h.listed("vm").Id))
}
