package workload

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/torture/history"
)

// Reach makes sure that each shard has an anchor, which is a published root layer that Probe can
// pin. A root is made on its holder's home shard, so Reach registers new holders until every shard
// has one. It reports false if ctx ends first.
func (w *Workload) Reach(ctx context.Context, shards int) bool {
	s := w.Session(ctx, nil)
	anchors := make([]*Layer, shards)
	copy(anchors, w.anchored())
	for slices.Contains(anchors, nil) && ctx.Err() == nil {
		s.host = s.Register(w.operatorName(), fmt.Sprint("boot", w.streams.Add(1)))
		if s.host == nil {
			return false
		}
		if snapshot, ok := s.Build(nil, 1); ok {
			if shard, _ := ids.ShardOf(snapshot.Head.ID); int(shard) < shards {
				anchors[shard] = snapshot.Head
			}
		}
		s.pause(50 * time.Millisecond)
	}
	if ctx.Err() != nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.anchors = anchors
	return true
}

func (w *Workload) anchored() []*Layer {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.anchors
}

// Shards returns how many shards the workload has reached.
func (w *Workload) Shards() int { return len(w.anchored()) }

// Probe returns once every shard has committed a write that was sent after
// the call, and reports whether that was before ctx ended.
func (w *Workload) Probe(ctx context.Context) bool {
	var probes sync.WaitGroup
	for _, anchor := range w.anchored() {
		probes.Go(func() {
			s := w.Session(ctx, w.operator)
			retry(ctx, func() bool { // a token may expire while its shard is down
				hold := s.Call(s.Request(history.Pin, anchor)).Live()
				return hold != "" && s.Call(history.Event{Op: history.Release, Hold: hold}).OK()
			})
		})
	}
	probes.Wait()
	return ctx.Err() == nil
}

// LeaveDraft uploads a layer that only its hold keeps, and does not release that hold.
func (w *Workload) LeaveDraft(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // or Stop would wait for the session's late repeats, which no node may be left to answer
	s := w.Session(ctx, w.operator)
	retry(ctx, func() bool {
		d, ok := s.add(nil, 1)
		return ok && s.fill(d, 1)
	})
}

// Grants reports whether any shard confirms a new pin before ctx ends. The audit releases such pins.
func (w *Workload) Grants(ctx context.Context) bool {
	var probes sync.WaitGroup
	var granted atomic.Bool
	for _, anchor := range w.anchored() {
		probes.Go(func() {
			s := w.Session(ctx, w.operator)
			if s.Call(s.Request(history.Pin, anchor)).Live() != "" {
				granted.Store(true)
			}
		})
	}
	probes.Wait()
	return granted.Load()
}

// Audit records the state of a healed cluster, after Stop. It does so twice: with the snapshots and
// holds that are left, and again after it has ended them all. Each time it first gives the
// collector up to timeout to finish.
func (w *Workload) Audit(ctx context.Context, timeout time.Duration) error {
	s := w.Session(ctx, w.operator)
	snapshots, holds := s.listReferences(timeout)
	each(snapshots, func(t history.Thing) {
		s := w.Session(ctx, w.operator)
		if h, ok := s.pinSnapshot(Snapshot{ID: t.ID}); ok {
			s.Read(ctx, h.Head, h.Answer)
			s.Call(history.Event{Op: history.Release, Hold: h.Live()})
		} else {
			w.record.Add(history.Event{Op: history.Inspection, Start: w.record.Now(), Result: history.Failed,
				Problems: []string{"the audit could not pin " + t.ID}})
		}
	})
	each(holds, func(t history.Thing) {
		if head := w.layer(t.Layer); head != nil {
			w.Read(ctx, head, Answer{})
		}
	})
	if err := w.recordBucket(ctx, timeout, slices.Concat(snapshots, holds)); err != nil {
		return err
	}
	w.inspect(ctx, timeout, false)

	each(snapshots, func(t history.Thing) { w.Session(ctx, nil).Delete(Snapshot{ID: t.ID}) })
	each(w.holders, func(h string) { w.Session(ctx, nil).Call(history.Event{Op: history.FenceHost, Holder: h}) })
	s.listReferences(timeout)
	if err := w.recordBucket(ctx, timeout, nil); err != nil {
		return err
	}
	w.inspect(ctx, timeout, true)
	return ctx.Err()
}

// each works on many items at once, since every call that goes to a lost machine takes seconds.
func each[T any](items []T, do func(T)) {
	var group errgroup.Group
	group.SetLimit(32)
	for _, item := range items {
		group.Go(func() error {
			do(item)
			return nil
		})
	}
	_ = group.Wait() // nothing returns an error
}

// gather makes a listing for each item, and joins them.
func gather[T any](items []T, list func(T) Answer) (all []history.Thing) {
	var mu sync.Mutex
	each(items, func(item T) {
		things := list(item).Things
		mu.Lock()
		defer mu.Unlock()
		all = append(all, things...)
	})
	return all
}

// listReferences lists every snapshot and hold, once the fences have done their work.
func (s *Session) listReferences(timeout time.Duration) (snapshots, holds []history.Thing) {
	hosts := []string{s.operatorName()}
	for i := range hostCount {
		hosts = append(hosts, s.hostName(i))
	}
	snapshots = gather(s.Namespaces(), func(name string) Answer { return s.Call(history.Event{Op: history.ListSnapshots, Name: name}) })
	holders := gather(hosts, func(name string) Answer { return s.Call(history.Event{Op: history.ListHolders, Name: name}) })
	waiting, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	holds = gather(holders, func(holder history.Thing) Answer {
		list := history.Event{Op: history.ListHolds, Holder: holder.ID}
		retry(waiting, func() bool { return !holder.Gone || len(s.Call(list).Things) == 0 })
		list.Settled = true
		return s.Call(list)
	})
	return snapshots, holds
}

// recordBucket lists the bucket until it has nothing but the chains of these
// references, or timeout runs out, and records the last listing.
func (w *Workload) recordBucket(ctx context.Context, timeout time.Duration, references []history.Thing) (err error) {
	reachable := map[string]bool{}
	for _, t := range references {
		for _, l := range w.layer(t.Layer).Chain() {
			reachable[l.ID] = true
		}
	}
	garbage := func(key string) bool {
		return strings.HasPrefix(key, "layers/"+w.repository+"/") && !reachable[history.LayerOf(key)] && !slices.Contains(w.decoys, key)
	}
	e := history.Event{Op: history.Bucket}
	deadline := time.Now().Add(timeout)
	retry(ctx, func() bool {
		e.Start = w.record.Now()
		e.Keys, err = w.listBuckets(ctx)
		return err == nil && !slices.ContainsFunc(e.Keys, garbage) || time.Now().After(deadline)
	})
	if err != nil {
		return fmt.Errorf("list the bucket: %w", err)
	}
	w.record.Add(e)
	return nil
}

// inspect records what each shard reports about itself. Its counts get up to timeout to reach zero,
// but any problem that Check reports is recorded at once.
func (w *Workload) inspect(ctx context.Context, timeout time.Duration, empty bool) {
	waiting, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for shard := range uint32(w.Shards()) {
		e := history.Event{Op: history.Inspection, Start: w.record.Now(), Result: history.OK}
		complain := func(format string, args ...any) {
			e.Result = history.Failed
			e.Problems = append(e.Problems, fmt.Sprintf("shard %d: ", shard)+fmt.Sprintf(format, args...))
		}
		var status *api.GetCollectorResponse
		var err error
		idle := func() bool {
			return err == nil && status.Proposed == 0 && status.Condemned == 0 &&
				(!empty || status.Layers == 0 && status.Bytes == 0 && status.Snapshots == 0 && status.Holds == 0 && status.Links == 0)
		}
		retry(ctx, func() bool {
			ctx, cancel := context.WithTimeout(ctx, attemptTimeout) // the node may be lost for good
			defer cancel()
			status, err = w.Admin().GetCollector(ctx, &api.GetCollectorRequest{Shard: shard})
			return idle() || waiting.Err() != nil
		})
		if !idle() || status.GetPaused() != "" {
			complain("the collector has not finished: %v (error: %v)", status, err)
		}
		var report *api.CheckResponse
		retry(ctx, func() bool {
			ctx, cancel := context.WithTimeout(ctx, timeout/3)
			defer cancel()
			report, err = w.Admin().Check(ctx, &api.CheckRequest{Shard: shard})
			return err == nil || waiting.Err() != nil
		})
		if err != nil || report.GetProblemCount() > 0 || empty && report.GetObjects() > 0 {
			complain("Check says: %v (error: %v)", report, err)
		}
		e.Detail = fmt.Sprint(status, " ", report)
		w.record.Add(e)
	}
}

// Vouch tries once to tell each shard whose doubt waits for an operator that no host has lost a hold.
func (w *Workload) Vouch(ctx context.Context) {
	for shard := range uint32(w.Shards()) {
		limited, cancel := context.WithTimeout(ctx, attemptTimeout)
		status, _ := w.Admin().GetCollector(limited, &api.GetCollectorRequest{Shard: shard})
		if status.GetUncleanStop() {
			seen, _ := w.Admin().GetCollector(limited, &api.GetCollectorRequest{Shard: shard})
			_, _ = w.Admin().ResumeCollector(limited, &api.ResumeCollectorRequest{Shard: shard, UncleanStop: true, PauseVersion: seen.GetPauseVersion()})
		}
		cancel()
	}
}
