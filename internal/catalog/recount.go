package catalog

import (
	"bytes"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// Condemn goes by a layer's reference rows. Those are an index, and a bug in a rule or in an engine could lose one.
// So before anything is deleted, a recount reads the layers, snapshots, holds, trash and sandboxes themselves,
// and checks that none rests on what was condemned (I5). See journal/recount.md.

// A Recount goes round and round those tables, a page at a time. What has been condemned joins it
// wherever it is, and is cleared when it gets there again. The zero value is ready for use.
type Recount struct {
	proof   Recounted
	waiting []cohort
	at      lapPosition

	// suspects counts the cohorts that have each serial. The filter has a bit for each, and spares most rows the map.
	suspects map[uint64]int
	filter   []uint64
	filled   int // how many serials were added to the filter
}

// A cohort is the layers and links that joined at one moment.
type cohort struct {
	serials []uint64
	below   uint64 // their places in the queues are lower
	joined  lapPosition
	since   time.Duration
}

type lapPosition struct {
	tables int        // how many have been finished
	from   schema.Key // in the next table, or nil at its start
}

// hasLapped reports whether all rows have been read since an earlier position.
func (p lapPosition) hasLapped(earlier lapPosition) bool {
	finished := p.tables - earlier.tables
	if finished == len(schema.RestingTables) {
		return bytes.Compare(p.from, earlier.from) >= 0
	}
	return finished > len(schema.RestingTables)
}

// Proof returns what has been cleared so far.
func (r *Recount) Proof() Recounted { return r.proof }

// Busy reports whether anything has joined, and has yet to be cleared.
func (r *Recount) Busy() bool { return len(r.waiting) > 0 }

// Waited returns for how long the oldest of those has been waiting, or 0. The time affects nothing else.
func (r *Recount) Waited(now time.Duration) time.Duration {
	if !r.Busy() {
		return 0
	}
	return now - r.waiting[0].since
}

// Admit lets up to limit newly condemned layers join, and as many links. It reports whether there may be more.
func (r *Recount) Admit(c Committed, now time.Duration, limit int) (more bool) {
	from := max(r.proof.below, 1)
	if r.Busy() {
		from = r.waiting[len(r.waiting)-1].below
	} else {
		r.at = lapPosition{}
	}
	state := c.State() // This comes first, so the queues have every entry below its counter.
	next := cohort{below: max(state.NextSerial(), from), joined: r.at, since: now}
	for _, queue := range []byte{schema.TableCondemned, schema.TableDyingLink} {
		entries := c.Queue(queue, schema.Span{After: from - 1, Through: next.below - 1}, limit)
		for _, q := range entries {
			next.serials = append(next.serials, q.Serial)
		}
		if len(entries) == limit {
			next.below = entries[limit-1].Place + 1
			more = true
		}
	}
	if c.Err() != nil || len(next.serials) == 0 {
		return false
	}
	if r.suspects == nil {
		r.suspects = map[uint64]int{}
	}
	for _, serial := range next.serials {
		r.suspects[serial]++
	}
	r.addToFilter(next.serials)
	r.waiting = append(r.waiting, next)
	return more
}

// addToFilter keeps at most one bit in 64 set. A full filter is made again, without the serials that have left.
func (r *Recount) addToFilter(serials []uint64) {
	r.filled += len(serials)
	if r.filled > len(r.filter) {
		serials = slices.Collect(maps.Keys(r.suspects))
		r.filled = len(serials)
		r.filter = make([]uint64, 2<<bits.Len(uint(len(serials))))
	}
	for _, serial := range serials {
		*r.word(serial) |= 1 << (serial % 64)
	}
}

// word takes no hash, so that the parents of neighbouring rows share a line of the processor's cache.
func (r *Recount) word(serial uint64) *uint64 { return &r.filter[serial/64&uint64(len(r.filter)-1)] }

func (r *Recount) isSuspect(serial uint64) bool {
	return *r.word(serial)&(1<<(serial%64)) != 0 && r.suspects[serial] > 0
}

// Read reads up to limit more rows, and returns how many. It also returns the references that
// it has found to be lost. No proof from this Recount lets their layers go.
func (r *Recount) Read(c Committed, limit int) (seen int, lost []schema.Reference) {
	for r.Busy() && seen < limit {
		n, found, counts := r.readTable(c, limit-seen)
		seen += n
		lost = append(lost, found...)
		if !counts {
			break
		}
		r.clearCohorts()
	}
	return seen, lost
}

// readTable goes on in the present table. If its reading does not count, it stays where it was.
func (r *Recount) readTable(c Committed, limit int) (seen int, lost []schema.Reference, counts bool) {
	table := schema.RestingTables[r.at.tables%len(schema.RestingTables)]
	from := r.at.from
	if from == nil {
		from = r.startOf(table)
	}
	var resting []schema.Key
	next := lapPosition{tables: r.at.tables + 1}
	c.Skim(from, schema.Table(table).End(), func(k, data []byte) bool {
		if r.isSuspect(schema.ReferenceOf(k, data).Layer) {
			resting = append(resting, slices.Clone(k))
		}
		seen++
		if seen == limit {
			next = lapPosition{r.at.tables, append(slices.Clone(k), 0)}
		}
		return seen < limit
	})
	lost, counts = c.lostReferences(resting)
	if !counts || c.Err() != nil {
		return seen, nil, false
	}
	for _, reference := range lost {
		if !r.proof.Keeps(reference.Layer) {
			r.proof.kept = append(slices.Clip(r.proof.kept), reference.Layer)
		}
	}
	r.at = next
	return seen, lost, true
}

// startOf leaves out the rows that are older than all suspects, since nothing is older than what it rests on.
func (r *Recount) startOf(table byte) schema.Key {
	if table != schema.TableLayer && table != schema.TableSnapshot {
		return schema.Table(table)
	}
	oldest := uint64(math.MaxUint64)
	for _, waiting := range r.waiting {
		oldest = min(oldest, slices.Min(waiting.serials))
	}
	return schema.Table(table).Serial(oldest)
}

// lostReferences judges rows that were seen to rest on condemned layers. That is in order while
// an accepted loss is being dropped, so it cannot tell until the drop is finished (I13).
func (c Committed) lostReferences(resting []schema.Key) (lost []schema.Reference, canTell bool) {
	if len(resting) == 0 {
		return nil, true
	}
	drop := c.State().Drop
	if drop.UnderWay {
		return nil, false
	}
	for _, k := range resting {
		data, _ := c.GetBytes(k) // The drop may have just ended it.
		reference := schema.ReferenceOf(k, data)
		mayHaveOutlivedItsBase := reference.Kind == schema.BySandbox && reference.By < drop.Version
		if reference.Layer != 0 && !mayHaveOutlivedItsBase {
			lost = append(lost, reference)
		}
	}
	return lost, true
}

func (r *Recount) clearCohorts() {
	for r.Busy() && r.at.hasLapped(r.waiting[0].joined) {
		for _, serial := range r.waiting[0].serials {
			r.suspects[serial]--
			if r.suspects[serial] == 0 {
				delete(r.suspects, serial)
			}
		}
		r.proof = Recounted{below: r.waiting[0].below, kept: r.proof.kept}
		r.waiting = r.waiting[1:]
	}
}
