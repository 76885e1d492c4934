package auth

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// getsOwnHold lets a host renew the URLs of its own holds. A node that has started while shard 0 is
// down may not know which host a hold belongs to, and after a salvage no node may. It then accepts
// the hold's proof as evidence of ownership, since that names the holder's machine.
func (g *Guard) getsOwnHold(ctx context.Context, who *certs.Identity, req *api.GetHoldRequest) error {
	hold, err := ids.ParseHold(req.Hold)
	if err != nil {
		return api.Errorf(api.InvalidArgument, "hold: %v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	unknown := g.ownHolder(ctx, who, hold.Holder)
	reason := api.ReasonOf(unknown)
	if reason != api.Unavailable && reason != api.NotFound || g.Proofs == nil {
		return unknown
	}
	if err := g.Proofs.CheckBearer(hold, req.Proof, machineOf(who)); err != nil {
		return unknown
	}
	return nil
}

func (g *Guard) findsPeersOfOwnHold(ctx context.Context, who *certs.Identity, req *api.FindPeersRequest) error {
	return g.getsOwnHold(ctx, who, &api.GetHoldRequest{Hold: req.Hold, Proof: req.Proof})
}

// pinsAsOwnHolder is asOwnHolder, and also removes a lost hold that the caller could not renew. That is no
// error, because a retry must get its first answer even after the proof has expired.
func (g *Guard) pinsAsOwnHolder(ctx context.Context, who *certs.Identity, req *api.PinRequest) error {
	if req.LostHold != "" && g.getsOwnHold(ctx, who, &api.GetHoldRequest{Hold: req.LostHold, Proof: req.LostProof}) != nil {
		req.LostHold = ""
	}
	return g.asOwnHolder(ctx, who, req)
}
