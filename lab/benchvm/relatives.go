package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
)

// relatives resumes, on one cold host, forks that have each worked and been saved since. It weighs their memory.
func (b *bench) relatives(ctx context.Context) error {
	snapshots := make([]string, b.crowdSize)
	err := b.OnNewHost(ctx, func(h *testbed.Host) error {
		return atOnce(len(snapshots), 4, func(i int) error {
			saved, err := live(ctx, h, volumeName(i), b.snapshot, b.seed+1+i)
			snapshots[i] = saved.GetSnapshot().GetId()
			return err
		})
	})
	usual := b.AgentFlags
	defer func() { b.AgentFlags = usual }()
	for round := 0; round < b.rounds && err == nil; round++ {
		var said [2]string
		resume := func(name string, said *string, flags ...string) func() error {
			return func() error {
				b.AgentFlags = append(flags, usual...)
				return b.OnNewHost(ctx, func(h *testbed.Host) (err error) {
					*said, err = b.resumeRelatives(ctx, h, name, snapshots)
					return err
				})
			}
		}
		err = inTurn(round, resume("relatives apart", &said[0], "--no-shared-memory"), resume("relatives", &said[1]))
		if err == nil {
			err = requireSame(said[0], said[1])
		}
	}
	return err
}

// resumeRelatives returns what the guests said. In the end the first of them verifies all its memory and files.
func (b *bench) resumeRelatives(ctx context.Context, h *testbed.Host, name string, snapshots []string) (said string, err error) {
	vms, timings, err := resumeAll(len(snapshots), func(i int) (*guest.VM, error) { return h.Run(ctx, volumeName(i), snapshots[i]) })
	if err != nil {
		return "", err
	}
	median, _ := medianAndSlowest(timings)
	b.results.add(name+", first answer s", median.firstAnswer)
	b.results.add(name+", new command s", median.done)
	seconds, err := h.ServerSeconds(ctx)
	b.results.add(name+", agent's processor s", seconds)
	var written, clean int64
	for i, vm := range vms {
		own, inherited, weighErr := weigh(vm.PID(), filepath.Join(h.Mount, volumeName(i), "memory"))
		written, clean, err = written+own, clean+inherited, errors.Join(err, weighErr)
		said += timings[i].said
	}
	b.results.add(name+", written MiB", mebibytes(written))
	b.results.add(name+", cached MiB", mebibytes(clean))
	digest, checkErr := vms[0].Ask("check")
	return said + digest, errors.Join(err, checkErr)
}

// weigh returns how much of its memory a VM has written, and how much page cache it takes. That is all that is cached
// of its own file, and its share of what is mapped of a base. A base cannot be opened, so its unmapped pages are left out.
func weigh(pid int, memory string) (written, cached int64, err error) {
	file, err := os.Open(memory)
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	var stat unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &stat, 0); err != nil {
		return 0, 0, err
	}
	cached = int64(stat.Cache) * int64(os.Getpagesize())
	smaps, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", pid))
	var isOwn, isBase bool
	for line := range strings.Lines(string(smaps)) {
		var key string
		var kib int64
		_, _ = fmt.Sscan(line, &key, &kib) // the first line of an area has no number there
		switch {
		case !strings.HasSuffix(key, ":"):
			isOwn, isBase = strings.HasSuffix(line, memory+"\n"), strings.Contains(line, ".tidemark.base-")
		case key == "Pss:" && isBase:
			cached += kib << 10
		case key == "Anonymous:" && isBase:
			written, cached = written+kib<<10, cached-kib<<10
		case key == "Anonymous:" && isOwn:
			written += kib << 10
		}
	}
	return written, cached, err
}
