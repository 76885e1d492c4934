package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
)

// branch forks a running VM after each turn of its work, and then rolls it back. It times the first answers, beside as many VMs on local files.
func (b *bench) branch(ctx context.Context) error {
	command, _ := json.Marshal(append([]string{guest.QEMU}, guest.Machine(guest.Options{Image: b.Image, KernelFlags: b.KernelFlags, Disk: "format=raw,file=disk"})...))
	machines := filepath.Join(b.Dir, "machines.toml")
	if err := os.WriteFile(machines, fmt.Appendf(nil, "[guest]\nvmm = 'qemu'\ncommand = %s\n", command), 0o600); err != nil {
		return err
	}
	defer func(flags []string) { b.AgentFlags = flags }(b.AgentFlags)
	b.AgentFlags = append(slices.Clip(b.AgentFlags), "--machines", machines)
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
	fork := func() (err error) {
		start := time.Now()
		forked, err = h.Agent.ForkVolume(ctx, request)
		b.results.add("fork, the call ms", time.Since(start).Seconds()*1000)
		return err
	}
	launched := func(i int) (child, error) { return startChild(h.StartVM(ctx, names[i])) }
	started := func(i int) (child, error) {
		_, err := h.Agent.StartVm(ctx, &api.StartVmRequest{Name: names[i], Machine: "guest"})
		return child{kill: func() {}, ask: func(question string) error { // The volume's close kills it.
			_, err := h.Agent.AskVm(ctx, &api.AskVmRequest{Name: names[i], Question: strings.TrimPrefix(question, "ping")})
			return err
		}}, err
	}
	ways := []struct {
		name    string
		fork    func() error
		start   func(int) (child, error)
		seconds float64
	}{
		{name: "forks that the agent starts", fork: fork, start: started},
		{name: "forks with volume qemu", fork: fork, start: launched},
		{name: "a checkpoint and opens", fork: func() error { return checkpointAndOpen(ctx, h, names) }, start: launched},
	}
	for i := range ways {
		way := &ways[(round+i)%len(ways)]
		var err error
		if way.seconds, err = b.timeForks(ctx, h, vm, names, way.fork, way.start); err != nil {
			return nil, err
		}
	}
	local, err := b.timeLocalForks(ctx, h, forked.Capture)
	if err != nil {
		return nil, err
	}
	b.results.add("local files, first answer s", local)
	for _, way := range ways {
		b.results.add(way.name+", first answer s", way.seconds)
		b.results.add(way.name+", ratio", way.seconds/local)
	}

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
func (b *bench) timeForks(ctx context.Context, h *testbed.Host, vm *guest.VM, names []string, fork func() error, start func(int) (child, error)) (float64, error) {
	if _, err := vm.Ask("work", b.nextSeed()); err != nil {
		return 0, err
	}
	began := time.Now()
	if err := fork(); err != nil {
		return 0, err
	}
	median, err := timeAnswers(began, len(names), start)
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
	return timeAnswers(time.Now(), len(starters), func(i int) (child, error) { return startChild(starters[i]()) })
}

// A child is a VM that is being timed.
type child struct {
	ask  func(function string) error
	kill func()
}

func startChild(vm *guest.VM, err error) (child, error) {
	if err != nil {
		return child{}, err
	}
	return child{kill: vm.Kill, ask: func(function string) error {
		_, err := vm.Ask(function)
		return err
	}}, nil
}

// timeAnswers starts some VMs at once, and returns the median time of their first answers. One of them then checks its memory and its disk.
func timeAnswers(since time.Time, count int, start func(i int) (child, error)) (float64, error) {
	vms, seconds := make([]child, count), make([]float64, count)
	defer func() {
		for _, vm := range vms {
			if vm.kill != nil {
				vm.kill()
			}
		}
	}()
	err := atOnce(count, count, func(i int) (err error) {
		if vms[i], err = start(i); err == nil {
			err = vms[i].ask("ping")
		}
		seconds[i] = time.Since(since).Seconds()
		return err
	})
	if err == nil {
		err = vms[0].ask("check")
	}
	slices.Sort(seconds)
	return seconds[count/2], err
}
