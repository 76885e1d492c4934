package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
)

// pause measures for how long a checkpoint stops the VM, with the agent and with stop and push.
func (b *bench) pause(ctx context.Context) (err error) {
	floor, err := b.newFloor(ctx, b.snapshot)
	if err != nil {
		return err
	}
	defer floor.remove()
	// Another program may have another format, so push gets its own cluster.
	options := b.Options
	if b.pushBinary != "" {
		options.Binary = b.pushBinary
	}
	pushBed, err := testbed.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pushBed.Close()) }()
	p := &pusher{bed: pushBed, dir: floor.dir}
	err = p.start(ctx)
	if err != nil {
		return err
	}
	defer p.vm.Kill()

	for round := range b.rounds {
		for _, mib := range []int{10, 100} {
			name := fmt.Sprintf("%d MiB", mib)
			seed := b.nextSeed()
			var agent, push time.Duration
			err := inTurn(round, func() (err error) {
				agent, err = b.pauseByAgent(ctx, name, seed, mib)
				return err
			}, func() (err error) {
				push, err = p.dirtyAndPush(ctx, seed, mib)
				return err
			})
			if err != nil {
				return err
			}
			b.results.add(name+", pause ms", agent.Seconds()*1000)
			b.results.add(name+", stop and push ms", push.Seconds()*1000)
			b.results.add(name+", push over pause", push.Seconds()/agent.Seconds())
		}
	}
	return nil
}

func (b *bench) pauseByAgent(ctx context.Context, name string, seed, mib int) (pause time.Duration, err error) {
	err = b.OnNewHost(ctx, func(h *testbed.Host) error {
		vm, err := h.Run(ctx, volume, b.snapshot)
		if err != nil {
			return err
		}
		_, err = vm.Ask("dirty", seed, mib)
		if err != nil {
			return err
		}
		start := time.Now()
		saved, err := h.Checkpoint(ctx, volume)
		if err != nil {
			return err
		}
		b.results.add(name+", until durable s", time.Since(start).Seconds())
		b.results.add(name+", really dirty MiB", mebibytes(saved.DirtyMemoryBytes))
		pause = time.Duration(saved.PauseUs) * time.Microsecond
		return nil
	})
	return pause, err
}

// A pusher checkpoints a VM without an agent. Its memory is a shared mapping of a plain file.
type pusher struct {
	bed    *testbed.Testbed
	dir    string
	vm     *guest.VM
	parent string
}

func (p *pusher) start(ctx context.Context) (err error) {
	p.vm, err = p.bed.ResumeFiles(ctx, p.dir, func(o *guest.Options) {
		for i := range o.Command {
			o.Command[i] = strings.Replace(o.Command[i], "share=off", "share=on", 1)
		}
	})
	if err != nil {
		return err
	}
	ignoreShared := []qmp.Arguments{{"capability": "x-ignore-shared", "state": true}}
	err = p.vm.Monitor.Run("migrate-set-capabilities", qmp.Arguments{"capabilities": ignoreShared}, nil)
	if err == nil {
		_, err = p.stopAndPush(ctx)
	}
	return err
}

func (p *pusher) dirtyAndPush(ctx context.Context, seed, mib int) (time.Duration, error) {
	_, err := p.vm.Ask("dirty", seed, mib)
	if err != nil {
		return 0, err
	}
	return p.stopAndPush(ctx)
}

func (p *pusher) stopAndPush(ctx context.Context) (time.Duration, error) {
	start := time.Now()
	monitor := p.vm.Monitor
	err := monitor.Run("stop", nil, nil)
	if err == nil {
		err = monitor.Run("migrate", qmp.Arguments{"uri": "exec:cat > " + filepath.Join(p.dir, "state")}, nil)
	}
	for status := ""; err == nil && status != "postmigrate" && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		status, err = monitor.Status()
	}
	if err != nil {
		return 0, err
	}
	args := pushArguments(p.dir)
	if p.parent != "" {
		args = append(args, "--parent", p.parent)
	}
	p.parent, err = p.bed.Tidemark(ctx, args...)
	if err != nil {
		return 0, err
	}
	err = monitor.Run("cont", nil, nil)
	return time.Since(start), err
}

func pushArguments(dir string) []string {
	args := []string{"push"}
	for _, name := range vmFiles {
		args = append(args, "--whole", name+"="+filepath.Join(dir, name))
	}
	return args
}

// requests counts what small checkpoints ask of the store. There are more of
// them than a chain can have layers, so some share their time with a merge.
func (b *bench) requests(ctx context.Context) error {
	return b.OnNewHost(ctx, func(h *testbed.Host) error {
		vm, _, err := timeResume(func() (*guest.VM, error) { return h.Run(ctx, volume, b.snapshot) }, seenCommand)
		if err != nil {
			return err
		}
		b.AwaitQuiet(ctx)
		const checkpoints = 70
		before := b.Store.Counts()
		for range checkpoints {
			_, err := vm.Ask("dirty", b.nextSeed(), 1)
			if err != nil {
				return err
			}
			start := b.Store.Counts()
			_, err = h.Checkpoint(ctx, volume)
			if err != nil {
				return err
			}
			used := b.Store.Counts().Since(start)
			b.results.add("requests of host and nodes", float64(used.Requests+used.NodeRequests))
		}
		b.AwaitQuiet(ctx)
		all := b.Store.Counts().Since(before)
		b.results.add("mean requests, with merges", float64(all.Requests+all.NodeRequests)/checkpoints)
		_, err = vm.Ask("check")
		return err
	})
}
