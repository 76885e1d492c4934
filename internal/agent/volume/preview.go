package volume

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/client"
)

// An open waits until the bucket has its place, and then reads the chain's indexes. A preview lets those two waits overlap.

// previewPatience bounds the reading of a preview. The open's own reads join its requests, and repeat any that fail.
const previewPatience = 5 * time.Second

// readAhead brings the indexes of a preview into the cache.
func (h *holds) readAhead(preview *client.Preview) {
	h.tasks.start(func() {
		ctx, cancel := context.WithTimeout(h.tasks.ctx, previewPatience)
		defer cancel()
		if await(ctx, h.adoptedCounted) != nil {
			return
		}
		go h.cache.RequestHidden(ctx, preview)
		_, _ = h.cache.OpenChain(ctx, preview) // The open reports any error.
	})
}

// previewingFork is for the open of a new sandbox. Forks come in crowds, and only the first from a source has anything to fetch.
func (h *holds) previewingFork(host *client.Host, source string) *client.Host {
	if last := h.lastSource.Swap(&source); last != nil && *last == source {
		return host
	}
	return host.Previewing(h.readAhead)
}
