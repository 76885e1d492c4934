package auth

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tidemark/tidemark/api"
)

const followEvery = 500 * time.Millisecond

// hosts is a node's copy of which host each holder belongs to. That never
// changes, and holder numbers only rise, so the copy only grows at its
// end. Grants need shard 0 only for a holder that is newer than every node's copy.
type hosts struct {
	catalog Catalog
	names   atomic.Pointer[[]string] // by the holder's number, which is never 0
	asking  singleflight.Group
}

func newHosts(catalog Catalog) *hosts {
	h := &hosts{catalog: catalog}
	h.names.Store(&[]string{""})
	return h
}

// of returns the host of a holder, or "" if there is no such holder.
func (h *hosts) of(ctx context.Context, number uint32) (string, error) {
	// Ask up to twice, because the first answer may come from a shared request that was sent before
	// the holder existed.
	var err error
	for asked := 0; ; asked++ {
		if names := *h.names.Load(); int(number) < len(names) {
			return names[number], nil
		} else if asked == 2 || err != nil {
			return "", err
		}
		_, err = h.follow(ctx)
	}
}

// page returns the part of the copy that follows a holder.
func (h *hosts) page(after uint32) *api.ListHostsResponse {
	const size = 2048
	names := *h.names.Load()
	rest := names[min(int(after)+1, len(names)):]
	return &api.ListHostsResponse{Hosts: rest[:min(size, len(rest))], More: len(rest) > size}
}

// follow brings the copy up to date. Concurrent callers share one request.
func (h *hosts) follow(ctx context.Context) (time.Duration, error) {
	select {
	case answer := <-h.asking.DoChan("", func() (any, error) { return nil, h.catchUp() }):
		return followEvery, answer.Err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// catchUp extends the copy from shard 0. While shard 0 is down it copies from the other nodes
// instead, so that a node which has just started can serve the other shards. It still returns shard
// 0's error, because only shard 0 can say that a holder does not exist.
func (h *hosts) catchUp() error {
	err := h.extend(false)
	if err != nil {
		_ = h.extend(true) // the first error says more
	}
	return err
}

func (h *hosts) extend(fromCopy bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	for {
		names := *h.names.Load()
		page, err := h.catalog.ListHosts(ctx, &api.ListHostsRequest{AfterHolder: uint32(len(names) - 1), FromCopy: fromCopy})
		if err != nil {
			return err
		}
		h.names.Store(new(append(names, page.Hosts...)))
		if !page.More {
			return nil
		}
	}
}
