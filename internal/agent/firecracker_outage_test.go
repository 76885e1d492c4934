package agent_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/lab/knownbug"
)

// A Firecracker that has given up a pause, because a processor waits for a page, fails all later ones. The fake gives up at once.
func TestAFirecrackerCanBeSavedAfterACheckpointDuringAnOutage(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(16 * mib), "disk": noise(page)}
	h := w.startHost("--fill-rate", "0")
	h.open("vm", w.push(content))
	f := w.startFirecracker(filepath.Dir(h.State), content["memory"])
	h.attach("vm", f)
	w.refusing.Store(true)
	guest, disk := h.beginReads("vm")
	w.eventually("the guest waits for the store", func() bool { return w.refused.Load() > 0 })
	f.change(func() {
		f.beforePause = func() {
			if w.refusing.Load() && !guest.isDone() {
				f.patchError = errors.New("failed to message the vCPUs")
			}
		}
	})
	during := h.beginCommand("checkpoint", "vm", "--firecracker", f.socket)
	during.endsWithin(10 * moment)
	w.refusing.Store(false)
	guest.want(content["memory"])
	disk.want(content["disk"])
	_ = during.await() // it may be refused, or wait for the store
	if err := h.beginCommand("checkpoint", "vm", "--firecracker", f.socket).await(); err != nil {
		t.Errorf("the store is back, and a checkpoint got %v", err)
	}
}

// The fake gives up at once, so it stands for a Firecracker whose main thread the agent could not hold.
func TestAFirecrackerCanBeSavedAfterAFaultThatMetItsPause(t *testing.T) {
	bug := knownbug.Open(t, "fault-during-a-firecracker-pause")
	w := newWorld(t, 1)
	content := files{"memory": noise(16 * mib)}
	h := w.startHost("--fill-rate", "0")
	h.open("vm", w.push(content))
	f := w.startFirecracker(filepath.Dir(h.State), content["memory"])
	h.attach("vm", f)
	w.refusing.Store(true)
	f.change(func() {
		f.beforePause = func() { // the guest touches an uncached page just now
			if w.refusing.Load() {
				f.patchError = errors.New("failed to message the vCPUs")
			}
		}
	})
	during := h.beginCommand("checkpoint", "vm", "--firecracker", f.socket)
	during.endsWithin(timeout / 2)
	w.refusing.Store(false)
	_ = during.await() // it may be refused, or wait for the store
	if err := h.beginCommand("checkpoint", "vm", "--firecracker", f.socket).await(); err != nil {
		bug.Errorf("the store is back, and a checkpoint got %v", err)
	}
}
