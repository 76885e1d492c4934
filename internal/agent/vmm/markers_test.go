package vmm

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/tracktest"
)

// Copying a marker would make the server wait for its own mount.
func TestAPageThatIsEvictedDuringARoundIsNotCopied(t *testing.T) {
	b := newBareVM(t, 16)
	b.features = OnlyProtect
	b.wantCopied(0)
	b.read(0, 16)
	b.write(3, 1)
	s, err := b.tracker.survey()
	must(t, err)
	_, err = b.tracker.protect(s.suspects)
	must(t, err)
	b.discard(4, 8) // for pages of the file that is an eviction, which the kernel cannot decline
	found, err := b.tracker.findChanges(s)
	must(t, err)
	if found.private.bytes() != pageSize || !found.private.has(3) {
		t.Errorf("the VM has written page 3, and the round would copy %v", found.private.extents())
	}
}

// A Firecracker keeps its protection, and so gets markers, long after its last Tracker.
func TestACaptureByDiffCopiesNoMarker(t *testing.T) {
	b := newBareVM(t, 16)
	b.features = OnlyProtect
	b.read(0, 16)
	b.write(3, 1)
	b.wantCopied(1)
	b.forget()
	b.discard(4, 8)
	visited := newPageSet(b.files.MemorySize)
	must(t, visitWritten(os.Getpid(), b.files, nil, func(data []byte, offset int64) error {
		visited.add(offset, int64(len(data)))
		return nil
	}))
	if visited.bytes() != pageSize || !visited.has(3) {
		t.Errorf("the VM has written page 3, and the capture has copied %v", visited.extents())
	}
}

func TestAnAgentThatCannotRecogniseMarkersFindsThatOut(t *testing.T) {
	tracktest.Need(t)
	own, err := ownUserfaultfd(OnlyProtect)
	must(t, err)
	defer own.Close()
	must(t, checkMarkersShow(own))

	// Each thread has its own capabilities.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var all [2]unix.CapUserData
	must(t, unix.Capget(&header, &all[0]))
	fewer := all
	fewer[0].Effective &^= 1 << unix.CAP_SYS_ADMIN
	must(t, unix.Capset(&header, &fewer[0]))
	err = checkMarkersShow(own)
	must(t, unix.Capset(&header, &all[0]))
	if err == nil {
		t.Error("markers were recognised without CAP_SYS_ADMIN")
	}
}
