package events

import (
	"context"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/panics"
)

const (
	shardsAtOnce = 64
	maxPageBytes = 1 << 20
)

// Shards are the calls that reach the shards' leaders.
type Shards interface {
	CountShards(context.Context, *api.CountShardsRequest) (*api.CountShardsResponse, error)
	FindEventPlace(context.Context, *api.FindEventPlaceRequest) (*api.EventPlace, error)
	ListShardEvents(context.Context, *api.ListShardEventsRequest) (*api.ListShardEventsResponse, error)
}

// A Reader answers ListEvents for one caller.
type Reader struct {
	Shards Shards
	Key    [32]byte // for cursors

	// These are as in api.ListShardEventsRequest.
	Namespace, Share string
	AllHosts         bool
	Hosts            []string
}

// Begin returns a page with only a cursor. That has a place on every shard, so that no later trimming or salvage goes unnoticed.
func (r Reader) Begin(ctx context.Context, fromNow bool) (*api.ListEventsResponse, error) {
	count, err := r.Shards.CountShards(ctx, &api.CountShardsRequest{})
	if err != nil {
		return nil, err
	}
	places, err := sideBySide(ctx, int(count.Shards), func(ctx context.Context, shard int) (*api.EventPlace, error) {
		return r.Shards.FindEventPlace(ctx, &api.FindEventPlaceRequest{Shard: uint32(shard), Now: fromNow, Share: r.Share})
	})
	if err != nil {
		return nil, err
	}
	text, err := sealCursor(r.Key, r.Namespace, &api.EventCursor{Places: places})
	return &api.ListEventsResponse{Cursor: text, More: !fromNow}, err
}

// After returns up to size events that follow a cursor.
func (r Reader) After(ctx context.Context, text string, size int) (*api.ListEventsResponse, error) {
	cursor, err := openCursor(r.Key, r.Namespace, text)
	if err != nil {
		return nil, err
	}
	count, err := r.Shards.CountShards(ctx, &api.CountShardsRequest{})
	if err != nil {
		return nil, err
	}
	for len(cursor.Places) < int(count.Shards) {
		cursor.Places = append(cursor.Places, &api.EventPlace{})
	}
	page, err := r.fill(ctx, cursor, size)
	if err != nil {
		return nil, err
	}
	page.Cursor, err = sealCursor(r.Key, r.Namespace, cursor)
	return page, err
}

// fill moves a cursor on. It divides the page's room among the shards that it asks at once, so it reads nothing in vain.
// A shard that has more gets a second turn, with the room that the others have left.
func (r Reader) fill(ctx context.Context, cursor *api.EventCursor, room int) (*api.ListEventsResponse, error) {
	shards := uint32(len(cursor.Places))
	var queue []uint32
	for i := range shards {
		queue = append(queue, (cursor.NextShard+i)%shards)
	}
	page := &api.ListEventsResponse{}
	asked := make([]bool, shards)
	for bytes := maxPageBytes; len(queue) > 0 && min(room, bytes) > 0; {
		n := min(len(queue), shardsAtOnce, room, bytes)
		wave := queue[:n]
		queue = queue[n:]
		replies, err := sideBySide(ctx, n, func(ctx context.Context, i int) (*api.ListShardEventsResponse, error) {
			return r.Shards.ListShardEvents(ctx, &api.ListShardEventsRequest{
				Shard: wave[i], After: cursor.Places[wave[i]], MaxEvents: int32(room / n), MaxBytes: int32(bytes / n),
				Namespace: r.Namespace, Share: r.Share, AllHosts: r.AllHosts, Hosts: r.Hosts,
			})
		})
		if err != nil {
			return nil, err
		}
		for i, shard := range wave {
			reply := replies[i]
			cursor.Places[shard] = reply.Place
			page.Events = append(page.Events, reply.Events...)
			room -= len(reply.Events)
			bytes -= proto.Size(reply)
			if asked[shard] {
				page.More = page.More || reply.More
				continue
			}
			asked[shard] = true
			cursor.NextShard = (shard + 1) % shards // So a busy shard starves no other.
			if reply.More {
				queue = append(queue, shard)
			}
		}
	}
	page.More = page.More || len(queue) > 0
	return page, nil
}

// sideBySide makes n calls, and gives up at the first error.
func sideBySide[Reply any](ctx context.Context, n int, call func(context.Context, int) (Reply, error)) ([]Reply, error) {
	replies := make([]Reply, n)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for i := range n {
		group.Go(func() (err error) {
			defer panics.Recover("reading events", &err)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			replies[i], err = call(ctx, i)
			return err
		})
	}
	return replies, group.Wait()
}
