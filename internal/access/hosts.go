package access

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
// end. Grants need shard 0 only for a holder that is newer than the copy.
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
	// The first answer may be to a question that is older than the holder.
	for asked := 0; ; asked++ {
		if names := *h.names.Load(); int(number) < len(names) {
			return names[number], nil
		} else if asked == 2 {
			return "", nil
		}
		if _, err := h.follow(ctx); err != nil {
			return "", err
		}
	}
}

// follow brings the copy up to date. Callers that come together share one question.
func (h *hosts) follow(ctx context.Context) (time.Duration, error) {
	select {
	case answer := <-h.asking.DoChan("", func() (any, error) { return nil, h.catchUp() }):
		return followEvery, answer.Err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (h *hosts) catchUp() error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	for {
		names := *h.names.Load()
		page, err := h.catalog.ListHosts(ctx, &api.ListHostsRequest{AfterHolder: uint32(len(names) - 1)})
		if err != nil {
			return err
		}
		if h.names.Store(new(append(names, page.Hosts...))); !page.More {
			return nil
		}
	}
}
