package firecracker

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnUncollectedRequestShowsWhereTheKernelPrintsNoCounts(t *testing.T) {
	fd, layout, err := newRing()
	if err != nil {
		t.Skip("this needs io_uring:", err)
	}
	defer unix.Close(fd)
	queues, err := unix.Mmap(fd, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(queues) }()
	want := func(when string, want error) {
		t.Helper()
		linux510 := map[string]string{"SqThread": "-1", "UserFiles": "1", "UserBufs": "0"}
		if err := checkRing(os.Getpid(), fd, linux510); !errors.Is(err, want) {
			t.Errorf("%s, a kernel without counts gives %v, and not %v", when, err, want)
		}
		if err := checkDrained(os.Getpid()); !errors.Is(err, want) {
			t.Errorf("%s, this kernel gives %v, and not %v", when, err, want)
		}
	}
	want("before any request", nil)
	queues[layout.submitted]++ // an entry of zeros asks for nothing
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(fd), 1, 0, 0, 0, 0); errno != 0 {
		t.Fatal(errno)
	}
	want("with a request that was not collected", errUndrained)
	queues[layout.collected]++
	want("once it is collected", nil)
}

func TestARingWhoseCountsCannotBeReadIsNotTakenForDrained(t *testing.T) {
	const noDescriptor = 1 << 30
	if err := checkRing(os.Getpid(), noDescriptor, map[string]string{"UserFiles": "1"}); !errors.Is(err, errUncounted) {
		t.Errorf("a ring that could not be read gives %v", err)
	}
}
