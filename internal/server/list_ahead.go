package server

import (
	"context"

	"github.com/tidemark/tidemark/internal/base/panics"
)

// On a busy shard a listing waits for a write to the bucket (W1), and most shards have only a few of a page's items.
// So several shards are asked side by side, each for its share of the page. Together those shares are at most a page.

// mostAhead is how many shards a listing asks at once.
const mostAhead = 32

// A shardLister lists one shard's items. It returns that shard's token for its next page, or "".
type shardLister[T any] func(ctx context.Context, shard uint32, size int32, after string) ([]T, string, error)

type firstItems[T any] struct {
	items      []T
	next       string
	err        error
	cutByShare bool // there are more, and it was not their bytes that ended the page
}

// listingAhead returns a lister that is called for one shard after another, and has often asked them already.
// Its requests end with its caller's context.
func listingAhead[T any](shards uint32, list shardLister[T]) shardLister[T] {
	asked := map[uint32]chan firstItems[T]{}
	return func(ctx context.Context, shard uint32, size int32, after string) ([]T, string, error) {
		if after != "" {
			return list(ctx, shard, size, after)
		}
		if asked[shard] == nil {
			count := min(shards-shard, uint32(size), mostAhead)
			for ahead := shard; ahead < shard+count; ahead++ {
				answer := make(chan firstItems[T], 1)
				asked[ahead] = answer
				go func() { answer <- listFirst(ctx, list, ahead, size/int32(count)) }()
			}
		}
		first := <-asked[shard]
		if first.err != nil || len(first.items) > int(size) { // The other requests may have caused that error.
			return list(ctx, shard, size, after)
		}
		room := size - int32(len(first.items))
		if !first.cutByShare || room == 0 {
			return first.items, first.next, nil
		}
		rest, next, err := list(ctx, shard, room, first.next)
		return append(first.items, rest...), next, err
	}
}

func listFirst[T any](ctx context.Context, list shardLister[T], shard uint32, size int32) (first firstItems[T]) {
	defer panics.Recover("a listing", &first.err)
	first.items, first.next, first.err = list(ctx, shard, size, "")
	first.cutByShare = first.next != "" && len(first.items) == int(size)
	return first
}
