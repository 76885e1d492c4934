package server

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/proof"
	"github.com/tidemark/tidemark/internal/shard"
)

// shardWait is how long a call with a proof waits for the hold's shard. It
// outlasts a failover, and a VM whose URLs have expired waits this long.
const shardWait = 1500 * time.Millisecond

// bucketWait is how long such a call then waits for the bucket.
const bucketWait = 400 * time.Millisecond

// GetHold always asks the hold's shard first, so a proof is of no use to a former holder while that
// shard is healthy.
func (c calls) GetHold(ctx context.Context, req *api.GetHoldRequest) (*api.GetHoldResponse, error) {
	if len(req.Proof) == 0 || req.Durable {
		return c.askHoldsShard(ctx, req)
	}
	// Ignore the caller's deadline. Otherwise it could cut the wait short, and make a healthy shard
	// seem to be down.
	detached := context.WithoutCancel(ctx)
	limited, cancel := context.WithTimeout(detached, shardWait)
	defer cancel()
	reply, unanswered := c.askHoldsShard(limited, req)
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
	if c.isWithdrawn(detached, req.Hold) { // Only the shard can say that the hold has ended, so this is not final either.
		return nil, api.Errorf(api.Unavailable, "the hold's shard does not confirm it, and an admin's release has voided its proof")
	}
	reply.Lost = lostSeal || api.HoldInDoubt.In(shard.Explain(unanswered))
	return reply, nil
}

// isWithdrawn is true only if the bucket says so in time, because VMs must read on through a node that reaches nothing.
func (c calls) isWithdrawn(ctx context.Context, hold string) bool {
	id, err := ids.ParseHold(hold)
	if err != nil || c.guard == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, bucketWait)
	defer cancel()
	withdrawn, _ := c.Buckets.Withdrawals().Has(ctx, id)
	return withdrawn
}

// askHoldsShard sends only the proof's layer and receipt, so that no node to which the call is relayed answers on the proof.
func (c calls) askHoldsShard(ctx context.Context, req *api.GetHoldRequest) (*api.GetHoldResponse, error) {
	layer := shard.ProvenLayer(c.Proofs, req.Hold, req.Proof)
	ask := func(receipt []byte) (*api.GetHoldResponse, error) {
		asked := proto.CloneOf(req)
		asked.Proof = nil
		if layer.Serial != 0 {
			asked.ProvenLayer = layer.String()
		}
		asked.Receipt = receipt
		return via((*Local).GetHold, (*peer).GetHold).byID(ctx, c, "hold", req.Hold, asked)
	}
	if len(req.Receipt) > 0 {
		return ask(req.Receipt)
	}
	reply, err := ask(proof.ReceiptIn(req.Proof))
	if api.InvalidTicket.In(err) && len(req.Ticket) == 0 {
		return ask(nil) // The proof's receipt is from before a salvage, which is no reason to refuse.
	}
	return reply, err
}
