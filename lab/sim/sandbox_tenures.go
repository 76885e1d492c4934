package sim

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A tenure is an open by a holder with a ticket, with all that follows until its close is shipped.
type tenure struct {
	opening
	w      *world
	token  string
	opened *api.OpenedSandbox // the first answer, or nil
	held   *api.Hold

	closing bool
	// These are about the close and the release, once those have been asked for.
	placeSettled, holdSettled bool
}

func (w *world) newTenure(h *holder, seen *api.Sandbox) *tenure {
	c := w.sandboxChecker
	t := &tenure{
		opening: opening{box: c.box(seen.Id), holder: h, takeOver: oneOf(w, 0, seen.Generation)},
		w:       w, token: w.newToken().String(),
	}
	t.box.mayEnd[t.takeOver] = true
	c.tenures = append(c.tenures, t)
	return t
}

func isSettled(s *api.Settlement) bool { return s != nil && s.Progress[0].Awaits == 0 }

// shipped reads the sandbox as the bucket has it.
func (t *tenure) shipped() (schema.Sandbox, bool) {
	id, _ := ids.ParseSandbox(t.box.id)
	kept, _ := t.w.logOf(id.Shard).checkWhole()
	return kept.view(id.Shard).Sandbox(id.Serial)
}

func (t *tenure) open() clientCall {
	req := &api.PinRequest{
		Token: t.token, Holder: t.holder.name, Target: &api.PinRequest_Sandbox{Sandbox: t.box.id}, TakeOver: t.takeOver,
		Ticket: t.holder.ticket,
	}
	return clientCall{shardOf(t.box.id), saying("an open over %d, under %s", t.takeOver, t.token), func(n *node, asked moment) error {
		reply, err := n.Pin(context.Background(), req)
		if t.w.deposedSource() != 0 { // B10
			return errNoReply
		}
		if err == nil && t.opened == nil {
			t.begin(reply, asked)
		}
		return err
	}}
}

func (t *tenure) begin(reply *api.PinResponse, asked moment) {
	w := t.w
	w.logf("%s has generation %d at sequence %d", t.token, reply.Opened.Generation, reply.Opened.Sequence)
	t.opened = reply.Opened
	t.held = reply.Hold
	t.generation = t.opened.Generation
	t.sequence = t.opened.Sequence
	t.placeSettled = isSettled(t.opened.Settlement)
	t.holdSettled = isSettled(t.held.Settlement)
	head, _ := ids.ParseLayer(t.held.Layer)
	t.hold = w.sandboxChecker.guard(t.held.Id, w.oracle.byID[head], false)
	w.oracle.stands(t.hold, !t.held.Released, asked)
	if box, found := t.shipped(); found && box.Sequence < t.sequence {
		w.breach("lost write: %s was opened at sequence %d, which the bucket lacks", t.box.id, t.sequence)
	}
}

func (t *tenure) confirm() clientCall {
	req := &api.ConfirmSandboxRequest{Sandbox: t.box.id, Generation: t.generation, Holder: t.holder.name}
	return clientCall{shardOf(t.box.id), saying("ConfirmSandbox %d", t.generation), func(n *node, asked moment) error {
		reply, err := n.ConfirmSandbox(context.Background(), req)
		if reasonOf(err).Retryable() {
			return err
		}
		t.placeSettled = t.placeSettled || !t.closing
		if err != nil {
			t.w.sandboxChecker.checkpointRefused(&t.opening, err)
			return err
		}
		if reply.Provisional {
			t.w.breach("acknowledged decision lost: the place of generation %d is provisional", t.generation)
		}
		next := t.box.checkpoints[t.sequence+1]
		overtaken := next != nil && next.generation != t.generation && next.done.before(asked)
		if overtaken && t.w.deposedSource() == 0 {
			t.w.breach("stale writer accepted: generation %d has its place after a checkpoint of %d", t.generation, next.generation)
		}
		return nil
	}}
}

func (t *tenure) close(durable bool) clientCall {
	t.box.mayEnd[t.generation] = true
	t.placeSettled = t.placeSettled && t.closing
	t.closing = true
	req := &api.CloseSandboxRequest{
		Sandbox: t.box.id, Generation: t.generation, Holder: t.holder.name, Ticket: t.holder.ticket, Durable: durable,
	}
	return clientCall{shardOf(t.box.id), saying("CloseSandbox %d", t.generation), func(n *node, _ moment) error {
		reply, err := n.CloseSandbox(context.Background(), req)
		if t.w.expect("CloseSandbox", err) && (durable || isSettled(reply.Settlement)) {
			t.placeSettled = true
			t.w.note(&t.ended)
		}
		return err
	}}
}

func (t *tenure) getHold() clientCall {
	req := &api.GetHoldRequest{Hold: t.held.Id, Receipt: t.held.Settlement.GetReceipt(), Durable: true}
	return clientCall{shardOf(t.held.Id), saying("the receipt of %s", t.held.Id), func(n *node, asked moment) error {
		reply, err := n.GetHold(context.Background(), req)
		if !t.hold.endAsked && t.w.expect("a receipt", err) {
			t.w.oracle.stands(t.hold, !reply.Hold.Released, asked)
			t.holdSettled = true
		}
		return err
	}}
}

func (t *tenure) release(durable bool) clientCall {
	t.holdSettled = t.holdSettled && t.hold.endAsked
	t.w.oracle.endAsked(t.hold)
	req := &api.ReleaseRequest{Hold: t.held.Id, Receipt: t.held.Settlement.GetReceipt(), Ticket: t.holder.ticket, Durable: durable}
	return clientCall{shardOf(t.held.Id), saying("the end of %s", t.held.Id), func(n *node, _ moment) error {
		_, err := n.Release(context.Background(), req)
		if t.w.expect("Release", err) && durable {
			t.holdSettled = true
		}
		return err
	}}
}

// unsettled returns the calls that must be answered before the holder answers a roll call (H3).
func (t *tenure) unsettled() (calls []clientCall) {
	switch {
	case t.placeSettled:
	case t.closing:
		calls = append(calls, t.close(true))
	default:
		calls = append(calls, t.confirm())
	}
	switch {
	case t.holdSettled:
	case t.hold.endAsked:
		calls = append(calls, t.release(true))
	default:
		calls = append(calls, t.getHold())
	}
	t.w.rand.Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
	return calls
}
