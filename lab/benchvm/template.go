package main

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
)

// template measures cold resumes of a snapshot that was made as the guide advises for a template.
func (b *bench) template(ctx context.Context) error {
	template, err := b.gatherWorkingSet(ctx)
	if err != nil {
		return err
	}
	floor, err := b.newFloor(ctx, template)
	if err != nil {
		return err
	}
	defer floor.remove()
	for round := 0; round < b.rounds && err == nil; round++ {
		err = b.compareResumes(ctx, round, floor, resumption{name: "template, seen", snapshot: template, command: seenCommand})
		if err == nil {
			err = b.compareResumes(ctx, round, floor, resumption{name: "template, new", snapshot: template, command: newCommand})
		}
	}
	if err != nil {
		return err
	}
	return b.OnNewHost(ctx, func(h *testbed.Host) error { return b.countFill(ctx, h, template) })
}

// countFill counts all that a cold host fetches for a VM that lives on.
func (b *bench) countFill(ctx context.Context, h *testbed.Host, template string) error {
	const untilTheFillHasBegun = 6 * time.Second
	before := b.Store.Counts()
	if _, err := h.Run(ctx, volume, template); err != nil {
		return err
	}
	time.Sleep(untilTheFillHasBegun)
	b.AwaitQuiet(ctx)
	served := b.Store.Counts().Since(before)
	b.results.add("template, with the fill, GETs", float64(served.Requests))
	b.results.add("template, with the fill, fetched MiB", mebibytes(served.Downloaded))
	return nil
}

// gatherWorkingSet resumes the sandbox, runs the seen command, and returns a checkpoint that was taken as a template.
func (b *bench) gatherWorkingSet(ctx context.Context) (template string, err error) {
	err = b.OnNewHost(ctx, func(h *testbed.Host) error {
		_, _, err := timeResume(func() (*guest.VM, error) { return h.Run(ctx, volume, b.snapshot) }, seenCommand)
		if err != nil {
			return err
		}
		saved, err := h.Agent.CheckpointVolume(ctx, &api.CheckpointVolumeRequest{Name: volume, Template: h.Offers(ctx, "--template", "volume", "checkpoint")})
		template = saved.GetSnapshot().GetId()
		return err
	})
	return template, err
}
