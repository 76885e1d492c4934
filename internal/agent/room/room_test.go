package room

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/layer"
)

const mib = 1 << 20

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSmallDisk(t *testing.T, size int) *Disk {
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, fmt.Sprint("size=", size)); err != nil {
		testreport.CannotRun(t, "this test needs to mount a tmpfs: ", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	return NewDisk(dir, nil)
}

func newFile(t *testing.T, d *Disk) *os.File {
	file, err := os.CreateTemp(d.path, "")
	must(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

// write adds up to so many MiB to a share, as after the beginning of a checkpoint. It returns how many were admitted.
func write(t *testing.T, s *Share, most int64) (written int64) {
	file := newFile(t, s.disk)
	for ; written < most; written++ {
		if err := s.Admit(mib, written*mib); errors.Is(err, syscall.ENOSPC) {
			break
		}
		must(t, syscall.Fallocate(int(file.Fd()), 0, written*mib, mib))
		s.CountWritten(mib)
	}
	return written
}

func capture(t *testing.T, s *Share, bytes int64) {
	t.Helper()
	s.disk.Take(bytes)
	must(t, syscall.Fallocate(int(newFile(t, s.disk).Fd()), 0, 0, bytes))
	s.CountCaptured(bytes)
}

func TestAnyNumberOfVolumesLeaveTheReserve(t *testing.T) {
	d := newSmallDisk(t, 128*mib)
	for range 5 {
		write(t, d.NewShare(), 1000)
	}
	capture(t, d.NewShare(), 4*mib)
}

func TestGreedyVolumesLeaveRoomToCaptureTheLargestVM(t *testing.T) {
	d := newSmallDisk(t, 1024*mib)
	d.ExpectCaptures(mib)
	end := d.ExpectCaptures(200 * mib)
	for range 4 {
		write(t, d.NewShare(), 1000)
	}
	if l, _ := d.look(); l.free < 200*mib {
		t.Errorf("%d MiB are left", l.free/mib)
	}
	end()
	if written := write(t, d.NewShare(), 1000); written < 100 {
		t.Errorf("without that VM, a volume got %d MiB", written)
	}
}

func TestACaptureLowersNoShare(t *testing.T) {
	s := newSmallDisk(t, 400*mib).NewShare()
	write(t, s, 150)
	capture(t, s, 150*mib)
	if more := write(t, s, 1000); more != 50 {
		t.Errorf("the volume got %d MiB of the 50 that it had left", more)
	}
}

func TestScratchFilesGiveWayToGuests(t *testing.T) {
	d := newSmallDisk(t, 160*mib)
	scratch := d.NewScratch(newFile(t, d))
	var err error
	block := make([]byte, mib)
	for at := int64(0); err == nil; at += mib {
		_, err = scratch.WriteAt(block, at)
	}
	if !errors.Is(err, layer.ErrNotKept) || scratch.bytes.Load() < 150*mib {
		t.Fatalf("after %d bytes, got the error %v", scratch.bytes.Load(), err)
	}
	if written := write(t, d.NewShare(), 1000); written != 80 {
		t.Errorf("the volume got %d MiB of 160", written)
	}
	if _, err := scratch.ReadAt(block, 0); !errors.Is(err, layer.ErrNotKept) {
		t.Errorf("a read of what was given up got the error %v", err)
	}
}

func TestAWriteTakesItsRoomBackFromOneThatWasUnderWay(t *testing.T) {
	d := newSmallDisk(t, 8*mib)
	racing := newFile(t, d)
	d.NewScratch(racing)
	d.Take(mib)
	must(t, syscall.Fallocate(int(racing.Fd()), 0, 0, 8*mib))
	_, err := d.WriteAt(newFile(t, d), make([]byte, mib), 0)
	must(t, err)
}

func TestAHugeVMOnACrowdedDiskLeavesVolumesTheirLeastShare(t *testing.T) {
	d := newSmallDisk(t, 512*mib)
	must(t, syscall.Fallocate(int(newFile(t, d).Fd()), 0, 0, 412*mib))
	d.ExpectCaptures(1 << 40)
	if written := write(t, d.NewShare(), 1000); written != 64 {
		t.Errorf("the volume got %d MiB", written)
	}
}

func TestCapturesThatAreUnderWayTogetherLeaveTheFloor(t *testing.T) {
	d := newSmallDisk(t, 64*mib)
	must(t, syscall.Fallocate(int(newFile(t, d).Fd()), 0, 0, 58*mib))
	end, err := d.AdmitCapture(4 * mib)
	must(t, err)
	if _, err := d.AdmitCapture(4 * mib); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a second 4 MiB of the last 6 got %v", err)
	}
	if err := d.NewShare().Admit(mib, 0); !errors.Is(err, ErrFull) {
		t.Errorf("a guest's write got %v", err)
	}
	end()
	_, err = d.AdmitCapture(4 * mib) // the first write has added nothing
	must(t, err)
}
