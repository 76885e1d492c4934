package agentclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// ImportImage sends a new token if the request has none, so that the repeats of this call make one snapshot.
func (c *Client) ImportImage(ctx context.Context, req *api.ImportImageRequest) (*api.ImportImageResponse, error) {
	req = proto.CloneOf(req)
	req.StartedUnixMs = cmp.Or(req.StartedUnixMs, time.Now().UnixMilli())
	req.Token = cmp.Or(req.Token, rand.Text())
	return c.AgentServiceClient.ImportImage(ctx, req)
}
