package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
)

// branch forks a running VM after each turn of its work, and then rolls it back. It times the first answers, beside as many VMs on local files.
func (b *bench) branch(ctx context.Context) error {
	return b.OnNewHost(ctx, func(h *testbed.Host) error {
		vm, err := h.Run(ctx, volume, b.snapshot)
		for round := 0; round < b.rounds && err == nil; round++ {
			vm, err = b.branchRound(ctx, h, vm, round)
		}
		return err
	})
}

func (b *bench) branchRound(ctx context.Context, h *testbed.Host, vm *guest.VM, round int) (*guest.VM, error) {
	names := make([]string, b.crowdSize)
	request := &api.ForkVolumeRequest{Checkpoint: &api.CheckpointVolumeRequest{Name: volume}}
	for i := range names {
		names[i] = volumeName(i)
		request.Children = append(request.Children, &api.Fork{Name: names[i]})
	}
	var forked *api.ForkVolumeResponse
	var onHost, throughBucket float64
	err := inTurn(round, func() (err error) {
		onHost, err = b.timeForks(ctx, h, vm, names, func() (err error) {
			start := time.Now()
			forked, err = h.Agent.ForkVolume(ctx, request)
			b.results.add("fork, the call ms", time.Since(start).Seconds()*1000)
			return err
		})
		return err
	}, func() (err error) {
		throughBucket, err = b.timeForks(ctx, h, vm, names, func() error { return checkpointAndOpen(ctx, h, names) })
		return err
	})
	if err != nil {
		return nil, err
	}
	local, err := b.timeLocalForks(ctx, h, forked.Capture)
	if err != nil {
		return nil, err
	}
	b.addPair(fmt.Sprint(len(names), " forks' first answer"), local, onHost)
	b.results.add("the same by a checkpoint and opens, ratio", throughBucket/local)

	start := time.Now()
	_, err = h.Agent.RollBackVolume(ctx, &api.RollBackVolumeRequest{Name: volume, To: &api.RollBackVolumeRequest_Capture{Capture: forked.Capture.Token}})
	if err != nil {
		return nil, err
	}
	b.results.add("rollback, the call ms", time.Since(start).Seconds()*1000)
	if vm, err = h.StartVM(ctx, volume); err != nil {
		return nil, err
	}
	if _, err = vm.Ask("ping"); err != nil {
		return nil, err
	}
	b.results.add("rollback, until it answers ms", time.Since(start).Seconds()*1000)
	_, err = vm.Ask("check")
	return vm, err
}

func checkpointAndOpen(ctx context.Context, h *testbed.Host, names []string) error {
	saved, err := h.Checkpoint(ctx, volume)
	if err != nil {
		return err
	}
	return atOnce(len(names), len(names), func(i int) error {
		_, err := h.Agent.OpenVolume(ctx, &api.OpenVolumeRequest{Name: names[i], Snapshot: saved.Snapshot.Id})
		return err
	})
}

// timeForks has the VM work, and returns the seconds from the call of fork until the median child has answered. It closes the children.
func (b *bench) timeForks(ctx context.Context, h *testbed.Host, vm *guest.VM, names []string, fork func() error) (float64, error) {
	if _, err := vm.Ask("work", b.nextSeed()); err != nil {
		return 0, err
	}
	start := time.Now()
	if err := fork(); err != nil {
		return 0, err
	}
	median, err := timeAnswers(start, len(names), func(i int) (*guest.VM, error) { return h.StartVM(ctx, names[i]) })
	if err != nil {
		return 0, err
	}
	return median, atOnce(len(names), len(names), func(i int) error {
		_, err := h.Agent.CloseVolume(ctx, &api.CloseVolumeRequest{Name: names[i], Discard: true})
		return err
	})
}

// timeLocalForks is timeForks for a capture's files, restored. Neither saving them nor making the disks' overlays is timed.
func (b *bench) timeLocalForks(ctx context.Context, h *testbed.Host, capture *api.CaptureVolumeResponse) (float64, error) {
	snapshot, err := h.Agent.CaptureOf(volume, capture).Durable(ctx)
	if err != nil {
		return 0, err
	}
	files, err := b.newFloor(ctx, snapshot.Id)
	if err != nil {
		return 0, err
	}
	defer files.remove()
	starters := make([]func() (*guest.VM, error), b.crowdSize)
	for i := range starters {
		if starters[i], err = files.starterOver(ctx, fmt.Sprint("overlay", i)); err != nil {
			return 0, err
		}
	}
	return timeAnswers(time.Now(), len(starters), func(i int) (*guest.VM, error) { return starters[i]() })
}

// timeAnswers starts some VMs at once, and returns the median time of their first answers. One of them then checks its memory and its disk.
func timeAnswers(since time.Time, count int, start func(i int) (*guest.VM, error)) (float64, error) {
	vms, seconds := make([]*guest.VM, count), make([]float64, count)
	defer killAll(vms)
	err := atOnce(count, count, func(i int) (err error) {
		if vms[i], err = start(i); err == nil {
			_, err = vms[i].Ask("ping")
		}
		seconds[i] = time.Since(since).Seconds()
		return err
	})
	if err == nil {
		_, err = vms[0].Ask("check")
	}
	slices.Sort(seconds)
	return seconds[count/2], err
}
