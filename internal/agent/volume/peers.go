package volume

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
)

// FindPeers is as for a client.Hold. It takes no new hold, because nobody needs peers.
func (c *chain) FindPeers(ctx context.Context, req *api.FindPeersRequest) (*api.FindPeersResponse, error) {
	hold := c.hold.Load()
	if hold == nil {
		return nil, errors.New("the chain has no hold yet")
	}
	return hold.FindPeers(ctx, req)
}
