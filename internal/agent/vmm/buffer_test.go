package vmm

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/room"
	"github.com/tidemark/tidemark/internal/base/testreport"
)

// smallDisk returns the directory of a new file system of so many bytes.
func smallDisk(t *testing.T, size int) string {
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, fmt.Sprint("size=", size)); err != nil {
		testreport.CannotRun(t, "this test needs to mount a tmpfs: ", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}

func TestABufferLeavesTheRoomForRecords(t *testing.T) {
	const diskSize, floor = 16 << 20, 256 << 10
	dir := smallDisk(t, diskSize+floor/2)
	disk := room.NewDisk(dir, nil)
	fitting, err := newBuffer(disk, dir, diskSize, diskSize-1<<20, NewAllowance(0))
	must(t, err)
	defer fitting.close()
	last, err := newBuffer(disk, dir, diskSize, 1<<20, NewAllowance(0))
	if err == nil {
		last.close()
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a buffer that leaves half of the floor got %v", err)
	}
}

func TestAQEMUWhoseBufferIsRefusedIsSavedWithoutOne(t *testing.T) {
	// The volume's own disk has room, so the capture asks for a buffer.
	full := smallDisk(t, pageSize)
	h := newHost(t)
	s := startStandIn(t, h, h.snapshotOf(t, noise(16)))
	s.options.WorkDir = full
	s.page(7)[0]++
	s.checkpoint(t)
	if s.isStopped() {
		t.Error("the VM was left stopped")
	}
}
