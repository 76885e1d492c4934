package main

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/resume"
	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
	"github.com/tidemark/tidemark/layer"
)

const (
	// An ageing sandbox moves to a new host after checkpointsPerHost checkpoints.
	checkpointsPerHost = 100
	// Before each checkpoint it changes 1 MiB of its heap, except that it does its varied work once in workEvery.
	workEvery = 25
)

// age gives a fork of the sandbox thousands of checkpoints and keeps only the
// newest. Then it compares cold resumes of that one and of the snapshot that it began with.
func (b *bench) age(ctx context.Context) error {
	last := b.snapshot
	before := b.Store.Counts()
	for range b.checkpoints / checkpointsPerHost {
		err := b.OnNewHost(ctx, func(h *testbed.Host) (err error) {
			last, err = b.visit(ctx, h, last)
			return err
		})
		if err == nil {
			err = b.measureChain(ctx, last)
		}
		if err != nil {
			return err
		}
	}
	b.results.add("aged, uploaded MiB for a checkpoint", mebibytes(b.Store.Counts().Since(before).Uploaded)/float64(b.checkpoints))
	for round := range b.rounds {
		var young, old timing
		resume := func(snapshot string, t *timing) func() error {
			return func() error {
				return b.OnNewHost(ctx, func(h *testbed.Host) (err error) {
					*t, err = b.resumeOnce(func() (*guest.VM, error) { return h.Run(ctx, volume, snapshot) }, newCommand, round == 0)
					return err
				})
			}
		}
		err := inTurn(round, resume(b.snapshot, &young), resume(last, &old))
		if err != nil {
			return err
		}
		b.results.add("aged, first answer s", old.firstAnswer)
		b.results.add("aged, first answer over the first's", old.firstAnswer/young.firstAnswer)
		b.results.add("aged, new command over the first's", old.done/young.done)
	}
	return nil
}

// visit resumes a snapshot, takes checkpointsPerHost checkpoints, and returns the only one that it leaves.
func (b *bench) visit(ctx context.Context, h *testbed.Host, last string) (string, error) {
	vm, _, err := timeResume(func() (*guest.VM, error) { return h.Run(ctx, volume, last) }, seenCommand)
	if err != nil {
		return "", err
	}
	sdk, err := b.NewClient()
	if err != nil {
		return "", err
	}
	defer sdk.Close(ctx)
	for i := 1; i <= checkpointsPerHost; i++ {
		if i%workEvery == 0 {
			_, err = vm.Ask("work", b.nextSeed())
		} else {
			_, err = vm.Ask("dirty", b.nextSeed(), 1)
		}
		if err != nil {
			return "", err
		}
		if i == checkpointsPerHost {
			err = vm.Monitor.Run("stop", nil, nil)
			if err != nil {
				return "", err
			}
		}
		saved, err := h.Agent.CheckpointVolume(ctx, &api.CheckpointVolumeRequest{Name: volume, Last: i == checkpointsPerHost})
		if err == nil && last != b.snapshot {
			err = sdk.DeleteSnapshot(ctx, last)
		}
		if err != nil {
			return "", err
		}
		last = saved.Snapshot.Id
	}
	return last, nil
}

// measureChain records what an aged snapshot stores beside the layers of the snapshot that it began with.
func (b *bench) measureChain(ctx context.Context, snapshot string) error {
	sdk, err := b.NewClient()
	if err != nil {
		return err
	}
	defer sdk.Close(ctx)
	_, shared, err := sdk.Snapshot(ctx, b.snapshot)
	if err != nil {
		return err
	}
	host, err := sdk.Register(ctx, "benchmark", "boot")
	if err != nil {
		return err
	}
	hold, err := host.Pin(ctx, snapshot)
	if err != nil {
		return err
	}
	defer hold.Release(ctx)
	chain, err := layer.Open(ctx, hold)
	if err != nil {
		return err
	}
	var own layer.Usage
	for i, usage := range chain.Usage() {
		if i >= len(shared) || shared[i].Id != hold.Chain()[i].Id {
			own.Stored += usage.Stored
			own.Visible += usage.Visible
		}
	}
	b.results.add("aged, depth", float64(chain.Depth()))
	b.results.add("aged, own layers MiB", mebibytes(own.Stored))
	b.results.add("aged, own layers stored over readable", float64(own.Stored)/float64(own.Visible))
	b.results.add("aged, working set KiB", float64(chain.Image(resume.ListFile).Size)/1024)
	return nil
}
