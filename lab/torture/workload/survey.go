package workload

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/lab/torture/history"
)

// After the loss of a majority's disks, a workload's calls no longer fit one
// history. It is stopped, and a successor takes over. This file has what is still
// done with the old one's snapshots and holds. Those calls are not recorded one by one.

// Successor returns a workload for the same cluster, with hosts and namespaces of its own.
func (w *Workload) Successor(ctx context.Context) (*Workload, error) {
	next := &Workload{
		client: w.client, seed: w.seed + 1, buckets: w.buckets, repository: w.repository, decoys: w.decoys,
		prefix: w.prefix + "later-", stopping: make(chan struct{}), layers: map[string]*Layer{},
	}
	return next, next.anchor(ctx, w.Shards())
}

// Survey records which of the workload's snapshots, holds and holders are listed, and what the bucket has.
func (w *Workload) Survey(ctx context.Context) error {
	e := history.Event{Op: history.Survey, Start: w.record.Now(), Result: history.OK}
	e.Things = gather(w.holders, func(holder string) Answer {
		return w.unrecorded(ctx, history.Event{Op: history.ListHolds, Holder: holder})
	})
	e.Things = append(e.Things, w.listedSnapshots(ctx)...)
	e.Things = append(e.Things, w.unrecorded(ctx, history.Event{Op: history.ListHolders}).Things...)
	var err error
	retry(ctx, func() bool {
		e.Keys, err = w.listBuckets(ctx)
		return err == nil
	})
	if ctx.Err() != nil {
		return fmt.Errorf("survey what is left from before the loss (%v): %w", err, ctx.Err())
	}
	w.record.Add(e)
	return nil
}

// Discard deletes the workload's snapshots and fences its holders.
func (w *Workload) Discard(ctx context.Context) error {
	w.record.Add(history.Event{Op: history.Discard, Start: w.record.Now(), Result: history.OK})
	each(w.holders, func(holder string) { w.unrecorded(ctx, history.Event{Op: history.FenceHost, Holder: holder}) })
	each(w.listedSnapshots(ctx), func(t history.Thing) { w.unrecorded(ctx, history.Event{Op: history.DeleteSnapshot, Snapshot: t.ID}) })
	return ctx.Err()
}

func (w *Workload) listedSnapshots(ctx context.Context) []history.Thing {
	return gather(w.Namespaces(), func(name string) Answer {
		return w.unrecorded(ctx, history.Event{Op: history.ListSnapshots, Name: name})
	})
}

// unrecorded repeats a request until it is answered.
func (w *Workload) unrecorded(ctx context.Context, request history.Event) (a Answer) {
	retry(ctx, func() bool {
		a = w.attempt(ctx, request)
		return a.Answered()
	})
	return a
}
