package shard

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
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

// NewCall returns the Call for a request, or nil if only the blocking method can answer it.
func (s *Shard) NewCall(request proto.Message) Call {
	switch req := request.(type) {
	case *api.PinRequest:
		if opensSandbox(req) {
			return &openCall{s: s, req: req}
		}
		return &pinCall{s: s, req: req}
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
