package hosts

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// An agent numbers its heartbeats, and after a reboot it compares the highest number with its disk's.
// If the disk's is lower, it is a clone, and must not fence the original.

// storeBeatsEvery is how much of that count a failover can lose. A holder that falls silent has its number stored at once.
const storeBeatsEvery = 10 * time.Minute

// Beat returns the highest number that a holder's heartbeats have carried to this leader.
func (w *Detector) Beat(holder uint32) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.beats[holder]
}

// storeBeats writes the numbers that are due to the rows. Only look calls it.
func (w *Detector) storeBeats(ctx context.Context, all []schema.Watched) error {
	now := w.clock.Monotonic()
	allAreDue := now-w.beatsStored > storeBeatsEvery
	var due []uint32
	for _, h := range all {
		unheard, _ := w.Unheard(h.Number)
		isDue := allAreDue || unheard > quietBeats*w.interval
		if isDue && w.Beat(h.Number) > h.Beat {
			due = append(due, h.Number)
		}
	}
	for some := range slices.Chunk(due, batch) {
		if err := w.arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
			for _, holder := range some {
				registry.NoteBeat(tx, holder, w.Beat(holder))
			}
		}); err != nil {
			return err
		}
	}
	if allAreDue {
		w.beatsStored = now
	}
	return nil
}
