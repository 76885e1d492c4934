package server

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/proof"
	"github.com/tidemark/tidemark/internal/shard"
)

// shardWait is how long a call with a proof waits for the hold's shard. It
// outlasts a failover, and a VM whose URLs have expired waits this long.
const shardWait = 1500 * time.Millisecond

// GetHold always asks the hold's shard first, so a proof is of no use to a former holder while that
// shard is healthy.
func (c calls) GetHold(ctx context.Context, req *api.GetHoldRequest) (*api.GetHoldResponse, error) {
	getHold := via((*Local).GetHold, (*peer).GetHold)
	if len(req.Proof) == 0 || req.Durable {
		return getHold.byID(ctx, c, "hold", req.Hold, req)
	}
	// Ignore the caller's deadline. Otherwise it could cut the wait short, and make a healthy shard
	// seem to be down.
	limited, cancel := context.WithTimeout(context.WithoutCancel(ctx), shardWait)
	defer cancel()
	reply, unanswered := getHold.byID(limited, c, "hold", req.Hold, withoutProof(req))
	if api.InvalidTicket.In(unanswered) && len(req.Ticket)+len(req.Receipt) == 0 {
		// The proof's receipt is from before a restore, which is no reason to refuse.
		reply, unanswered = getHold.byID(limited, c, "hold", req.Hold, &api.GetHoldRequest{Hold: req.Hold, CountShared: req.CountShared, Caller: req.Caller})
	}
	// Only a hold on a sealed layer gets a proof, so this shard has gone back to before the seal.
	lostSeal := api.ReasonOf(unanswered) == api.LayerNotSealed
	// Overload counts as no answer too, because the calls that wait for a dead shard soon reach
	// that shard's limit.
	if !lostSeal && !api.ReasonOf(unanswered).Retryable() {
		return reply, unanswered
	}
	reply, err := shard.GetHoldOnProof(c.Store, c.Proofs, req)
	if err != nil && lostSeal {
		return nil, unanswered
	}
	if err != nil {
		// The shard may yet confirm the hold, so this is not final.
		return nil, api.Errorf(api.Unavailable, "the hold's shard does not answer, and %v", err)
	}
	reply.Lost = lostSeal || api.HoldInDoubt.In(shard.Explain(unanswered))
	return reply, nil
}

// withoutProof returns the request for the hold's shard. It keeps only the proof's receipt, so that
// no node to which it is relayed answers on the proof.
func withoutProof(req *api.GetHoldRequest) *api.GetHoldRequest {
	asked := &api.GetHoldRequest{Hold: req.Hold, CountShared: req.CountShared, Caller: req.Caller, Ticket: req.Ticket, Receipt: req.Receipt}
	if len(asked.Receipt) == 0 {
		asked.Receipt = proof.ReceiptIn(req.Proof)
	}
	return asked
}
