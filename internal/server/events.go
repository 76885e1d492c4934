package server

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/events"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/server/auth"
	"github.com/tidemark/tidemark/internal/shard"
)

func (c calls) ListEvents(ctx context.Context, req *api.ListEventsRequest) (page *api.ListEventsResponse, err error) {
	size, err := shard.PageSize(req.PageSize)
	if err != nil {
		return nil, err
	}
	reader := events.Reader{Shards: c.Peers(), Share: auth.ShareOf(ctx)}
	reader.AllHosts, reader.Hosts = auth.VisibleHosts(ctx)
	reader.Namespace, err = shard.Namespace(req.Namespace)
	if err != nil {
		return nil, err
	}
	reader.Key, err = c.Keys.Subkey(keyring.Cursors, 1) // Every copy of the keyring has the first root key.
	if err != nil {
		return nil, shard.Explain(err)
	}
	if req.Cursor == "" {
		page, err = reader.Begin(ctx, req.FromNow)
	} else {
		page, err = reader.After(ctx, req.Cursor, size)
	}
	return page, shard.Explain(err)
}

// The calls between nodes.

func (c calls) FindEventPlace(ctx context.Context, req *api.FindEventPlaceRequest) (*api.EventPlace, error) {
	return via((*Local).FindEventPlace, (*peer).FindEventPlace).on(ctx, c, req.Shard, req)
}

func (c calls) ListShardEvents(ctx context.Context, req *api.ListShardEventsRequest) (*api.ListShardEventsResponse, error) {
	return via((*Local).ListShardEvents, (*peer).ListShardEvents).on(ctx, c, req.Shard, req)
}
