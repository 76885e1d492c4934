package agent_test

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Without resends, an open or a release that a killed server had read is lost, and its handle stays.
func TestAMemoryFileThatIsClosedDuringAKillLeavesNoHold(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	h.volume("open", "vm", w.push(files{"memory": make([]byte, 1<<16)}))
	var stop atomic.Bool
	var users sync.WaitGroup
	for range 4 {
		users.Go(func() {
			for !stop.Load() {
				if f, err := os.Open(h.Path("vm", "memory")); err == nil { // it fails if its server dies
					f.Close()
				}
			}
		})
	}
	defer stop.Store(true)
	for range 3 {
		time.Sleep(200 * time.Millisecond)
		h.KillServer()
	}
	stop.Store(true)
	users.Wait()

	h.volume("close", "vm")
	holder := h.Status().Holder
	for deadline := time.Now().Add(15 * time.Second); w.holds(holder) > 0; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the volume is closed and its files are not open, but a hold is left")
		}
	}
}

func TestTheSearchForLostHandlesSparesAMappedMemoryFile(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	holder := h.Status().Holder
	content := noise(mib)
	h.open("lost", w.push(files{"memory": noise(mib)}))
	lost := w.mapMemory(h.Path("lost", "memory"))
	handles, err := filepath.Glob(filepath.Join(h.State, "open", "*", "*"))
	w.check(err)
	lost.unmap()
	w.eventually("the handle is released", func() bool {
		_, err := os.Stat(handles[0])
		return err != nil
	})
	w.check(os.WriteFile(handles[0], nil, 0o600)) // This is what a lost release leaves.
	h.open("mapped", w.push(files{"memory": content}))
	mapped := w.mapMemory(h.Path("mapped", "memory"))
	w.check(mapped.file.Close())
	h.KillServer()

	h.close("mapped")
	h.close("lost")
	w.eventually("the lost handle's hold is released", func() bool { return w.holds(holder) <= 1 })
	mapped.want("the memory", content)
	if holds := w.holds(holder); holds != 1 {
		t.Errorf("a mapped memory file has %d holds", holds)
	}
}
