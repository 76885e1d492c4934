package catalog

import (
	"slices"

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
	usable := make([]uint64, 0, min(limit, 1024))
	c.Skim(schema.LayerKey(after+1), schema.Table(schema.TableLayer).End(), func(k, data []byte) bool {
		page.Seen++
		page.Last = schema.Key(k).LastSerial()
		if len(data) > 0 && schema.LayerState(data[0]).Usable() { // A row begins with its state.
			usable = append(usable, page.Last)
		}
		return page.Seen < limit
	})
	page.Leaves = slices.DeleteFunc(c.Unreferenced(usable), func(serial uint64) bool {
		l, _ := c.LayerOrLink(serial)
		isPending := l.IsLink && l.State == schema.Open
		return isPending && c.State().Horizon < l.Born+linkGrace
	})
	return page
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
