package shard

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// This file has the calls of a sandbox's writer. An open is a Pin, so that it
// is journalled, retried, limited and renewed like any other hold.

func (sb Sandboxes) parseOpen(req *api.PinRequest) (_ sandbox.OpenRequest, err error) {
	f := newForm("open")
	open := sandbox.OpenRequest{
		Change:    sandbox.Change{Sandbox: field(f, "sandbox", req.GetSandbox(), ids.ParseSandbox)},
		TakeOver:  f.number(req.GetTakeOver()),
		Name:      optional(f, "sandbox_name", req.GetSandboxName(), ids.ParseSandboxName),
		EarlyHold: sb.mayHoldEarly(req),
	}
	open.Request = f.request(req.GetToken(), req.GetHolder())
	open.SameMachine = sb.s.sameMachineAs(open.Holder, req.GetGrant())
	if f.err != nil {
		return open, f.err
	}
	open.Caller, err = ticketsOf(sb.s).callerOf(open.Holder.Number, req)
	return open, err
}

// mayHoldEarly is false in an outage. An open that waits is then undone, but one that does not would keep a place that nobody can confirm.
func (sb Sandboxes) mayHoldEarly(req *api.PinRequest) bool {
	return req.GetEarlyHold() && sb.s.Owner.Outage() == nil
}

// An openCall makes a holder the writer of a sandbox, and pins its head.
type openCall struct {
	s   *Shard
	req *api.PinRequest

	open    sandbox.OpenRequest
	permit  grants.Permit
	denied  error
	turn    turns
	decided func() // from limitHolds
	opened  sandbox.Opened
}

func (c *openCall) Prepare(ctx context.Context) (err error) {
	s, req, open := c.s, c.req, &c.open
	*open, err = s.Sandboxes().parseOpen(req)
	if err != nil {
		return err
	}
	if err := holdersOf(s).checkNumber(ctx, open.Holder); err != nil {
		return err
	}
	c.permit, c.denied = s.Grants.OpenSandbox(req)
	applyPermit(&open.Request, c.permit, c.denied)
	open.Access = accessToOpen(req.Caller, c.permit.Terms)
	c.turn, err = s.Admission.admit(ctx, req.Caller, c.permit, c.denied)
	if err != nil {
		return err
	}
	c.decided = s.limitHolds(ctx, req.Caller, &open.Request)
	return nil
}

func (c *openCall) Decide(tx *catalog.Tx) (err error) {
	tx.AllowEarly() // It waits for its own place, and a repeat for nothing else (S1).
	c.opened, err = sandbox.Open(tx, c.open)
	return err
}

func (c *openCall) Reply(ctx context.Context, decided error) (proto.Message, error) {
	if decided != nil {
		return nil, decided
	}
	reply, err := c.holdReply(ctx)
	if err != nil {
		return nil, err
	}
	reply.Opened = c.s.Sandboxes().openedReply(c.req, c.opened)
	return reply, nil
}

// holdReply describes the open's hold, which another shard may have to grant first.
func (c *openCall) holdReply(ctx context.Context) (*api.PinResponse, error) {
	opened := c.opened
	if !opened.BaseIsElsewhere {
		return c.s.pinReply(ctx, c.req, opened.Hold, nil)
	}
	if batch.WouldWait(ctx) {
		return nil, ctx.Err()
	}
	c.turn.end() // the request takes a new turn on the other shard
	second := &api.PinBaseRequest{Request: c.req, Layer: opened.Layer.String(), WrappedKey: []byte(opened.BaseKey), Terms: c.permit.Terms}
	second.Refusal, second.RefusalMessage = describeDenial(c.denied)
	reply, err := c.s.Sandboxes().pinBaseOrClose(ctx, second, c.open, opened.Opening)
	if err != nil || !opened.AwaitsHold {
		return reply, err
	}
	return decide(ctx, c.s, early(func(tx *catalog.Tx) (*api.PinResponse, error) {
		tx.ShowPlace(tx.RecordOf(c.open.Token, c.open.Holder.Number))
		return reply, nil
	}))
}

func (c *openCall) End() {
	if c.decided != nil {
		c.decided()
	}
	c.turn.end()
}

func accessToOpen(caller *api.Caller, terms *api.Terms) sandbox.Access {
	if terms == nil {
		return writeAccess(caller)
	}
	return func(namespace string) error {
		if namespace != terms.Namespace {
			return schema.UnknownSandbox
		}
		return nil
	}
}

// pinBaseOrClose takes the second step of an open. If that is refused, the caller never
// learns its generation and so cannot close the sandbox. The place is freed for it first.
func (sb Sandboxes) pinBaseOrClose(ctx context.Context, req *api.PinBaseRequest, open sandbox.OpenRequest, opening schema.Opening) (*api.PinResponse, error) {
	reply, err := sb.s.Peers.PinBase(ctx, req)
	if err == nil || api.ReasonOf(err).Retryable() {
		return reply, err
	}
	if api.ReasonOf(err) == api.TokenExpired { // This may be a late copy of an open whose writer has gone on with other holds.
		closeErr := sb.s.do(ctx, func(tx *catalog.Tx) { tx.FreeUnshownPlace(tx.RecordOf(open.Token, open.Holder.Number)) })
		return nil, cmp.Or(closeErr, err)
	}
	place := sandbox.Place{Sandbox: open.Sandbox, Holder: open.Holder, Generation: opening.Generation}
	closeErr := sb.s.do(ctx, func(tx *catalog.Tx) { sandbox.CloseUnused(tx, place, opening.Sequence) })
	return nil, cmp.Or(closeErr, err)
}

// PinBase grants the hold of an open that another shard has recorded as a forward.
func (sb Sandboxes) PinBase(ctx context.Context, req *api.PinBaseRequest) (*api.PinResponse, error) {
	f := newForm("base")
	layer := field(f, "layer", req.Layer, ids.ParseLayer)
	open, err := sb.parseOpen(req.Request)
	if err := cmp.Or(f.err, err); err != nil {
		return nil, err
	}
	permit, denied := sb.s.forwardedPermit(&api.AddForwardedRequest{Terms: req.Terms, Refusal: req.Refusal, RefusalMessage: req.RefusalMessage})
	applyPermit(&open.Request, permit, denied)
	turn, err := sb.s.Admission.admit(ctx, req.Request.Caller, permit, denied)
	if err != nil {
		return nil, err
	}
	defer turn.end()
	decided := sb.s.limitHolds(ctx, req.Request.Caller, &open.Request)
	defer decided()
	hold, err := decide(ctx, sb.s, early(func(tx *catalog.Tx) (schema.Hold, error) {
		pin := open.Request
		// This may be the repeat of an open whose hold is lost, and whose grant has lapsed since. A refusal would close the sandbox.
		deniedForGood := pin.Denied != nil && !api.ReasonOf(pin.Denied).Retryable()
		if deniedForGood && tx.State.InDoubt() {
			pin.Denied = catalog.ErrHoldInDoubt
		}
		return sandbox.PinBase(tx, pin, layer, string(req.WrappedKey))
	}))
	if err != nil {
		return nil, err
	}
	return sb.s.pinReply(ctx, req.Request, hold, nil)
}

// checkpoint validates the condition on which a publish moves a sandbox's head. It returns nil if there is none.
func (f *form) checkpoint(req *api.PublishRequest, head ids.Layer) *sandbox.Checkpoint {
	asked := req.Checkpoint
	if asked == nil {
		return nil
	}
	c := &sandbox.Checkpoint{
		Sandbox:  field(f, "checkpoint.sandbox", asked.Sandbox, ids.ParseSandbox),
		Expected: sandbox.Expected{Generation: f.number(asked.Generation), Sequence: f.number(asked.ExpectedSequence)},
		StayOpen: asked.StayOpen,
		Name:     optional(f, "checkpoint.name", asked.Name, ids.ParseSandboxName),
	}
	if c.StayOpen {
		f.see("stay open")
	}
	switch {
	case c.Sandbox.Shard != head.Shard:
		f.reject("head", "it is not on the sandbox's shard; add a checkpoint's layers with beside")
	case req.CopyOf != "":
		f.reject("copy_of", "a copy cannot be a checkpoint")
	case c.StayOpen && c.Generation != 0:
		f.reject("checkpoint.stay_open", "it is only for a checkpoint with no generation")
	}
	return c
}

// sequencer returns catalog.Publish.Sequencer. A grant is used up by its open, and lets a host open
// no sandbox again. So without a generation, a host may only fill the empty sandbox that its terms name.
func sequencer(c *sandbox.Checkpoint, permit grants.Permit) catalog.Sequencer {
	if c == nil {
		return nil
	}
	c.OnlyIfEmpty = c.StayOpen || c.Generation == 0 && permit.Terms != nil
	return c
}

// openedBy returns the place that a checkpoint has taken by staying open, or nil.
func (s *Shard) openedBy(req *api.SandboxCheckpoint, snapshot ids.Snapshot) *api.OpenedSandbox {
	if !req.GetStayOpen() {
		return nil
	}
	opened := &api.OpenedSandbox{Id: req.Sandbox, Generation: snapshot.Serial, Sequence: req.ExpectedSequence + 1, Head: snapshot.String()}
	id, _ := ids.ParseSandbox(req.Sandbox) // it has been validated
	if box, found := s.Arbiter.Committed().Sandbox(id.Serial); found {
		opened.Name = box.Name.String()
	}
	return opened
}
