package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
)

// resume measures cold resumes. Each round has a new snapshot, and each resume a new host.
func (b *bench) resume(ctx context.Context) error {
	for round := range b.rounds {
		err := b.resumeRound(ctx, round)
		if err == nil {
			err = b.advance(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *bench) resumeRound(ctx context.Context, round int) error {
	floor, err := b.newFloor(ctx, b.snapshot)
	if err != nil {
		return err
	}
	defer floor.remove()
	for i, c := range []struct{ name, command string }{{"seen", seenCommand}, {"new", newCommand}, {"disk", diskCommand}} {
		// Once in each round, both guests then verify all their memory and files.
		r := resumption{name: c.name, snapshot: b.snapshot, command: c.command, verify: i == round%3}
		if err := b.compareResumes(ctx, round, floor, r); err != nil {
			return err
		}
	}
	return nil
}

// A resumption says what to resume, and what the guest then does.
type resumption struct {
	name, snapshot, command string
	verify                  bool
}

// compareResumes resumes a snapshot on its floor and on a cold host.
func (b *bench) compareResumes(ctx context.Context, round int, floor *floor, r resumption) error {
	var local, cold timing
	err := inTurn(round, func() error {
		start, err := floor.starter(ctx)
		if err == nil {
			local, err = b.resumeOnce(start, r.command, r.verify)
		}
		return err
	}, func() error {
		return b.OnNewHost(ctx, func(h *testbed.Host) (err error) {
			cold, err = b.resumeOnce(func() (*guest.VM, error) { return h.Run(ctx, volume, r.snapshot) }, r.command, r.verify)
			return err
		})
	})
	if err != nil {
		return err
	}
	b.addPair(r.name+", first answer", local.firstAnswer, cold.firstAnswer)
	b.addPair(r.name+" command", local.done, cold.done)
	b.results.add(r.name+", GETs", float64(cold.served.Requests))
	b.results.add(r.name+", fetched MiB", mebibytes(cold.served.Downloaded))
	return requireSame(local.said, cold.said)
}

func (b *bench) addPair(name string, floor, cold float64) {
	b.results.add(name+", floor s", floor)
	b.results.add(name+", cold s", cold)
	b.results.add(name+", above the floor s", cold-floor)
}

func (b *bench) resumeOnce(start func() (*guest.VM, error), command string, verify bool) (timing, error) {
	before := b.Store.Counts()
	vm, t, err := timeResume(start, command)
	if err != nil {
		return t, err
	}
	defer vm.Kill()
	t.served = b.Store.Counts().Since(before)
	if !verify {
		return t, nil
	}
	digest, err := vm.Ask("check")
	t.said += "\n" + digest
	return t, err
}

func timeCommand(vm *guest.VM, command string) (seconds float64, output string, err error) {
	start := time.Now()
	output, err = vm.Ask("run", command)
	return time.Since(start).Seconds(), output, err
}

// evict measures a command after the kernel has dropped every clean page of the VM's memory.
func (b *bench) evict(ctx context.Context) error {
	for range b.rounds {
		err := b.OnNewHost(ctx, func(h *testbed.Host) error {
			vm, _, err := timeResume(func() (*guest.VM, error) { return h.Run(ctx, volume, b.snapshot) }, seenCommand)
			if err != nil {
				return err
			}
			b.AwaitQuiet(ctx)
			usual, want, err := timeCommand(vm, seenCommand)
			if err != nil {
				return err
			}
			err = evictCleanPages(vm.PID(), filepath.Join(h.Mount, volume, "memory"))
			if err != nil {
				return err
			}
			evicted, got, err := timeCommand(vm, seenCommand)
			if err != nil {
				return err
			}
			b.results.add("usual command s", usual)
			b.results.add("after eviction s", evicted)
			b.results.add("after eviction, ratio", evicted/usual)
			return requireSame(want, got)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// evictCleanPages fails unless nearly all of the file has left the page cache.
func evictCleanPages(pid int, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var cached unix.Cachestat_t
	for range 10 {
		err = pageOut(pid, path)
		if err != nil {
			return err
		}
		err = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		if err != nil {
			return err
		}
		err = unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &cached, 0)
		if err != nil {
			return os.NewSyscallError("cachestat", err)
		}
		// The idle guest brings some pages back at once.
		if cached.Cache < 1024 {
			return nil
		}
	}
	return fmt.Errorf("%d pages of %s could not be evicted", cached.Cache, path)
}

// pageOut takes a file's pages out of a process's page tables, without which the kernel keeps them.
func pageOut(pid int, path string) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	areas, err := process.ProcMaps()
	if err != nil {
		return err
	}
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err
	}
	defer unix.Close(pidfd)
	for _, area := range areas {
		if !strings.HasSuffix(area.Pathname, "/"+filepath.Base(path)) {
			continue
		}
		vector := unix.RemoteIovec{Base: area.StartAddr, Len: int(area.EndAddr - area.StartAddr)}
		_, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(pidfd), uintptr(unsafe.Pointer(&vector)), 1, unix.MADV_PAGEOUT, 0, 0)
		if errno != 0 {
			return os.NewSyscallError("process_madvise", errno)
		}
	}
	return nil
}

// diskThroughput measures the guest's direct reads and writes of blocks that the host has.
func (b *bench) diskThroughput(ctx context.Context) error {
	floor, err := b.newFloor(ctx, b.snapshot)
	if err != nil {
		return err
	}
	defer floor.remove()
	start, err := floor.starter(ctx)
	if err != nil {
		return err
	}
	local, err := start()
	if err != nil {
		return err
	}
	defer local.Kill()
	return b.OnNewHost(ctx, func(h *testbed.Host) error {
		ours, err := h.Run(ctx, volume, b.snapshot)
		if err != nil {
			return err
		}
		for _, operation := range []string{"read", "write"} {
			for _, blockKiB := range []int{1024, 4} {
				err := b.compareDisks(ctx, local, ours, operation, blockKiB)
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (b *bench) compareDisks(ctx context.Context, local, ours *guest.VM, operation string, blockKiB int) error {
	measure := func(vm *guest.VM, round int, speed *float64) func() error {
		return func() error {
			answer, err := vm.Ask("throughput", operation, blockKiB, round)
			if err == nil {
				_, err = fmt.Sscan(answer, speed)
			}
			return err
		}
	}
	// This brings every block into the host's cache.
	_, err := ours.Ask("throughput", "read", 1024, 0)
	if err != nil {
		return err
	}
	b.AwaitQuiet(ctx)
	name := fmt.Sprintf("disk %s %d KiB", operation, blockKiB)
	for round := range b.rounds {
		var floor, volume float64
		err := inTurn(round, measure(local, round, &floor), measure(ours, round, &volume))
		if err != nil {
			return err
		}
		b.results.add(name+", floor MiB/s", floor)
		b.results.add(name+", percent", 100*volume/floor)
	}
	return nil
}
