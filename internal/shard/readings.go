package shard

import (
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// An extent is how much of a layer a check reads.
type extent uint8

const (
	itsEnds extent = iota + 1
	everyByte
)

// A trust says for which layers of a check a recent reading will do. With the zero value, all are read anew.
type trust struct {
	successors []ids.Snapshot // for all of theirs
	// sharedLayers are those that the doomed snapshots need too, so that a loss among them is no reason to keep those.
	sharedLayers bool
}

// A generation of readings ends after this time, or at this size. So a reading counts for at most a day.
const (
	generationLife = 12 * time.Hour
	generationSize = 1 << 16
)

// readings remembers which layers this epoch's checks have found intact, so that a rule does not download
// a kept snapshot once for each deletion. The zero value is ready. See journal/retention-of-changes.md.
type readings struct {
	mu                sync.Mutex
	current, previous map[ids.Layer]extent
	began             time.Time // when current did
	previousEnds      time.Time
}

// covers reports whether so much of a layer has lately been read.
func (r *readings) covers(id ids.Layer, wanted extent) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age()
	return max(r.current[id], r.previous[id]) >= wanted
}

// note takes the verdicts on some layers. A layer with a bad verdict, or with none, must be read again.
func (r *readings) note(layers []schema.Layer, read extent, verdicts catalog.Verdicts) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age()
	for _, l := range layers {
		if verdicts[l.ID] {
			r.current[l.ID] = max(r.current[l.ID], read)
		} else {
			delete(r.current, l.ID)
			delete(r.previous, l.ID)
		}
	}
}

func (r *readings) age() {
	now := time.Now()
	if now.Sub(r.began) >= generationLife || len(r.current) >= generationSize {
		r.previous, r.previousEnds = r.current, r.began.Add(2*generationLife)
		r.current, r.began = map[ids.Layer]extent{}, now
	}
	if now.After(r.previousEnds) {
		r.previous = nil
	}
}
