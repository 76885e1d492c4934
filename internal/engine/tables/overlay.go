package tables

import (
	"bytes"
	"slices"

	"github.com/tidemark/tidemark/internal/engine"
)

// An Overlay shows committed rows with uncommitted writes on top, so that a decision can build on
// earlier ones without waiting for their commit. The writes are in groups, each of which becomes
// one batch. An Overlay implements engine.QuickReader, and is not safe for concurrent use. Nothing
// may be written during a scan.
type Overlay struct {
	committed engine.QuickReader
	groups    []*group // oldest first; the last is the open group
	spare     *group
	undos     []undo // of the writes since the last Keep

	// These belong to the running Follow.
	step, stepOverChanges func(value []byte) []byte
	endedAtDeletion       bool
}

// NewOverlay returns an overlay with one empty group.
func NewOverlay(committed engine.Reader) *Overlay {
	o := &Overlay{committed: engine.Quick(committed)}
	o.groups = []*group{new(group)}
	o.stepOverChanges = func(value []byte) []byte { return o.followChanges(o.step(value)) }
	return o
}

func (o *Overlay) open() *group { return o.groups[len(o.groups)-1] }

// Put writes a row in the open group. It copies both slices.
func (o *Overlay) Put(key, value []byte) { o.write(key, value, true) }

// Delete deletes a row in the open group.
func (o *Overlay) Delete(key []byte) { o.write(key, nil, false) }

func (o *Overlay) write(key, value []byte, present bool) {
	o.undos = append(o.undos, o.open().write(key, value, present))
}

// Keep makes the writes so far safe from RollBack.
func (o *Overlay) Keep() { o.undos = o.undos[:0] }

// RollBack undoes the writes since the last Keep or Cut.
func (o *Overlay) RollBack() {
	for _, u := range slices.Backward(o.undos) {
		o.open().undo(u)
	}
	o.Keep()
}

// Writes returns how many keys the open group has written.
func (o *Overlay) Writes() int { return o.open().rows }

// Cut adds the open group's last write of each key to a batch, in the order of the keys, and opens the next group.
func (o *Overlay) Cut(batch *engine.Batch) {
	o.Keep()
	for key, change := range o.open().from(nil) {
		if value, present := parseChange(change); present {
			batch.Add(engine.Put, key, value)
		} else {
			batch.Add(engine.Delete, key, nil)
		}
	}
	next := o.spare
	o.spare = nil
	if next == nil {
		next = new(group)
	}
	o.groups = append(o.groups, next)
}

// Forget drops the oldest group that has been cut, once the committed rows have its writes.
func (o *Overlay) Forget() {
	o.spare = o.groups[0]
	o.spare.clear()
	o.groups = slices.Delete(o.groups, 0, 1)
}

// Uncommitted reports whether any group has written a key in [from, to).
func (o *Overlay) Uncommitted(from, to []byte) bool {
	for _, g := range o.groups {
		if key := g.next(from); key != nil && bytes.Compare(key, to) < 0 {
			return true
		}
	}
	return false
}

// latest returns the last change of a key.
func (o *Overlay) latest(key []byte) (change []byte, changed bool) {
	for i := len(o.groups) - 1; i >= 0 && !changed; i-- {
		change, changed = o.groups[i].find(key)
	}
	return change, changed
}

// Get implements engine.Reader.
func (o *Overlay) Get(key []byte) ([]byte, bool, error) { return o.AppendValue(nil, key) }

// AppendValue implements engine.QuickReader.
func (o *Overlay) AppendValue(buffer, key []byte) ([]byte, bool, error) {
	change, changed := o.latest(key)
	if !changed {
		return o.committed.AppendValue(buffer, key)
	}
	value, present := parseChange(change)
	return append(buffer, value...), present, nil
}

// Prefetch implements engine.Prefetcher.
func (o *Overlay) Prefetch(keys [][]byte) { engine.Prefetch(o.committed, keys) }

// Count implements engine.QuickReader.
func (o *Overlay) Count(prefix []byte, limit int) (int, error) {
	for _, g := range o.groups {
		if bytes.HasPrefix(g.next(prefix), prefix) {
			byScanning := engine.Quick(struct{ engine.Reader }{o})
			return byScanning.Count(prefix, limit)
		}
	}
	return o.committed.Count(prefix, limit)
}

// Follow implements engine.QuickReader.
func (o *Overlay) Follow(key []byte, step func(value []byte) []byte) (found bool, err error) {
	o.step = step
	o.endedAtDeletion = false
	found = true
	key = o.followChanges(key)
	if key != nil {
		found, err = o.committed.Follow(key, o.stepOverChanges)
	}
	return found && !o.endedAtDeletion, err
}

// followChanges follows rows for as long as they are uncommitted, and returns the key of the next one.
func (o *Overlay) followChanges(key []byte) []byte {
	for key != nil {
		change, changed := o.latest(key)
		if !changed {
			return key
		}
		value, present := parseChange(change)
		if !present {
			o.endedAtDeletion = true
			return nil
		}
		key = o.step(value)
	}
	return nil
}

// Scan implements engine.Reader.
func (o *Overlay) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return o.scan(o.groups, from, to, visit)
}

// scan merges the last of some groups with all that is under it, a chunk of its changes at a time.
func (o *Overlay) scan(groups []*group, from, to []byte, visit func(key, value []byte) bool) error {
	if string(from) >= string(to) {
		return nil
	}
	if len(groups) == 0 {
		return o.committed.Scan(from, to, visit)
	}
	last := len(groups) - 1
	m := newMerger(from, visit)
	defer m.close()
	for limit := firstChunk; ; limit = min(4*limit, largestChunk) {
		covered, more := m.readChanges(groups[last], span{from: m.from, to: to, bounded: true}, limit)
		if err := o.scan(groups[:last], covered.from, covered.to, m.visitRow); err != nil {
			return err
		}
		m.finishChunk(covered)
		if m.stopped || !more {
			return nil
		}
	}
}
