package main

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/testbed"
)

// turns measures how long the caller waits after each turn of a guest's work. It takes checkpoints and captures in turn.
func (b *bench) turns(ctx context.Context) error {
	return b.OnNewHost(ctx, func(h *testbed.Host) error {
		open := &api.OpenVolumeRequest{Name: volume, Sandbox: fmt.Sprint("bench/turns", b.nextSeed()), Source: b.snapshot}
		if b.plain {
			open = &api.OpenVolumeRequest{Name: volume, Snapshot: b.snapshot}
		}
		if _, err := h.Agent.OpenVolume(ctx, open); err != nil {
			return err
		}
		vm, err := h.StartVM(ctx, volume)
		if err != nil {
			return err
		}
		for range b.rounds {
			for _, save := range []func(context.Context, *testbed.Host) error{b.checkpointTurn, b.captureTurn} {
				if _, err := vm.Ask("work", b.nextSeed()); err != nil {
					return err
				}
				if err := save(ctx, h); err != nil {
					return err
				}
			}
		}
		_, err = vm.Ask("check")
		return err
	})
}

func (b *bench) checkpointTurn(ctx context.Context, h *testbed.Host) error {
	start, counts := time.Now(), b.Store.Counts()
	saved, err := h.Checkpoint(ctx, volume)
	if err != nil {
		return err
	}
	b.results.add("a turn, until durable ms", time.Since(start).Seconds()*1000)
	b.results.add("a turn, pause ms", float64(saved.PauseUs)/1000)
	b.results.add("a turn, copied MiB", mebibytes(saved.DirtyMemoryBytes))
	b.results.add("a turn, uploaded MiB", mebibytes(b.Store.Counts().Since(counts).Uploaded))
	return nil
}

func (b *bench) captureTurn(ctx context.Context, h *testbed.Host) error {
	start := time.Now()
	capture, err := h.Agent.Capture(ctx, &api.CheckpointVolumeRequest{Name: volume})
	if connect.CodeOf(err) == connect.CodeUnimplemented { // An earlier release has no captures, and its guest must do the same work.
		return b.checkpointTurn(ctx, h)
	}
	if err != nil {
		return err
	}
	b.results.add("a turn, until captured ms", time.Since(start).Seconds()*1000)
	_, err = capture.Durable(ctx)
	return err
}
