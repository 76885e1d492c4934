package tables

import (
	"slices"

	"github.com/tidemark/tidemark/internal/engine"
)

// An Overlay shows committed rows with uncommitted writes on top, so that a decision can build on
// earlier ones without waiting for their commit. The writes are in groups, each of which becomes
// one batch. An Overlay implements engine.QuickReader, and is not safe for concurrent use. Nothing
// may be written during a scan.
type Overlay struct {
	committed engine.QuickReader
	pages     pool
	groups    []*group // oldest first; the last is the open group
	spare     *group

	// undos has the changes that the writes since the last Keep have replaced in the open group, in
	// the order of those writes. Each is itself stored as a change, since there may have been none.
	undos  rowList
	change []byte

	// These belong to the running Follow.
	step, stepOverChanges func(value []byte) []byte
	endedAtDeletion       bool
}

// NewOverlay returns an overlay with one empty group.
func NewOverlay(committed engine.Reader) *Overlay {
	o := &Overlay{committed: engine.Quick(committed)}
	o.groups = []*group{newGroup(&o.pages)}
	o.stepOverChanges = func(value []byte) []byte { return o.followChanges(o.step(value)) }
	return o
}

func (o *Overlay) open() *group { return o.groups[len(o.groups)-1] }

// Put writes a row in the open group. It copies both slices.
func (o *Overlay) Put(key, value []byte) { o.write(key, value, true) }

// Delete deletes a row in the open group.
func (o *Overlay) Delete(key []byte) { o.write(key, nil, false) }

func (o *Overlay) write(key, value []byte, present bool) {
	open := o.open()
	hash := hashOf(key)
	before, had := open.find(hash, key)
	open.mark(hash)
	o.change = appendChange(o.change[:0], before, had)
	o.undos.add(nil, key, o.change)
	o.change = appendChange(o.change[:0], value, present)
	open.put(key, o.change)
}

// Keep makes the writes so far safe from RollBack.
func (o *Overlay) Keep() { o.undos.reset() }

// RollBack undoes the writes since the last Keep or Cut.
func (o *Overlay) RollBack() {
	for i := o.undos.len() - 1; i >= 0; i-- {
		key, undo := o.undos.row(i)
		if before, had := parseChange(undo); had {
			o.open().put(key, before)
		} else {
			o.open().delete(key)
		}
	}
	o.undos.reset()
}

// Writes returns how many keys the open group has written.
func (o *Overlay) Writes() int { return int(o.open().rows) }

// Cut adds the open group's last write of each key to a batch, in the order of the keys, and opens the next group.
func (o *Overlay) Cut(batch *engine.Batch) {
	o.Keep()
	m := newMerger(nil, nil)
	defer m.close()
	for more := true; more; m.from = m.changes.appendSuccessor(m.from[:0]) {
		more = o.open().collect(&m.changes, span{from: m.from}, largestChunk)
		for i := range m.changes.len() {
			key, change := m.changes.row(i)
			if value, present := parseChange(change); present {
				batch.Add(engine.Put, key, value)
			} else {
				batch.Add(engine.Delete, key, nil)
			}
		}
	}
	next := o.spare
	o.spare = nil
	if next == nil {
		next = newGroup(&o.pages)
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
	m := newMerger(nil, nil)
	defer m.close()
	for _, g := range o.groups {
		g.collect(&m.changes, span{from: from, to: to, bounded: true}, 1)
		if m.changes.len() > 0 {
			return true
		}
	}
	return false
}

// latest returns the last change of a key.
func (o *Overlay) latest(key []byte) (change []byte, changed bool) {
	hash := hashOf(key)
	for i := len(o.groups) - 1; i >= 0 && !changed; i-- {
		change, changed = o.groups[i].find(hash, key)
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

// Count implements engine.QuickReader.
func (o *Overlay) Count(prefix []byte, limit int) (int, error) {
	for _, g := range o.groups {
		if g.count(prefix, 1) > 0 {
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
		covered, more := m.readChanges(&groups[last].forest, span{from: m.from, to: to, bounded: true}, limit)
		if err := o.scan(groups[:last], covered.from, covered.to, m.visitRow); err != nil {
			return err
		}
		m.finishChunk(covered)
		if m.stopped || !more {
			return nil
		}
	}
}
