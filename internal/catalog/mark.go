package catalog

import (
	"math"
	"slices"
)

// linkGrace is how long the mark leaves a pending link to get its first child.
const linkGrace = 10_000

// A MarkPage is what the full mark found in one page of layers.
type MarkPage struct {
	Tips []uint64 // layers and links that nothing refers to
	Last uint64   // the last serial seen
	Seen int
}

// Mark traces one page of layers. Every reference is a row under the layer
// that it keeps, and layers form a forest, so a layer is out of reach of all
// heads and holds exactly if every path down from it ends in a tip with no
// reference. The mark finds those tips by reading three tables side by side,
// with no memory of other pages, and Condemn works up from them.
//
// Its reads are not from one moment, so it may be wrong either way (I5).
func (c Committed) Mark(after uint64, limit int) MarkPage {
	var page MarkPage
	var candidates []uint64
	horizon := c.State().Horizon
	page.Seen = c.scan(layerKey(after+1), in(tableLayer).end(), limit, func(k key, data []byte) {
		page.Last = k.lastSerial()
		if len(data) == 0 || !LayerState(data[0]).usable() {
			return
		}
		if LayerState(data[0]) == Open {
			if l := (Layer{ID: c.layerID(page.Last)}); c.decode(k, data, &l) && l.isLink && horizon < l.born+linkGrace {
				return
			}
		}
		candidates = append(candidates, page.Last)
	})
	page.Tips = c.unreferenced(tableHeld, c.unreferenced(tableKeeper, candidates))
	return page
}

// unreferenced returns those of the sorted serials with no row in a table of references.
func (v *View) unreferenced(table byte, serials []uint64) []uint64 {
	if len(serials) == 0 {
		return nil
	}
	var left []uint64
	v.scan(in(table).serial(serials[0]), in(table).serial(serials[len(serials)-1]).end(), math.MaxInt, func(k key, _ []byte) {
		for kept := k.serialAt(1); len(serials) > 0 && serials[0] <= kept; serials = serials[1:] {
			if serials[0] < kept {
				left = append(left, serials[0])
			}
		}
	})
	return append(left, serials...)
}

// Propose queues the tips that the full mark found, and returns the place of
// the last. While the collector is paused it does nothing, and returns 0.
func (tx *Tx) Propose(tips []uint64) (place uint64) {
	if tx.State.WhyPaused() != "" {
		return 0
	}
	for _, serial := range tips {
		place = tx.propose(serial, reason{cause: marked}, tx.env.Now)
	}
	return place
}

// StillProposed reports whether the proposal at a place waits for its recheck.
func (v *View) StillProposed(place uint64) bool { return v.has(in(tableProposed).serial(place)) }

// Checkpoint records how far a pass has come, so that the next arbiter
// resumes it. An after of 0 ends the pass.
func (tx *Tx) Checkpoint(p *Pass, after uint64, seen int) {
	if p.After == 0 {
		p.Began, p.Seen = tx.env.Now, 0
	}
	p.After, p.Seen = after, p.Seen+int64(seen)
	if after == 0 {
		p.Finished, p.LastMillis, p.Seen = p.Finished+1, max(tx.env.Now-p.Began, 0), 0
	}
}

// Garbage is what a dry run has found so far. It grows with the garbage, not
// with the catalog. A hold that is put in it counts as released.
type Garbage map[uint64]bool

// Trace adds a tip to the garbage, with every ancestor that only garbage
// keeps, and returns the layers that it added.
func (v *View) Trace(tip uint64, garbage Garbage) []Layer {
	var added []Layer
	for serial := tip; serial != 0 && !garbage[serial] && v.onlyKeptBy(serial, garbage); {
		l, found := v.row(serial)
		if !found {
			break
		}
		garbage[serial], added, serial = true, append(added, l), l.keeps
	}
	return slices.DeleteFunc(added, func(l Layer) bool { return l.isLink })
}

func (v *View) onlyKeptBy(serial uint64, garbage Garbage) bool {
	only, keepers := true, in(tableKeeper).serial(serial)
	v.fail(v.rows.Scan(keepers, keepers.end(), func(k, _ []byte) bool {
		only = len(k) > len(keepers) && k[len(keepers)] == byChild && garbage[key(k).lastSerial()]
		return only
	}))
	if held := in(tableHeld).serial(serial); only {
		v.fail(v.rows.Scan(held, held.end(), func(k, _ []byte) bool {
			only = garbage[key(k).lastSerial()]
			return only
		}))
	}
	return only
}

// Layers reads up to limit layers in every state, in order. It also returns
// the last serial seen, which may be a link's, or 0 at the end of the table.
func (v *View) Layers(after uint64, limit int) (layers []Layer, last uint64) {
	layers = make([]Layer, 0, limit)
	var l Layer // it escapes, so there is one for all rows
	seen := v.scan(layerKey(after+1), in(tableLayer).end(), limit, func(k key, data []byte) {
		last = k.lastSerial()
		if l = (Layer{ID: v.layerID(last)}); v.decode(k, data, &l) && !l.isLink {
			layers = append(layers, l)
		}
	})
	if seen < limit {
		last = 0
	}
	return layers, last
}
