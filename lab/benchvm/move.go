package main

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/testbed"
)

// move measures the downtime of a VM that moves to a cold host in each round. It has written 2 GiB on its first host.
func (b *bench) move(ctx context.Context) (err error) {
	l := &longLife{bench: b}
	template, err := l.makeTemplate(ctx)
	if err != nil {
		return err
	}
	l.host, err = b.NewHost(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(l.host.Explain(err), l.host.Close()) }()
	l.vm, err = l.host.Run(ctx, volume, template)
	if err == nil {
		err = l.grow()
	}
	for round := 0; round < b.rounds && err == nil; round++ {
		err = l.moveOnce(ctx)
	}
	if err == nil {
		_, err = l.vm.Ask("check")
	}
	return err
}

func (l *longLife) moveOnce(ctx context.Context) (err error) {
	from := l.host
	to, err := l.NewHost(ctx)
	if err != nil {
		return err
	}
	l.host = to
	defer func() { err = errors.Join(err, from.Close()) }()
	if err := l.sendAhead(ctx, from, to); err != nil {
		return err
	}
	if _, err := l.vm.Ask("dirty", l.nextSeed(), 10); err != nil {
		return err
	}
	stopped := time.Now()
	if err := l.vm.Monitor.Run("stop", nil, nil); err != nil {
		return err
	}
	saved, err := from.Agent.CheckpointVolume(ctx, &api.CheckpointVolumeRequest{Name: volume, Last: true})
	if err != nil {
		return err
	}
	durable := time.Since(stopped)
	l.vm, err = to.Run(ctx, volume, saved.Snapshot.Id)
	if err != nil {
		return err
	}
	if _, err := l.vm.Ask("ping"); err != nil {
		return err
	}
	l.results.add("move, downtime s", time.Since(stopped).Seconds())
	l.results.add("move, of that until durable s", durable.Seconds())
	return nil
}

// sendAhead takes a checkpoint while the VM runs, and has the next host fetch it.
func (l *longLife) sendAhead(ctx context.Context, from, to *testbed.Host) error {
	saved, err := from.Checkpoint(ctx, volume)
	if err != nil {
		return err
	}
	if !to.Offers(ctx, "warm", "agent") {
		return nil
	}
	start := time.Now()
	_, err = to.Tidemark(ctx, "agent", "warm", saved.Snapshot.Id)
	l.results.add("move, warming s", time.Since(start).Seconds())
	return err
}
