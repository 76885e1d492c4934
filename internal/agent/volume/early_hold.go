package volume

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/client"
)

// An open waits until the bucket has its place, and then reads the chain's indexes. Its early hold lets those two waits overlap.

// readAheadPatience bounds the reading under an early hold. The open's own reads join its requests, and repeat any that fail.
const readAheadPatience = 5 * time.Second

// readAhead brings the indexes of an early hold's chain into the cache.
func (h *holds) readAhead(early *client.EarlyHold) {
	h.tasks.start(func() {
		ctx, cancel := context.WithTimeout(h.tasks.ctx, readAheadPatience)
		defer cancel()
		if await(ctx, h.adoptedCounted) != nil {
			return
		}
		go h.cache.RequestHidden(ctx, early)
		_, _ = h.cache.OpenChain(ctx, early) // The open reports any error.
	})
}
