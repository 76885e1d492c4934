package vmm

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/room"
	"github.com/tidemark/tidemark/internal/base/testreport"
)

func TestABufferLeavesTheRoomForRecords(t *testing.T) {
	const diskSize, floor = 16 << 20, 256 << 10
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, fmt.Sprint("size=", diskSize+floor/2)); err != nil {
		testreport.CannotRun(t, "this test needs to mount a tmpfs: ", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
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
