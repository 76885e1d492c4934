package collector

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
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

// A strewn store has only strays, and counts the questions about them.
type strewn struct {
	littered
	strays, asked int
}

func (s *strewn) List(_ context.Context, after ids.Layer, spread int) (listed []store.Listed, more bool, _ error) {
	for serial := after.Serial + 1; spread == 0 && serial <= uint64(s.strays); serial++ {
		listed = append(listed, store.Listed{ID: ids.Layer{Serial: serial}})
	}
	return listed, false, nil
}

func (s *strewn) Exists(context.Context, ids.Layer) (bool, error) {
	s.asked++
	return true, nil
}

// A restore leaves as many as were written since the backup. A step that asks
// about all would run out of time, and begin again, for ever.
func TestManyStraysHoldUpNeitherAStepNorSettling(t *testing.T) {
	for _, wentBack := range []bool{false, true} {
		c, bucket := withGarbage(t, nil), &strewn{strays: 5000}
		c.Store = bucket
		want := bucket.strays
		if wentBack {
			must(t, c.do(t.Context(), func(tx *catalog.Tx) { tx.EnterEra(1) }))
			want = 0
		}
		for r := (&reconcile{Collector: c}); ; {
			before := bucket.asked
			_, err := r.step(t.Context())
			if must(t, err); bucket.asked-before > 200 {
				t.Fatalf("one step made %d requests in a row", bucket.asked-before)
			} else if r.walk == nil {
				break
			}
		}
		if state := c.Arbiter.Committed().State(); bucket.asked != want || !state.Recovery.Walked() {
			t.Errorf("after %d requests, and not %d, the state is %+v", bucket.asked, want, state)
		}
	}
}
