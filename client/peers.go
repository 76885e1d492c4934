package client

import (
	"context"

	"github.com/tidemark/tidemark/api"
)

// FindPeers lists this host as a reader of some layers of the chain, and returns their other readers and a permit
// to fetch from those. It fills in the request's hold and proof. It works for a while after a release too.
func (h *Hold) FindPeers(ctx context.Context, req *api.FindPeersRequest) (*api.FindPeersResponse, error) {
	h.signing.Lock()
	req.Hold, req.Proof = h.hold.Id, h.urls.renewal.GetProof()
	h.signing.Unlock()
	return h.c.rpc.FindPeers(ctx, req)
}
