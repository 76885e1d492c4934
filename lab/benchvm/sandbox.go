package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/slowstore"
	"github.com/tidemark/tidemark/lab/testbed"
)

// The commands that are timed. What they print depends only on the snapshot, so it is compared with the floor's.
const (
	// The sandbox runs this one in every generation.
	seenCommand = `git status --short; git log --stat -3 | cksum; python3 -c 'import json, re, argparse; print(len(json.dumps(open("copy_os.py").read().split())))'`
	// No VM that runs one of these is ever checkpointed, so no working set knows them.
	newCommand  = `python3 -c 'import decimal, email.message, xml.dom.minidom, unittest; print(decimal.Decimal(2).sqrt())'; grep -rc yield /usr/lib/python3*/asyncio | cksum; git blame copy_ast.py | cksum`
	diskCommand = `tar cf - /usr/share /usr/lib/git-core 2>/dev/null | wc -c; dd if=/dev/vda iflag=direct bs=1M skip=64 count=64 status=none | wc -c; cat /work/data/1?? > /tmp/copy; sync; wc -c < /tmp/copy`
)

// volume is the name of the volume on a host that has only one.
const volume = "vm"

var vmFiles = []string{"memory", "state", "disk"}

// makeSandbox boots the guest, and lets it live through some generations.
func (b *bench) makeSandbox(ctx context.Context) error {
	image, err := b.PushImage(ctx)
	if err != nil {
		return err
	}
	const heapMiB, dataMiB = 256, 128
	saved, err := b.bootAndSave(ctx, image, heapMiB, dataMiB)
	if err != nil {
		return err
	}
	b.results.add("first checkpoint, dirty MiB", mebibytes(saved.DirtyMemoryBytes))
	b.results.add("first checkpoint, pause ms", float64(saved.PauseUs)/1000)
	b.snapshot = saved.Snapshot.Id
	for range b.generations {
		if err == nil {
			err = b.advance(ctx)
		}
	}
	return err
}

// bootAndSave returns the first checkpoint of a guest, which has been given a project, a heap and data.
func (b *bench) bootAndSave(ctx context.Context, image string, heapMiB, dataMiB int) (saved *api.CheckpointVolumeResponse, err error) {
	err = b.OnNewHost(ctx, func(h *testbed.Host) error {
		vm, err := h.Run(ctx, volume, image)
		if err == nil {
			err = vm.AwaitBoot()
		}
		if err == nil {
			_, err = vm.Ask("prepare", b.nextSeed(), heapMiB, dataMiB)
		}
		if err == nil {
			saved, err = h.Checkpoint(ctx, volume)
		}
		return err
	})
	return saved, err
}

func (b *bench) nextSeed() int {
	b.seed++
	return b.seed
}

// advance gives the sandbox one more generation, on a new host.
func (b *bench) advance(ctx context.Context) error {
	return b.OnNewHost(ctx, func(h *testbed.Host) error {
		saved, err := live(ctx, h, volume, b.snapshot, b.nextSeed())
		b.snapshot = saved.GetSnapshot().GetId()
		return err
	})
}

// live resumes a snapshot, lets the VM work, and returns its next checkpoint.
func live(ctx context.Context, h *testbed.Host, volume, snapshot string, seed int) (*api.CheckpointVolumeResponse, error) {
	vm, _, err := timeResume(func() (*guest.VM, error) { return h.Run(ctx, volume, snapshot) }, seenCommand)
	if err != nil {
		return nil, err
	}
	defer vm.Kill()
	_, err = vm.Ask("work", seed)
	if err != nil {
		return nil, err
	}
	return h.Checkpoint(ctx, volume)
}

// A timing is that of one resume, in seconds since it was asked for.
type timing struct {
	firstAnswer, done float64
	said              string           // all that the guest answered
	served            slowstore.Counts // by the store until the command was done, if the VM was alone
}

// timeResume starts a VM, waits for its first answer, and has it run a command.
func timeResume(start func() (*guest.VM, error), command string) (*guest.VM, timing, error) {
	began := time.Now()
	vm, err := start()
	if err != nil {
		return nil, timing{}, err
	}
	var t timing
	var output string
	t.said, err = vm.Ask("ping")
	t.firstAnswer = time.Since(began).Seconds()
	if err == nil {
		output, err = vm.Ask("run", command)
	}
	t.done = time.Since(began).Seconds()
	t.said += "\n" + output
	if err != nil {
		vm.Kill()
		return nil, timing{}, err
	}
	return vm, t, nil
}

func requireSame(floor, ours string) error {
	if floor != ours {
		return fmt.Errorf("on local files the guest said\n%s\nand here it said\n%s", floor, ours)
	}
	return nil
}

// inTurn runs both, and changes from round to round which goes first.
func inTurn(round int, first, second func() error) error {
	order := []func() error{first, second}
	err := order[round%2]()
	if err != nil {
		return err
	}
	return order[1-round%2]()
}

// A floor is a snapshot's files, restored, and in the page cache.
type floor struct {
	bed *testbed.Testbed
	dir string
}

func (b *bench) newFloor(ctx context.Context, snapshot string) (*floor, error) {
	dir, err := b.Restore(ctx, snapshot)
	if err != nil {
		return nil, err
	}
	f := &floor{b.Testbed, dir}
	return f, f.warm()
}

// warm also writes the files out, so that the kernel does not do that during a measurement.
func (f *floor) warm() error {
	for _, name := range vmFiles {
		file, err := os.Open(filepath.Join(f.dir, name))
		if err != nil {
			return err
		}
		if name != "disk" { // that one is mostly holes, and the rest was just written
			_, err = io.Copy(io.Discard, file)
		}
		err = errors.Join(err, file.Sync(), file.Close())
		if err != nil {
			return err
		}
	}
	return nil
}

// starter returns a function that resumes the VM once, on a copy of the disk.
func (f *floor) starter(ctx context.Context) (func() (*guest.VM, error), error) {
	disk := filepath.Join(f.dir, "copy")
	_, err := testbed.Output(f.bed.Command(ctx, "sh", "-c", `cp --remove-destination --sparse=always "$0" "$1" && sync "$1"`, filepath.Join(f.dir, "disk"), disk))
	return f.starterOn(ctx, "format=raw,file="+disk), err
}

// overlayStarter is like starter, but needs no room for a copy. The guest's writes go to an overlay.
func (f *floor) overlayStarter(ctx context.Context) (func() (*guest.VM, error), error) {
	return f.starterOver(ctx, "overlay")
}

// starterOver is overlayStarter with a name for the overlay.
func (f *floor) starterOver(ctx context.Context, name string) (func() (*guest.VM, error), error) {
	overlay := filepath.Join(f.dir, name)
	_, err := testbed.Output(f.bed.Command(ctx, "qemu-img", "create", "-q", "-f", "qcow2", "-F", "raw", "-b", "disk", overlay))
	return f.starterOn(ctx, "format=qcow2,file="+overlay), err
}

// starterOn ignores the guest's flushes, which a volume does not pass on to the host's disk either.
func (f *floor) starterOn(ctx context.Context, disk string) func() (*guest.VM, error) {
	return func() (*guest.VM, error) {
		return f.bed.ResumeFiles(ctx, f.dir, func(o *guest.Options) { o.Disk = disk + ",cache.no-flush=on" })
	}
}

func (f *floor) remove() { _ = os.RemoveAll(f.dir) }
