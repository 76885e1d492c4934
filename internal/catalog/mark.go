package catalog

import (
	"math"

	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// linkGrace is how long the mark leaves a pending link to get its first child.
const linkGrace = 10_000

// A MarkPage is what the full mark found in one page of layers.
type MarkPage struct {
	Leaves []uint64 // layers and links that nothing refers to
	Last   uint64   // the last serial seen
	Seen   int
}

// Mark traces one page of layers. Every reference is a row under the layer
// that it keeps, and layers form a forest, so a layer is out of reach of all
// heads and holds exactly if every path down from it ends in a leaf with no
// reference. The mark finds those leaves by reading three tables side by side,
// with no memory of other pages, and Condemn works up from them.
//
// Its reads are not from one moment, so it may be wrong either way (I5).
func (c Committed) Mark(after uint64, limit int) MarkPage {
	var page MarkPage
	var candidates []uint64
	horizon := c.State().Horizon
	page.Seen = c.Scan(schema.LayerKey(after+1), schema.Table(schema.TableLayer).End(), limit, func(k schema.Key, data []byte) {
		page.Last = k.LastSerial()
		if len(data) == 0 || !schema.LayerState(data[0]).Usable() {
			return
		}
		if schema.LayerState(data[0]) == schema.Open {
			if l := (schema.Layer{ID: c.LayerID(page.Last)}); c.DecodeRow(k, data, &l) && l.IsLink && horizon < l.Born+linkGrace {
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
	v.Scan(schema.Table(table).Serial(serials[0]), schema.Table(table).Serial(serials[len(serials)-1]).End(), math.MaxInt, func(k schema.Key, _ []byte) {
		for kept := k.SerialAt(1); len(serials) > 0 && serials[0] <= kept; serials = serials[1:] {
			if serials[0] < kept {
				left = append(left, serials[0])
			}
		}
	})
	return append(left, serials...)
}

// Propose queues the leaves that the full mark found, and returns the place of
// the last. While the collector is paused it does nothing, and returns 0.
func (tx *Tx) Propose(tips []uint64) (place uint64) {
	if tx.State.WhyPaused() != "" {
		return 0
	}
	for _, serial := range tips {
		place = tx.ProposeRow(serial, schema.Reason{Cause: schema.CauseMarked}, tx.Env.Now)
	}
	return place
}
