package worker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/score"
)

// With sandboxes, the arrivals keep their mix. A publish is a checkpoint of an open sandbox, and a pin
// opens a closed one, whenever such a sandbox is waiting. A retention rule deletes the checkpoints.
const (
	// SandboxNamespace has the sandboxes, and a rule that keeps the last KeepLast checkpoints of each.
	SandboxNamespace = "bench-sandboxes"
	KeepLast         = 3

	closeShare = 1.0 / 3 // of checkpoints: the sandbox is closed afterwards
	// mergeDepth is the depth from which a checkpoint starts a new chain, as a merge of all layers would.
	mergeDepth          = 40
	checkpointsPerChain = mergeDepth / 1.5
)

// A sandbox is used by one arrival at a time. After a failure its state is unknown, so a new one takes its place.
type sandbox struct {
	id     string
	chain  []forest.Layer // of its head
	writer client.SandboxWriter
	host   *host
	hold   *client.Hold   // that of the open
	opened []forest.Layer // the chain of that hold
	// first is the first layer that the sandbox has added to its chain, and former is that of the chain
	// before. The latter is garbage from the checkpoint with the sequence formerUntil. Either is nil unless it is watched.
	first, former *object
	formerUntil   uint64
}

// sandboxes are the IDs of a worker's sandboxes, and the queues of those that no arrival is using.
type sandboxes struct {
	ids          []string // guarded by the worker's lock
	open, closed chan *sandbox
}

func (w *worker) createSandboxes() error {
	n := w.share(w.Workload.Sandboxes)
	w.sandboxes = sandboxes{open: make(chan *sandbox, n), closed: make(chan *sandbox, n)}
	return Each(w.ctx, n, setupCalls, func(ctx context.Context, _ int) error { return w.createSandbox(ctx) })
}

// createSandbox forks a sandbox from a template.
func (w *worker) createSandbox(ctx context.Context) error {
	template := w.snapshots.templates[rand.IntN(len(w.snapshots.templates))]
	name := fmt.Sprintf("%s/%016x", SandboxNamespace, rand.Uint64())
	created, err := w.anyClient().CreateSandbox(ctx, name, client.SandboxOptions{Source: template.id})
	if err != nil {
		return fmt.Errorf("creating a sandbox: %w", err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sandboxes.ids = append(w.sandboxes.ids, created.Id)
	w.sandboxes.closed <- &sandbox{id: created.Id, chain: w.snapshots.chain(template)}
	return nil
}

// useSandbox lets an arrival use the next sandbox of a queue, and reports whether there was one.
func (w *worker) useSandbox(queue chan *sandbox, use func(*sandbox) (succeeded bool)) bool {
	select {
	case s := <-queue:
		if succeeded := use(s); !succeeded {
			go w.insist("a new sandbox", w.createSandbox)
		}
		return true
	default:
		return false
	}
}

func (w *worker) deleteSandboxes(ctx context.Context) error {
	w.mu.Lock()
	created := w.sandboxes.ids
	w.mu.Unlock()
	return Each(ctx, len(created), setupCalls, func(ctx context.Context, i int) error {
		seen, err := w.anyClient().Sandbox(ctx, created[i])
		if err == nil {
			_, err = w.anyClient().DeleteSandbox(ctx, seen, client.SandboxDeletion{})
		}
		return err
	})
}

// openSandbox is an arrival that resumes a sandbox on any host.
func (w *worker) openSandbox(ctx context.Context, intended time.Time, s *sandbox) (succeeded bool) {
	s.host = w.hosts[rand.IntN(len(w.hosts))]
	w.log.count(intended, score.Requests)
	hold, err := s.host.OpenSandbox(ctx, s.id, 0)
	if shard, ok := ids.ShardOf(s.id); ok {
		w.log.pinned(intended, shard, time.Since(intended))
	}
	w.answered(intended, score.Pin, "open of "+s.id, err)
	if err != nil {
		return false
	}
	w.log.count(time.Now(), score.References, score.Holds)
	if err := errors.Join(CheckChain(hold.Chain(), hold.Head(), s.chain), checkWriter(hold.Writer(), s.writer)); err != nil {
		w.violation("open of "+s.id, err)
		return false
	}
	s.hold = hold
	s.opened = s.chain
	s.writer = *hold.Writer()
	w.sandboxes.open <- s
	return true
}

// checkWriter compares the answer to an open with what the writer before it has left.
func checkWriter(got *client.SandboxWriter, last client.SandboxWriter) error {
	switch {
	case got == nil:
		return errors.New("the answer names no writer")
	case got.Sequence != last.Sequence:
		return fmt.Errorf("the head has the sequence %d instead of %d", got.Sequence, last.Sequence)
	case got.Generation <= last.Generation:
		return fmt.Errorf("the generation %d follows %d", got.Generation, last.Generation)
	}
	return nil
}

// saveSandbox is an arrival that adds a checkpoint to an open sandbox.
func (w *worker) saveSandbox(ctx context.Context, intended time.Time, s *sandbox) (succeeded bool) {
	merges := len(s.chain) >= mergeDepth
	parent := ""
	if !merges {
		parent = s.chain[len(s.chain)-1].ID.String()
	}
	w.log.count(intended, score.Requests)
	draft, err := s.host.Beside(s.id).AddLayersIn(ctx, SandboxNamespace, parent, FreshLayers(1+rand.IntN(2))...)
	layers := w.added(intended, parent, draft, err)
	if layers == nil {
		return false
	}
	sent := time.Now()
	saved, err := draft.PublishWith(ctx, client.PublishOptions{Namespace: SandboxNamespace, Checkpoint: s.writer.NextCheckpoint()})
	w.answered(intended, score.Publish, "checkpoint of "+s.id, err)
	host := s.host
	w.crew.do(func() { w.release(host, draft.ID(), draft.Release, new(sharedProgress)) })
	if err != nil {
		return false
	}
	w.log.count(time.Now(), score.References, score.Checkpoints)
	s.writer.Sequence++
	if saved.GetHead() != draft.Head() || saved.GetSequence() != s.writer.Sequence {
		w.violation("checkpoint of "+s.id, fmt.Errorf("the answer for the sequence %d is {%v}", s.writer.Sequence, saved))
		return false
	}
	if merges {
		s.chain = nil
		s.former = s.first
		s.formerUntil = s.writer.Sequence + KeepLast - 1
	}
	if merges || s.writer.Sequence == 1 {
		s.first = w.sample(draft.Layers()[0].Key, layers[0], 1/checkpointsPerChain)
	}
	s.chain = append(s.chain, layers...)
	// After a merge, the hold of the open would keep the former chain.
	w.crew.do(func() { w.putBack(s, sent, merges || chance(closeShare)) })
	return true
}

// putBack makes a sandbox ready for its next arrival, after a checkpoint that was sent at some time.
func (w *worker) putBack(s *sandbox, sent time.Time, closes bool) {
	switch {
	case s.former == nil:
	case s.writer.Sequence == s.formerUntil:
		w.watch([]*object{s.former}, sent)
		s.former = nil
	default:
		w.expectPresent(s.former)
	}
	if !closes {
		w.sandboxes.open <- s
		return
	}
	if chance(w.Workload.ReadShare) {
		w.read(sdkHold{s.hold}, s.opened)
	}
	closed := w.insist("close of "+s.id, func(ctx context.Context) error { return s.host.CloseSandbox(ctx, s.writer) })
	w.release(s.host, s.hold.ID(), s.hold.Release, new(sharedProgress))
	if closed {
		w.sandboxes.closed <- s
	}
}
