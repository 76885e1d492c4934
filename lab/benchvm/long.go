package main

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
)

const (
	longMemory = 4 << 30

	// startHoarder starts a process that has 1 GiB, and changes each of its pages whenever it is asked through a pipe.
	// The guest must have 16 MiB of data.
	startHoarder = `mkfifo /tmp/%[1]s.ask /tmp/%[1]s.done; python3 -c '
import glob, os
hoard = bytearray(b"".join(open(path, "rb").read() for path in glob.glob("/work/data/*"))) * 64
while open("/tmp/%[1]s.ask").read():
    for i in range(4):
        hoard[i::4096] = os.urandom(len(hoard) // 4096)
    open("/tmp/%[1]s.done", "w").close()' >/dev/null 2>&1 &`
	askHoarder = `echo >/tmp/%[1]s.ask; cat /tmp/%[1]s.done`
)

// A longLife is a VM that stays on one host.
type longLife struct {
	*bench
	host *testbed.Host
	vm   *guest.VM
	last string // its latest snapshot
}

// long measures the checkpoints of a VM that has written 2 GiB in its life. It ends by verifying the last on another host.
func (b *bench) long(ctx context.Context) error {
	l := &longLife{bench: b}
	template, err := l.makeTemplate(ctx)
	if err != nil {
		return err
	}
	var before string
	err = b.OnNewHost(ctx, func(h *testbed.Host) (err error) {
		l.host = h
		l.vm, err = h.Run(ctx, volume, template)
		if err == nil {
			err = l.live(ctx)
		}
		if err == nil {
			before, err = l.vm.Ask("check")
		}
		return err
	})
	if err != nil {
		return err
	}
	return b.OnNewHost(ctx, func(h *testbed.Host) error {
		vm, err := h.Run(ctx, volume, l.last)
		if err != nil {
			return err
		}
		after, err := vm.Ask("check")
		if err == nil && after != before {
			err = fmt.Errorf("the guest's digest was %s, and its last snapshot's is %s", before, after)
		}
		return err
	})
}

func (l *longLife) live(ctx context.Context) error {
	err := l.grow()
	if err == nil {
		err = l.changeAndSave(ctx, "long, first checkpoint", "ping")
	}
	for round := 0; round < l.rounds && err == nil; round++ {
		err = l.changeTwiceAndSave(ctx, "long, 10 MiB", "dirty", l.nextSeed(), 10)
	}
	for round := 0; round < l.rounds && err == nil; round++ {
		err = l.changeAndSave(ctx, "long, a turn with git and Python", "work", l.nextSeed())
	}
	for round := 0; round < (l.rounds+2)/3 && err == nil; round++ {
		err = l.changeTwiceAndSave(ctx, "long, 1 GiB", "run", fmt.Sprintf(askHoarder, "first"))
	}
	return err
}

// makeTemplate returns the snapshot of a guest that has booted, and has a project.
func (l *longLife) makeTemplate(ctx context.Context) (template string, err error) {
	image, err := l.PushImageOfSize(ctx, longMemory)
	if err != nil {
		return "", err
	}
	const heapMiB, dataMiB = 64, 16
	saved, err := l.bootAndSave(ctx, image, heapMiB, dataMiB)
	return saved.GetSnapshot().GetId(), err
}

// grow lets the guest write 2 GiB.
func (l *longLife) grow() (err error) {
	for _, command := range []string{startHoarder, askHoarder} {
		for _, hoarder := range []string{"first", "second"} {
			if err == nil {
				_, err = l.vm.Ask("run", fmt.Sprintf(command, hoarder))
			}
		}
	}
	return err
}

func (l *longLife) changeAndSave(ctx context.Context, name, request string, arguments ...any) error {
	if _, err := l.vm.Ask(request, arguments...); err != nil {
		return err
	}
	return l.save(ctx, name)
}

// changeTwiceAndSave times a request that writes the same pages each time. Only the first pays for the
// faults that the last checkpoint causes.
func (l *longLife) changeTwiceAndSave(ctx context.Context, name, request string, arguments ...any) error {
	for _, figure := range []string{", the guest's change ms", ", the same again ms"} {
		start := time.Now()
		if _, err := l.vm.Ask(request, arguments...); err != nil {
			return err
		}
		l.results.add(name+figure, time.Since(start).Seconds()*1000)
	}
	return l.save(ctx, name)
}

func (l *longLife) save(ctx context.Context, name string) error {
	before, err := l.host.ServerSeconds(ctx)
	if err != nil {
		return err
	}
	start, counts := time.Now(), l.Store.Counts()
	saved, err := l.host.Checkpoint(ctx, volume)
	if err != nil {
		return err
	}
	l.results.add(name+", until durable s", time.Since(start).Seconds())
	l.results.add(name+", pause ms", float64(saved.PauseUs)/1000)
	l.results.add(name+", copied MiB", mebibytes(saved.DirtyMemoryBytes))
	l.results.add(name+", uploaded MiB", mebibytes(l.Store.Counts().Since(counts).Uploaded))
	l.last = saved.Snapshot.Id
	after, err := l.host.ServerSeconds(ctx)
	l.results.add(name+", the agent's CPU s", after-before)
	return err
}
