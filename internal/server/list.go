package server

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/server/auth"
	"github.com/tidemark/tidemark/internal/shard"
)

func (c calls) ListHolds(ctx context.Context, req *api.ListHoldsRequest) (*api.ListHoldsResponse, error) {
	most, err := shard.PageSize(req.PageSize)
	if err != nil {
		return nil, err
	}
	var inDoubt shardSet
	holds, next, err := acrossShards(ctx, c.Router, most, req.PageToken, func(ctx context.Context, shard uint32, size int32, after string) ([]*api.Hold, string, error) {
		page, err := c.Peers().ListShardHolds(ctx, &api.ListShardHoldsRequest{
			Shard: shard, Request: &api.ListHoldsRequest{Holder: req.Holder, PageSize: size, PageToken: after},
		})
		inDoubt.add(page.GetShardsInDoubt())
		return page.GetHolds(), page.GetNextPageToken(), err
	})
	return &api.ListHoldsResponse{Holds: holds, NextPageToken: next, ShardsInDoubt: inDoubt.sorted()}, err
}

// A shardSet is filled by the requests that a listing sends side by side.
type shardSet struct {
	mu     sync.Mutex
	shards []uint32
}

func (s *shardSet) add(shards []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shards = append(s.shards, shards...)
}

func (s *shardSet) sorted() []uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(s.shards)))
}

func (c calls) ListSnapshots(ctx context.Context, req *api.ListSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	most, err := shard.SnapshotPageSize(req, auth.ShareOf(ctx))
	if err != nil {
		return nil, err
	}
	snapshots, next, err := acrossShards(ctx, c.Router, most, req.PageToken, func(ctx context.Context, shard uint32, size int32, after string) ([]*api.Snapshot, string, error) {
		page, err := c.peersFor(ctx).ListShardSnapshots(ctx, &api.ListShardSnapshotsRequest{
			Shard: shard, Request: &api.ListSnapshotsRequest{
				Namespace: req.Namespace, Labels: req.Labels, Sizes: req.Sizes, WithMissing: req.WithMissing, OnlyIfIntact: req.OnlyIfIntact,
				KnowsWriters: req.KnowsWriters, FindPushes: req.FindPushes, PageSize: size, PageToken: after,
				Trashed: req.Trashed,
			},
		})
		return page.GetSnapshots(), page.GetNextPageToken(), err
	})
	return &api.ListSnapshotsResponse{Snapshots: snapshots, NextPageToken: next}, err
}

func (c calls) listNamespacesWithSnapshots(ctx context.Context, req *api.ListNamespacesRequest) (*api.ListNamespacesResponse, error) {
	most, err := shard.PageSize(req.PageSize)
	if err != nil {
		return nil, err
	}
	namespaces, next, err := acrossShards(ctx, c.Router, most, req.PageToken, func(ctx context.Context, shard uint32, size int32, after string) ([]*api.Namespace, string, error) {
		page, err := c.Peers().ListShardNamespaces(ctx, &api.ListShardNamespacesRequest{
			Shard: shard, Share: auth.ShareOf(ctx), Request: &api.ListNamespacesRequest{Prefix: req.Prefix, Trashed: req.Trashed, PageSize: size, PageToken: after},
		})
		return page.GetNamespaces(), page.GetNextPageToken(), err
	})
	return &api.ListNamespacesResponse{Namespaces: namespaces, NextPageToken: next}, err
}

// sharedPeers is a client that charges its listings of snapshots to one caller's share (see package
// fair).
type sharedPeers struct {
	api.PeerServiceClient
	share string
}

// peersFor is Peers for a request that lists snapshots on its caller's behalf.
func (c calls) peersFor(ctx context.Context) sharedPeers {
	return sharedPeers{c.Peers(), auth.ShareOf(ctx)}
}

func (p sharedPeers) ListShardSnapshots(ctx context.Context, req *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	return p.PeerServiceClient.ListShardSnapshots(ctx, &api.ListShardSnapshotsRequest{Shard: req.Shard, Request: req.Request, Among: req.Among, Share: p.share})
}

// acrossShards fills a page from one shard after another. Its page token is a
// shard's number, a dot, and that shard's own token.
func acrossShards[T any](ctx context.Context, r *Router, size int, pageToken string, list shardLister[T]) (items []T, next string, err error) {
	var at uint64
	number, after, dotted := strings.Cut(pageToken, ".")
	if pageToken != "" {
		at, err = strconv.ParseUint(number, 10, 16)
		if err != nil || !dotted {
			return nil, "", api.Errorf(api.InvalidArgument, "page_token: it is not from this listing; start again with none")
		}
	}
	shards, err := r.countShards(ctx)
	if err != nil {
		return nil, "", err
	}
	return fillPage(ctx, uint32(at), uint32(shards), size, after, list)
}

// fillPage is acrossShards for a page that begins at a shard, after that shard's own token.
func fillPage[T any](ctx context.Context, at, shards uint32, size int, after string, list shardLister[T]) (items []T, next string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ahead := listingAhead(shards, list)
	for ; at < shards && len(items) < size; at++ {
		var page []T
		page, after, err = ahead(ctx, at, int32(size-len(items)), after)
		items = append(items, page...)
		if err != nil {
			return nil, "", err
		}
		if after != "" {
			break
		}
	}
	if at >= shards {
		return items, "", nil
	}
	return items, strconv.Itoa(int(at)) + "." + after, nil
}
