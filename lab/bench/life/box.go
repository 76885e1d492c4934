package life

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// deepest is the depth at which a sandbox begins a new chain, as it would after a merge.
const deepest = 40

// A box is a sandbox, and what it must have. One goroutine uses it at a time. After a call has failed, its state is unknown.
type box struct {
	*api.Sandbox
	chain []*api.Layer

	// These are set while it is open.
	host   host
	writer client.SandboxWriter
	hold   *client.Hold
	draft  *client.Draft // of its last checkpoint
}

// timed makes a call within the case's patience, and records its outcome.
func (r *run) timed(ctx context.Context, what string, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	began := time.Now()
	err := call(ctx)
	r.record.note(what, began, err)
	return err
}

// timeHold records how long an open that begins now takes to get its early hold, for which agents ask too.
func (r *run) timeHold() func(*client.EarlyHold) {
	began := time.Now()
	return func(*client.EarlyHold) { r.record.note("open.early-hold", began, nil) }
}

func checkChain(id string, got, want []*api.Layer) error {
	isSame := func(a, b *api.Layer) bool {
		return a.Id == b.Id && a.Spec.Size == b.Spec.Size && a.Spec.Sha256 == b.Spec.Sha256
	}
	if !slices.EqualFunc(got, want, isSame) {
		return wrongAnswer("%s has the chain %v, and should have %v", id, got, want)
	}
	return nil
}

func (r *run) fork(ctx context.Context, from source) (*box, error) {
	b := &box{chain: from.chain}
	name := fmt.Sprint(tenant, "/b", r.forks.Add(1))
	return b, r.timed(ctx, "fork", func(ctx context.Context) (err error) {
		b.Sandbox, err = pick(r.schedulers).CreateSandbox(ctx, name, client.SandboxOptions{Source: from.id})
		if err == nil && (b.Name != name || b.Sequence != 0) {
			return wrongAnswer("the new sandbox %s is {%v}", name, b.Sandbox)
		}
		return err
	})
}

func (r *run) open(ctx context.Context, b *box) error {
	b.host = pick(r.hosts)
	return r.timed(ctx, "open", func(ctx context.Context) error {
		h, err := r.granted(b.host, client.Grant{Sandbox: b.Id, Namespace: tenant})
		if err != nil {
			return err
		}
		b.hold, err = h.HoldingEarly(r.timeHold()).OpenSandbox(ctx, b.Id, 0)
		if err != nil {
			return err
		}
		b.writer = *b.hold.Writer()
		if b.writer.Sequence != b.Sequence || b.writer.Generation <= b.Generation {
			return wrongAnswer("{%v} was opened as %+v", b.Sandbox, b.writer)
		}
		b.Generation = b.writer.Generation
		return checkChain(b.Id, b.hold.Chain(), b.chain)
	})
}

// openNew is fork and open in one call, which the host makes.
func (r *run) openNew(ctx context.Context, from source) (*box, error) {
	b := &box{chain: from.chain, host: pick(r.hosts)}
	name := fmt.Sprint(tenant, "/b", r.forks.Add(1))
	return b, r.timed(ctx, "open-new", func(ctx context.Context) error {
		h, err := r.granted(b.host, client.Grant{NewSandbox: name, Source: from.id, Namespace: tenant})
		if err != nil {
			return err
		}
		b.hold, err = h.HoldingEarly(r.timeHold()).OpenNewSandbox(ctx, name, client.SandboxOptions{Source: from.id})
		if err != nil {
			return err
		}
		b.writer = *b.hold.Writer()
		if b.writer.Name != name || b.writer.Sequence != 0 {
			return wrongAnswer("the new sandbox %s was opened as %+v", name, b.writer)
		}
		b.Sandbox = &api.Sandbox{Id: b.writer.ID, Name: name, Generation: b.writer.Generation}
		return checkChain(b.Id, b.hold.Chain(), b.chain)
	})
}

func (r *run) checkpoint(ctx context.Context, b *box) error {
	return r.timed(ctx, "checkpoint", func(ctx context.Context) error {
		cited, parent, below := b.hold.ID(), b.hold.Head(), b.chain
		if b.draft != nil {
			cited, parent = b.draft.ID(), b.draft.Head()
		}
		if len(below) >= deepest {
			parent, below = "", nil
		}
		layers := worker.FreshLayers(1)
		began := time.Now()
		draft, err := b.host.Citing(cited).Beside(b.Id).AddLayersIn(ctx, tenant, parent, layers...)
		if err != nil {
			return err
		}
		r.record.note("checkpoint.add", began, nil)
		if err := r.publishCheckpoint(ctx, b, draft); err != nil {
			r.release(draft.Release)
			return err
		}
		if b.draft != nil {
			r.release(b.draft.Release)
		}
		b.draft = draft
		b.chain = slices.Concat(below, expected(draft, layers))
		return nil
	})
}

func (r *run) publishCheckpoint(ctx context.Context, b *box, draft *client.Draft) error {
	began := time.Now()
	if err := draft.Upload(ctx); err != nil {
		return err
	}
	r.record.note("checkpoint.upload", began, nil)
	began = time.Now()
	saved, err := draft.PublishWith(ctx, client.PublishOptions{Namespace: tenant, Checkpoint: b.writer.NextCheckpoint()})
	if err != nil {
		return err
	}
	r.record.note("checkpoint.publish", began, nil)
	b.writer.Sequence++
	b.Sequence = b.writer.Sequence
	if saved.Sequence != b.Sequence || saved.Head != draft.Head() {
		return wrongAnswer("checkpoint %d of %s is {%v}", b.Sequence, b.Id, saved)
	}
	return nil
}

func (r *run) close(ctx context.Context, b *box) error {
	defer r.abandon(b)
	return r.timed(ctx, "close", func(ctx context.Context) error { return b.host.CloseSandbox(ctx, b.writer) })
}

// abandon releases whatever a box holds.
func (r *run) abandon(b *box) {
	if b.hold != nil {
		r.release(b.hold.Release)
	}
	if b.draft != nil {
		r.release(b.draft.Release)
	}
	b.hold = nil
	b.draft = nil
}

// release ends a hold in the background. The audit notices one that stays.
func (r *run) release(release func(context.Context) error) {
	r.releases.Go(func() { _ = release(client.Unhurried(r.lasting, nil)) })
}

func (r *run) delete(ctx context.Context, b *box) error {
	err := r.timed(ctx, "delete", func(ctx context.Context) error {
		_, err := pick(r.schedulers).DeleteSandbox(ctx, b.Sandbox, client.SandboxDeletion{})
		return err
	})
	if err == nil {
		r.deleted.offer(b)
	}
	return err
}

// retire closes a box, and leaves it for the audit.
func (r *run) retire(ctx context.Context, b *box) {
	if r.close(ctx, b) == nil {
		r.kept.offer(b)
	}
}

// newOpenBox forks a template, opens the fork and checkpoints it some times.
func (r *run) newOpenBox(ctx context.Context, checkpoints int) (*box, error) {
	b, err := r.fork(ctx, pick(r.templates))
	if err == nil {
		err = r.open(ctx, b)
	}
	for i := 0; i < checkpoints && err == nil; i++ {
		err = r.checkpoint(ctx, b)
	}
	return b, err
}
