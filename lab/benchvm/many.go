package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
)

// atOnce calls do for each number below count, with at most limit calls under way.
func atOnce(count, limit int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	for i := range count {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

func volumeName(i int) string { return fmt.Sprint(volume, i) }

// forks compares the bytes that a cold host fetches for one fork and for many, each of which runs a command.
func (b *bench) forks(ctx context.Context) error {
	fetch := func(count int, fetched *int64) func() error {
		return func() error {
			return b.OnNewHost(ctx, func(h *testbed.Host) error {
				before := b.Store.Counts()
				said := make([]string, count)
				err := atOnce(count, count, func(i int) error {
					_, t, err := timeResume(func() (*guest.VM, error) { return h.Run(ctx, volumeName(i), b.snapshot) }, seenCommand)
					said[i] = t.said
					return err
				})
				b.AwaitQuiet(ctx)
				*fetched = b.Store.Counts().Since(before).Downloaded
				return errors.Join(err, requireSame(slices.Min(said), slices.Max(said)))
			})
		}
	}
	for round := range b.rounds {
		var one, many int64
		err := inTurn(round, fetch(1, &one), fetch(b.forkCount, &many))
		if err != nil {
			return err
		}
		b.results.add("one fork, fetched MiB", mebibytes(one))
		b.results.add(fmt.Sprint(b.forkCount, " forks, ratio"), float64(many)/float64(one))
	}
	return nil
}

// crowd resumes many sandboxes at once on one cold host. They have no layer in common.
func (b *bench) crowd(ctx context.Context) error {
	snapshots, err := b.unrelatedSandboxes(ctx)
	if err != nil {
		return err
	}
	floors := make([]*floor, len(snapshots))
	err = atOnce(len(snapshots), 4, func(i int) (err error) {
		floors[i], err = b.newFloor(ctx, snapshots[i])
		return err
	})
	if err != nil {
		return err
	}
	for round := range b.rounds {
		err := b.crowdRound(ctx, round, snapshots, floors)
		if err != nil {
			return err
		}
	}
	for _, floor := range floors {
		floor.remove()
	}
	return nil
}

// unrelatedSandboxes pushes the sandbox's files many times, each as a new chain, and gives each two generations.
func (b *bench) unrelatedSandboxes(ctx context.Context) ([]string, error) {
	// Nothing of this is timed, so it may use the other cores.
	defer func(hosts string) { b.Cores = hosts }(b.Cores)
	b.Cores = ""
	dir, err := b.Restore(ctx, b.snapshot)
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	snapshots := make([]string, b.crowdSize)
	err = atOnce(len(snapshots), max(3, runtime.NumCPU()/3), func(i int) (err error) {
		snapshots[i], err = b.Tidemark(ctx, pushArguments(dir)...)
		for generation := range 2 {
			if err != nil {
				break
			}
			err = b.OnNewHost(ctx, func(h *testbed.Host) error {
				saved, err := live(ctx, h, volume, snapshots[i], b.seed+2*i+generation)
				snapshots[i] = saved.GetSnapshot().GetId()
				return err
			})
		}
		return err
	})
	return snapshots, err
}

func (b *bench) crowdRound(ctx context.Context, round int, snapshots []string, floors []*floor) error {
	count := len(snapshots)
	var local, cold []timing
	err := inTurn(round, func() error {
		starters := make([]func() (*guest.VM, error), count)
		err := atOnce(count, 4, func(i int) (err error) {
			starters[i], err = floors[i].overlayStarter(ctx)
			return err
		})
		if err != nil {
			return err
		}
		var vms []*guest.VM
		vms, local, err = resumeAll(count, func(i int) (*guest.VM, error) { return starters[i]() })
		killAll(vms)
		return err
	}, func() error {
		return b.OnNewHost(ctx, func(h *testbed.Host) (err error) {
			var vms []*guest.VM
			vms, cold, err = resumeAll(count, func(i int) (*guest.VM, error) { return h.Run(ctx, volumeName(i), snapshots[i]) })
			if err != nil {
				return err
			}
			seconds, err := h.ServerSeconds(ctx)
			b.results.add("crowd's agent, processor s", seconds)
			if err == nil && round == b.rounds-1 {
				err = b.agentMemory(ctx, h, vms)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	for i := range count {
		err = errors.Join(err, requireSame(local[i].said, cold[i].said))
	}
	floorMedian, _ := medianAndSlowest(local)
	coldMedian, coldSlowest := medianAndSlowest(cold)
	b.addPair("crowd's first answer", floorMedian.firstAnswer, coldMedian.firstAnswer)
	b.results.add("crowd's first answer, slowest s", coldSlowest.firstAnswer)
	b.results.add("crowd's new command, floor s", floorMedian.done)
	b.results.add("crowd's new command, ratio", coldMedian.done/floorMedian.done)
	b.results.add("crowd's new command, slowest s", coldSlowest.done)
	return err
}

func resumeAll(count int, start func(i int) (*guest.VM, error)) ([]*guest.VM, []timing, error) {
	vms := make([]*guest.VM, count)
	timings := make([]timing, count)
	err := atOnce(count, count, func(i int) (err error) {
		vms[i], timings[i], err = timeResume(func() (*guest.VM, error) { return start(i) }, newCommand)
		return err
	})
	return vms, timings, err
}

func killAll(vms []*guest.VM) {
	for _, vm := range vms {
		if vm != nil {
			vm.Kill()
		}
	}
}

func medianAndSlowest(timings []timing) (median, slowest timing) {
	var answers, commands []float64
	for _, t := range timings {
		answers = append(answers, t.firstAnswer)
		commands = append(commands, t.done)
	}
	slices.Sort(answers)
	slices.Sort(commands)
	middle := len(timings) / 2
	last := len(timings) - 1
	return timing{firstAnswer: answers[middle], done: commands[middle]}, timing{firstAnswer: answers[last], done: commands[last]}
}

// agentMemory has every VM dirty 100 MiB, checkpoints them all at once, and reports the agent's peak since it started.
func (b *bench) agentMemory(ctx context.Context, h *testbed.Host, vms []*guest.VM) error {
	err := atOnce(len(vms), len(vms), func(i int) error {
		_, err := vms[i].Ask("dirty", i, 100)
		return err
	})
	if err != nil {
		return err
	}
	pid, err := h.ServerPID(ctx)
	if err != nil {
		return err
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	pauses := make([]int64, len(vms))
	done := make(chan error, 1)
	go func() {
		done <- atOnce(len(vms), len(vms), func(i int) error {
			saved, err := h.Checkpoint(ctx, volumeName(i))
			pauses[i] = saved.GetPauseUs()
			return err
		})
	}()
	var anonymous uint64
	for {
		status, err := process.NewStatus()
		if err != nil {
			return err
		}
		anonymous = max(anonymous, status.RssAnon)
		select {
		case <-time.After(10 * time.Millisecond):
		case err := <-done:
			b.results.add("crowd's checkpoints, longest pause ms", float64(slices.Max(pauses))/1000)
			b.results.add("agent's peak, anonymous MiB", mebibytes(int64(anonymous)))
			b.results.add("agent's peak, with mapped files MiB", mebibytes(int64(status.VmHWM)))
			return err
		}
	}
}
