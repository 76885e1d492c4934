package agent_test

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/lab/knownbug"
)

// Without resends, an open or a release that a killed server had read is lost, and its handle stays.
func TestAMemoryFileThatIsClosedDuringAKillLeavesNoHold(t *testing.T) {
	bug := knownbug.Open(t, "lost-release-keeps-hold")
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
			bug.Fatalf("the volume is closed and its files are not open, but a hold is left")
		}
	}
}
