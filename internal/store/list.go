package store

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Cursor is a place in the listing of one shard and hash prefix.
type Cursor struct {
	After      ids.Layer
	HashPrefix int
}

// A Listing is what List returned for a cursor.
type Listing struct {
	Listed []Listed
	More   bool
	Err    error
}

// ListEach is List for several cursors in parallel. It repeats a request that fails, with pauses,
// because a store that is asked for many pages often says to slow down.
func (l *Layers) ListEach(ctx context.Context, from []Cursor) []Listing {
	const firstPause, lastPause = 100 * time.Millisecond, time.Second
	pages := make([]Listing, len(from))
	inParallel(len(from), func(i int) {
		page := &pages[i]
		for pause := firstPause; ; pause *= 2 {
			page.Listed, page.More, page.Err = l.List(ctx, from[i].After, from[i].HashPrefix)
			if page.Err == nil || pause > lastPause || !clock.Sleep(ctx, pause) {
				return
			}
		}
	})
	return pages
}
