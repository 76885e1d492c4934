package catalog

import (
	"math"

	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// linkGrace is how many milliseconds the mark gives a pending link to get its first child.
const linkGrace = 10_000

// A MarkPage is what the full mark found in one page of layers.
type MarkPage struct {
	Leaves []uint64 // layers and links that nothing refers to
	Last   uint64   // the last serial seen
	Seen   int
}

// Mark is the full mark, for one page of layers. It finds any garbage that was not proposed when
// its last reference ended. Layers form a forest, so every dead branch ends in a leaf that has no
// reference at all. Mark finds those leaves by reading the layers and both tables of references
// side by side, and Condemn works upwards from them.
//
// Its reads are not from one moment, so it may miss garbage or propose a live layer (I5).
func (c Committed) Mark(after uint64, limit int) MarkPage {
	var page MarkPage
	var candidates []uint64
	horizon := c.State().Horizon
	page.Seen = c.Scan(schema.LayerKey(after+1), schema.Table(schema.TableLayer).End(), limit, func(k schema.Key, data []byte) {
		page.Last = k.LastSerial()
		// A row begins with its state, so most rows need not be decoded.
		if len(data) == 0 || !schema.LayerState(data[0]).Usable() {
			return
		}
		if schema.LayerState(data[0]) == schema.Open {
			l := schema.Layer{ID: c.LayerID(page.Last)}
			decoded := c.DecodeRow(k, data, &l)
			if decoded && l.IsLink && horizon < l.Born+linkGrace {
				return
			}
		}
		candidates = append(candidates, page.Last)
	})
	page.Leaves = unreferenced(c.View, schema.TableHeld, unreferenced(c.View, schema.TableReference, candidates))
	return page
}

// unreferenced returns those of the sorted serials with no row in a table of references.
func unreferenced(v *schema.View, table byte, serials []uint64) []uint64 {
	if len(serials) == 0 {
		return nil
	}
	var left []uint64
	from := schema.Table(table).Serial(serials[0])
	to := schema.Table(table).Serial(serials[len(serials)-1]).End()
	v.Scan(from, to, math.MaxInt, func(k schema.Key, _ []byte) {
		kept := k.SerialAt(1)
		for len(serials) > 0 && serials[0] <= kept {
			if serials[0] < kept {
				left = append(left, serials[0])
			}
			serials = serials[1:]
		}
	})
	return append(left, serials...)
}

// Propose queues the leaves that the full mark found, and returns the place of
// the last. While the collector is paused it does nothing, and returns 0.
func (tx *Tx) Propose(leaves []uint64) (place uint64) {
	if tx.State.WhyPaused() != "" {
		return 0
	}
	for _, serial := range leaves {
		place = tx.ProposeRow(serial, schema.Reason{Cause: schema.CauseMarked}, tx.Env.Now)
	}
	return place
}
