package shard

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Call is one of the busiest calls, cut into the parts between its usual waits. The shard's
// blocking method runs the parts in turn. Package server runs the same parts for many calls at a
// time, and then their context is a batch.Hurry.
type Call interface {
	// Prepare validates, authorises and admits the request. If it would have waited, the call is
	// ended, and is made again by the blocking method.
	Prepare(ctx context.Context) error
	// Decide is the call's decision. It may still be running after the call has failed.
	Decide(tx *catalog.Tx) error
	// Reply is given Decide's error once that may leave the shard, or else the error of the wait. If
	// it would have waited, it is called again with an ordinary context.
	Reply(ctx context.Context, decided error) (proto.Message, error)
	// End frees what Prepare has taken, even if that has failed. It is called once.
	End()
}

// A Gatherer is a Call that asks the store or other shards between Prepare and Decide.
type Gatherer interface {
	Call
	// Gather waits for their answers. An error ends the call.
	Gather(ctx context.Context) error
	// StartGather is Gather for a batch. It continues next once, with Gather's error. If it returns
	// false instead, the call is ended, and is made again by the blocking method.
	StartGather(b *batch.Batch, next batch.Step) bool
}

// An Asker is a Call whose reply may rest on an answer that no context of the call has seen: a leased one, or that of StartGather.
type Asker interface {
	// AskedGroup returns the group that gave that answer, which the reply must name too (G19), or 0. Call it only after Decide.
	AskedGroup() (ids.Shard, uint64)
}

// NewCall returns the Call for a request, or nil if only the blocking method can answer it.
func (s *Shard) NewCall(request proto.Message) Call {
	switch req := request.(type) {
	case *api.PinRequest:
		if opensSandbox(req) {
			return &openCall{s: s, req: req}
		}
		return &pinCall{s: s, req: req}
	case *api.OpenNewSandboxRequest:
		return &openNewCall{s: s, req: req.GetRequest(), anchors: req.Anchors}
	case *api.LookUpSourceRequest:
		if req.ForPin {
			return &lendCall{s: s, req: req}
		}
		return s.Sandboxes().newSourceCall(req)
	case *api.LookUpHoldRequest:
		return s.newCitedHoldCall(req)
	case *api.ConfirmSandboxRequest:
		return s.Sandboxes().newConfirmCall(req)
	case *api.CloseSandboxRequest:
		return s.Sandboxes().newCloseCall(req)
	case *api.GetSandboxRequest:
		return s.Sandboxes().newGetSandboxCall(req)
	case *api.DeleteSandboxRequest:
		return s.Sandboxes().newDeleteSandboxCall(req)
	case *api.GetNameRequest:
		return &getNameCall{s: s, name: req.Name}
	case *api.ReleaseRequest:
		return &releaseCall{s: s, req: req}
	case *api.AddLayersRequest:
		if req.Hold == "" {
			return &addCall{s: s, req: req}
		}
	case *api.AddForwardedRequest:
		return &addCall{s: s, req: req.Request, forwarded: req}
	case *api.SealRequest:
		return s.newSealCall(req)
	case *api.PublishRequest:
		return s.newPublishCall(req)
	case *api.DeleteSnapshotRequest:
		if len(req.Names) == 0 {
			return &deleteCall{s: s, req: req}
		}
	}
	return nil
}

// A plainCall is a Call that takes nothing, and whose decision makes its reply.
type plainCall struct {
	s       *Shard
	invalid error
	decide  func(*catalog.Tx) (proto.Message, error)
	// finish may be nil. It completes the reply, once that may leave the shard.
	finish func(proto.Message)
	reply  proto.Message
}

func (s *Shard) plainCall(invalid error, decide func(*catalog.Tx) (proto.Message, error)) *plainCall {
	return &plainCall{s: s, invalid: invalid, decide: decide}
}

func (c *plainCall) Prepare(context.Context) error { return c.invalid }

func (c *plainCall) Decide(tx *catalog.Tx) (err error) {
	c.reply, err = c.decide(tx)
	return err
}

func (c *plainCall) Reply(ctx context.Context, decided error) (proto.Message, error) {
	if err := c.s.Links().finishLinking(ctx, firm, c.Decide, decided); err != nil { // It may need room in a quota.
		return nil, err
	}
	if c.finish != nil {
		c.finish(c.reply)
	}
	return c.reply, nil
}

func (c *plainCall) End() {}

// Run makes a call, and waits wherever it must.
func (s *Shard) Run(ctx context.Context, call Call) (proto.Message, error) {
	return run[proto.Message](ctx, s, call)
}

// run is Run for a caller that knows the type of the reply.
func run[Reply proto.Message](ctx context.Context, s *Shard, call Call) (none Reply, _ error) {
	defer call.End()
	if err := call.Prepare(ctx); err != nil {
		return none, err
	}
	if gatherer, ok := call.(Gatherer); ok {
		if err := gatherer.Gather(ctx); err != nil {
			return none, err
		}
	}
	_, decided := decide(ctx, s, withoutResult(call.Decide))
	reply, err := call.Reply(ctx, decided)
	if err != nil {
		return none, err
	}
	return reply.(Reply), nil
}
