package auth

import (
	"context"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/gather"
	"github.com/tidemark/tidemark/internal/ids"
)

const followEvery = 500 * time.Millisecond

// hosts is a node's copy of which host each holder belongs to. That never
// changes, and holder numbers only rise, so the copy only grows at its
// end. Grants need shard 0 only for a holder that is newer than every node's copy.
type hosts struct {
	catalog Catalog
	copy    atomic.Pointer[hostCopy]
	asking  singleflight.Group

	fromFile atomic.Pointer[hostCopy] // nil once shard 0 has answered
	path     string                   // may be empty
	saved    int                      // how many entries the file has; only save uses it
	saves    gather.Turns
}

// A hostCopy covers the holder numbers up to one. It has no entry for those that have no host,
// because each cold start leaves out thousands.
type hostCopy struct {
	last    uint32
	entries []hostEntry // by rising number
}

type hostEntry struct {
	number uint32
	host   string
}

// from returns the entries from a number on.
func (c *hostCopy) from(number uint32) []hostEntry {
	i := sort.Search(len(c.entries), func(i int) bool { return c.entries[i].number >= number })
	return c.entries[i:]
}

// lookUp returns the host of a holder, and whether the copy covers its number.
func (c *hostCopy) lookUp(number uint32) (host string, covered bool) {
	if rest := c.from(number); len(rest) > 0 && rest[0].number == number {
		return rest[0].host, true
	}
	return "", number <= c.last
}

// extended returns the copy with the hosts of the next numbers.
func (c hostCopy) extended(hosts []string) *hostCopy {
	for _, host := range hosts {
		c.last++
		if host != "" {
			c.entries = append(c.entries, hostEntry{c.last, host})
		}
	}
	return &c
}

func newHosts(catalog Catalog) *hosts {
	h := &hosts{catalog: catalog}
	h.copy.Store(&hostCopy{})
	return h
}

// lookUp returns the host of a holder, unless only shard 0 can say.
func (h *hosts) lookUp(number uint32) (host string, known bool) {
	fromFile := h.fromFile.Load()
	host, known = h.copy.Load().lookUp(number)
	if known || fromFile == nil {
		return host, known
	}
	host, _ = fromFile.lookUp(number)
	return host, host != ""
}

// of returns the host of a holder, or "" if there is no such holder.
func (h *hosts) of(ctx context.Context, number uint32) (string, error) {
	// Ask up to twice, because the first answer may come from a shared request that was sent before
	// the holder existed.
	var err error
	for asked := 0; ; asked++ {
		if host, covered := h.lookUp(number); covered {
			return host, nil
		} else if asked == 2 || err != nil {
			return "", err
		}
		_, err = h.follow(ctx)
	}
}

// page returns the part of the copy that follows a holder.
func (h *hosts) page(after uint32) *api.ListHostsResponse {
	const size = 2048
	known := h.copy.Load()
	if after >= known.last {
		return &api.ListHostsResponse{}
	}
	last := after + min(known.last-after, ids.HoldersInPage)
	entries := known.from(after + 1)
	if len(entries) >= size {
		last = min(last, entries[size-1].number)
	}
	hosts := make([]string, last-after)
	for _, e := range entries {
		if e.number > last {
			break
		}
		hosts[e.number-after-1] = e.host
	}
	return &api.ListHostsResponse{Hosts: hosts, More: last < known.last}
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
		return err
	}
	h.fromFile.Store(nil)
	h.saves.Join(h.save) // No caller waits for that, because the disk may hang.
	return nil
}

func (h *hosts) extend(fromCopy bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	for {
		known := h.copy.Load()
		page, err := h.catalog.ListHosts(ctx, &api.ListHostsRequest{AfterHolder: known.last, FromCopy: fromCopy})
		if err != nil {
			return err
		}
		h.copy.Store(known.extended(page.Hosts))
		if !page.More {
			return nil
		}
	}
}
