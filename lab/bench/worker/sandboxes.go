package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/score"
)

// With sandboxes, the arrivals keep their mix. A publish is a checkpoint of an open sandbox, and a pin opens a
// closed one, or forks one in place of a deleted one, whenever such a sandbox is waiting. A rule deletes old checkpoints.
const (
	// SandboxNamespace has the sandboxes, and a rule that keeps the last KeepLast checkpoints of each.
	SandboxNamespace = "bench-sandboxes"
	KeepLast         = 3

	closeShare = 1.0 / 3 // of checkpoints: the sandbox is closed afterwards
	// mergeDepth is the depth from which a checkpoint starts a new chain, as a merge of all layers would.
	mergeDepth = 40
	// mergeShare is about the share of checkpoints that do so.
	mergeShare = 1.5 / mergeDepth
)

// A sandbox is used by one arrival at a time. After a failure its state is unknown, so a new one takes its place.
type sandbox struct {
	id     string         // empty until it is forked
	chain  []forest.Layer // of its head
	writer client.SandboxWriter
	host   *host
	hold   *client.Hold   // that of the open
	opened []forest.Layer // the chain of that hold
	saved  *client.Draft  // the hold of the last checkpoint since the open, or nil
	// first is the first layer that the sandbox has added to its chain, and former is that of the chain
	// before. The latter is garbage from the checkpoint with the sequence formerUntil. Either is nil unless it is watched.
	first, former *object
	formerUntil   uint64
}

// sandboxes are the IDs of a worker's sandboxes, and the queues of those that no arrival is using.
type sandboxes struct {
	ids          map[string]bool // guarded by the worker's lock
	open, closed chan *sandbox
}

func (w *worker) createSandboxes() error {
	n := w.share(w.Workload.Sandboxes)
	w.sandboxes = sandboxes{ids: map[string]bool{}, open: make(chan *sandbox, n), closed: make(chan *sandbox, n)}
	return Each(w.ctx, n, setupCalls, func(ctx context.Context, _ int) error {
		s := &sandbox{}
		if err := w.fork(ctx, s); err != nil {
			return fmt.Errorf("creating a sandbox: %w", err)
		}
		w.sandboxes.closed <- s
		return nil
	})
}

// fork creates a sandbox from a popular template.
func (w *worker) fork(ctx context.Context, s *sandbox) error {
	return w.forkWith(s, func(name, template string) (string, error) {
		created, err := w.manager().CreateSandbox(ctx, name, client.SandboxOptions{Source: template})
		return created.GetId(), err
	})
}

// forkAndOpen does both in one call.
func (w *worker) forkAndOpen(ctx context.Context, s *sandbox, host *client.Host) (hold *client.Hold, _ error) {
	err := w.forkWith(s, func(name, template string) (_ string, err error) {
		hold, err = w.scheduler.openNew(ctx, host, name, template)
		if err != nil {
			return "", err
		}
		return hold.Writer().ID, nil
	})
	return hold, err
}

func (w *worker) forkWith(s *sandbox, create func(name, template string) (id string, _ error)) (err error) {
	template := w.snapshots.template()
	s.id, err = create(fmt.Sprintf("%s/%016x", SandboxNamespace, rand.Uint64()), template.id)
	if err != nil {
		return err
	}
	s.chain = w.snapshots.chain(template)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sandboxes.ids[s.id] = true
	return nil
}

// useSandbox lets an arrival use the next sandbox of a queue, and reports whether there was one.
func (w *worker) useSandbox(queue chan *sandbox, use func(*sandbox) (succeeded bool)) bool {
	select {
	case s := <-queue:
		if succeeded := use(s); !succeeded {
			w.sandboxes.closed <- &sandbox{}
		}
		return true
	default:
		return false
	}
}

func (w *worker) deleteSandboxes(ctx context.Context) error {
	w.mu.Lock()
	left := slices.Collect(maps.Keys(w.sandboxes.ids))
	w.mu.Unlock()
	return Each(ctx, len(left), setupCalls, func(ctx context.Context, i int) error { return w.deleteSandbox(ctx, left[i]) })
}

// deleteSandbox reads a sandbox, and deletes it with no time in the trash.
func (w *worker) deleteSandbox(ctx context.Context, id string) error {
	w.mu.Lock()
	delete(w.sandboxes.ids, id)
	w.mu.Unlock()
	seen, err := w.manager().Sandbox(ctx, id)
	if err == nil {
		_, err = w.manager().DeleteSandbox(ctx, seen, client.SandboxDeletion{})
	}
	return err
}

// startSandbox is an arrival that resumes a sandbox on any host, after forking it if need be.
func (w *worker) startSandbox(ctx context.Context, intended time.Time, s *sandbox) (succeeded bool) {
	if s.id != "" {
		return w.openSandbox(ctx, intended, intended, s)
	}
	if !w.Workload.ForksApart {
		succeeded = w.openSandbox(ctx, intended, intended, s)
		if succeeded {
			w.log.count(time.Now(), score.Forks)
		}
		w.log.time(intended, score.Start, tookSince(intended, succeeded))
		return succeeded
	}
	w.log.count(intended, score.Requests)
	err := w.fork(ctx, s)
	w.answered(intended, score.Fork, "a fork", err)
	if err != nil {
		w.log.time(intended, score.Pin, Timeout)
	} else {
		w.log.count(time.Now(), score.Forks)
		succeeded = w.openSandbox(ctx, intended, time.Now(), s)
	}
	w.log.time(intended, score.Start, tookSince(intended, succeeded))
	return succeeded
}

// openSandbox makes an open that became due at some time during an arrival. It also forks a sandbox that has no ID.
func (w *worker) openSandbox(ctx context.Context, intended, due time.Time, s *sandbox) (succeeded bool) {
	s.host = w.hosts[rand.IntN(len(w.hosts))]
	w.log.count(intended, score.Requests)
	var hold *client.Hold
	var err error
	var early *client.EarlyHold
	var held time.Duration
	host := s.host.HoldingEarly(func(e *client.EarlyHold) { early, held = e, time.Since(due) })
	if s.id == "" {
		hold, err = w.forkAndOpen(ctx, s, host)
	} else {
		hold, err = w.scheduler.open(ctx, host, s.id)
	}
	placed := tookSince(due, err == nil)
	// An early hold counts only if it has kept the very chain that the open has returned, which is checked below.
	if err != nil || early == nil || !sameChain(early, hold) {
		held = placed
	}
	w.log.time(intended, score.Pin, held)
	w.log.time(intended, score.OpenHold, held)
	w.log.time(intended, score.Open, placed)
	if shard, ok := ids.ShardOf(s.id); ok {
		w.log.pinned(intended, shard, held)
	}
	if err != nil {
		w.failed(intended, "open of "+s.id, err)
		return false
	}
	w.log.count(time.Now(), score.References, score.Holds, score.Opens)
	if err := errors.Join(sdkHold{hold}.Check(s.chain), checkWriter(hold.Writer(), s.writer)); err != nil {
		w.violation("open of "+s.id, err)
		return false
	}
	s.hold = hold
	s.opened = s.chain
	s.writer = *hold.Writer()
	w.sandboxes.open <- s
	return true
}

func sameChain(early *client.EarlyHold, final *client.Hold) bool {
	sameLayers := slices.EqualFunc(early.Chain(), final.Chain(), func(a, b *api.Layer) bool { return a == b || proto.Equal(a, b) })
	return sameLayers && bytes.Equal(early.EncryptionKey(), final.EncryptionKey())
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
	if closed := w.closeSandbox(s); !closed {
		s = &sandbox{}
	} else if chance(w.Workload.EndShare) {
		w.endLife(s)
		s = &sandbox{}
	}
	w.sandboxes.closed <- s
}

func (w *worker) closeSandbox(s *sandbox) (closed bool) {
	if chance(w.Workload.ReadShare) {
		w.read(sdkHold{s.hold}, s.opened)
	}
	closed = w.insist("close of "+s.id, func(ctx context.Context) error { return s.host.CloseSandbox(ctx, s.writer) })
	released := make(chan struct{})
	w.crew.do(func() {
		defer close(released)
		w.release(s.host, s.saved.ID(), s.saved.Release, new(sharedProgress))
	})
	w.release(s.host, s.hold.ID(), s.hold.Release, new(sharedProgress))
	<-released
	s.saved = nil
	return closed
}

// endLife deletes a closed sandbox, whose own layers must then go.
func (w *worker) endLife(s *sandbox) {
	garbage := slices.DeleteFunc([]*object{s.first, s.former}, func(o *object) bool { return o == nil })
	for _, o := range garbage {
		w.expectPresent(o)
	}
	dropped := time.Now()
	if w.insist("delete of "+s.id, func(ctx context.Context) error { return w.deleteSandbox(ctx, s.id) }) {
		w.watch(garbage, dropped)
	}
}
