package collector

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/store"
)

// The listing has the right size, and the store denies the checksum.
func TestTheFirstWalkAfterAForcedStartVerifiesNewObjects(t *testing.T) {
	for written, wantDropped := range map[int64]int64{-1: 0, 1: 1} { // after the horizon
		c := withGarbage(t, nil)
		must(t, c.do(t.Context(), func(tx *catalog.Tx) { tx.EnterEra(1) }))
		view := c.Arbiter.Committed()
		state := view.State()
		layers, _ := view.Layers(0, 1)
		layers[0].Filler = false
		id := layers[0].ID
		objects := map[uint64]store.Listed{id.Serial: {ID: id, Written: state.Horizon + written}}
		_, err := newWalk(c, 0, state).compare(t.Context(), layers, objects)
		must(t, err)
		if dropped := view.State().Recovery.Layers; dropped != wantDropped {
			t.Errorf("written %d ms after the horizon, %d layers were dropped", written, dropped)
		}
	}
}
