package volume

import (
	"cmp"
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// FindPeers is as for a client.Hold, whose proof serves for a while after its release too.
func (c *chain) FindPeers(ctx context.Context, req *api.FindPeersRequest) (*api.FindPeersResponse, error) {
	c = c.holder()
	hold := c.hold.Load()
	if hold == nil {
		_, err := c.reader(ctx, nil) // a volume that is closed right after a checkpoint may still be connecting
		hold = c.hold.Load()
		if hold == nil {
			return nil, cmp.Or(err, client.ErrReleased)
		}
	}
	return hold.FindPeers(ctx, req)
}
