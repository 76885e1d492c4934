package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/layer"
)

func TestCheckpointsWithAWrongDirectoryDoNotFillIt(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	f := h.runStandIn(true)
	wrong := t.TempDir()
	for range 3 {
		h.wantRefusal(1, "is not volume vm", "checkpoint", "vm", "--firecracker", f.where.Socket, "--firecracker-dir", wrong)
		h.KillServer() // the next one tries to track the VM again
	}
	left, err := filepath.Glob(filepath.Join(wrong, layer.HiddenPrefix+"*"))
	w.check(err)
	if len(left) > 0 {
		t.Errorf("the checkpoints have left %v", left)
	}
	w.wantMemoryOfItsState(h.volume("checkpoint", "vm", "--firecracker", f.where.Socket))
}

func TestABootedFirecrackerIsSavedAlthoughItsVolumeMayChangeNoMoreFiles(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	f := h.runStandIn(true)
	f.order(order{Write: [2]int{3, 4}})
	var err error
	for i := 0; err == nil; i++ {
		err = os.WriteFile(h.Path("vm", fmt.Sprint("file", i)), []byte{1}, 0o600)
	}
	w.wantError("making ever more files", err, unix.ENOSPC)
	w.wantMemoryOfItsState(h.volume("checkpoint", "vm", "--firecracker", f.where.Socket))
}
