package life

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// A sample is an even choice from all the boxes that it was offered.
type sample struct {
	mu      sync.Mutex
	offered int
	boxes   []*box
}

const sampleSize = 400

func (s *sample) offer(b *box) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offered++
	if len(s.boxes) < sampleSize {
		s.boxes = append(s.boxes, b)
	} else if i := rand.N(s.offered); i < sampleSize {
		s.boxes[i] = b
	}
}

// auditTime is how long the cluster has to answer the audit, and the hosts to end their holds.
const auditTime = 3 * time.Minute

// audit checks the cluster's state once the loads have ended. A check that gets no answer fails the run, but is no violation.
func (r *run) audit(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, auditTime)
	defer cancel()
	err := worker.Each(ctx, len(r.idleBoxes), 256, func(ctx context.Context, _ int) error {
		r.retire(ctx, <-r.idleBoxes)
		return nil
	})
	if err != nil {
		return err
	}
	reader, err := r.admin.Register(ctx, "audit", "1")
	if err != nil {
		return err
	}
	var checks []func(context.Context) error
	for _, b := range r.kept.boxes {
		checks = append(checks, func(ctx context.Context) error { return r.checkKept(ctx, reader, b) })
	}
	for _, b := range r.deleted.boxes {
		checks = append(checks, func(ctx context.Context) error { return r.checkDeleted(ctx, b) })
	}
	checks = append(checks, r.checkNames)
	for _, h := range r.hosts {
		checks = append(checks, func(ctx context.Context) error { return r.awaitNoHolds(ctx, h) })
	}
	return worker.Each(ctx, len(checks), 64, func(ctx context.Context, i int) error {
		err := checks[i](ctx)
		if err == nil {
			return nil
		}
		if _, isViolation := judge(err); isViolation {
			r.record.violate(fmt.Errorf("the audit: %w", err))
			return nil
		}
		return err
	})
}

// checkKept reads every byte of a sandbox's head, and wants retention to have left its last checkpoints.
func (r *run) checkKept(ctx context.Context, reader *client.Host, b *box) error {
	var sequences []uint64
	for checkpoint, err := range r.admin.Checkpoints(ctx, b.Id) {
		if err != nil {
			return err
		}
		sequences = append(sequences, checkpoint.Sequence)
	}
	for back := range min(keepLast, b.Sequence) {
		if !slices.Contains(sequences, b.Sequence-back) {
			return wrongAnswer("%s has made %d checkpoints, and has only %v", b.Id, b.Sequence, sequences)
		}
	}
	hold, err := reader.PinSandbox(ctx, b.Id)
	if err != nil {
		return err
	}
	err = checkChain(b.Id, hold.Chain(), b.chain)
	for i := 0; i < len(b.chain) && err == nil; i++ {
		err = hold.Copy(ctx, io.Discard, i)
	}
	return errors.Join(err, hold.Release(ctx))
}

func (r *run) checkDeleted(ctx context.Context, b *box) error {
	found, err := r.admin.Sandbox(ctx, b.Name)
	if errors.Is(err, api.NotFound) {
		return nil
	}
	if err == nil {
		return wrongAnswer("the deleted sandbox %s is {%v}", b.Name, found)
	}
	return err
}

func (r *run) checkNames(ctx context.Context) error {
	listed := map[string]string{}
	for n, err := range r.admin.Names(ctx, tenant+"/n", "") {
		if err != nil {
			return err
		}
		listed[n.Name] = n.Snapshot
	}
	for i := range r.names {
		n := &r.names[i]
		if got := listed[nameText(i)]; !n.isBusy.Load() && got != n.snapshot {
			return wrongAnswer("%s points to %q, and should point to %q", nameText(i), got, n.snapshot)
		}
	}
	return nil
}

// awaitNoHolds shows that no request whose caller gave up has been forgotten.
func (r *run) awaitNoHolds(ctx context.Context, h host) error {
	for {
		var left *api.Hold
		for hold, err := range r.admin.Host(h.ID()).Holds(ctx) {
			if err != nil {
				return err
			}
			left = hold
			break
		}
		if left == nil {
			return nil
		}
		deadline, _ := ctx.Deadline()
		if time.Until(deadline) < auditTime/10 {
			return wrongAnswer("%s still has the hold {%v}", h.name, left)
		}
		time.Sleep(200 * time.Millisecond)
	}
}
