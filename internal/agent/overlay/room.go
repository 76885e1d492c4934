package overlay

import "math/bits"

// This file tells the disk's budget what the deltas take; see package room.

// deltaOverhead is about what a new delta takes of the disk: its header, a page of its map, and the inventory.
const deltaOverhead = 3 * pageSize

// checkWrite makes room for a write to a range, or returns an error if that is beyond the Overlay's share of the disk.
// A capture may go beyond that share. A checkpoint's small files, such as a VM's state, are never refused, and nor is a write that
// nobody would make again. Unless it fails, the caller must call end after the write.
func (d *delta) checkWrite(from, to int64) (end func(), err error) {
	share, growth := d.dir.budget.disk, d.unwrittenIn(from, to)
	isFrozen := d.generation.frozen.Load()
	isCapturedMemory := d.name == d.dir.budget.memoryFile && d.priority != unrepeatable
	switch {
	case d.priority == ordinary && !isFrozen:
		return func() {}, share.Admit(growth, d.generation.written.Load())
	case d.priority == duringCapture && !isFrozen, isCapturedMemory:
		return share.Disk().AdmitCapture(growth)
	}
	share.Disk().Take(growth)
	return func() {}, nil
}

// countWritten notes that the delta's Written blocks have grown by some bytes, which may be negative.
func (d *delta) countWritten(bytes int64) {
	d.generation.written.Add(bytes)
	if d.isLinked {
		return
	}
	if b := d.dir.budget; d.name == b.memoryFile {
		b.disk.CountCaptured(bytes)
	} else {
		b.disk.CountWritten(bytes)
	}
}

// unwrittenIn returns the size of the blocks that a range touches, and that are not Written.
func (d *delta) unwrittenIn(from, to int64) (bytes int64) {
	for block, last := from/blockSize, (to-1)/blockSize; block <= last; {
		kind, end := d.blocks.run(block, last+1)
		if kind != Written {
			bytes += (end - block) * blockSize
		}
		block = end
	}
	return bytes
}

// writtenIn returns the size of the blocks that a part of a map marks as Written.
func writtenIn(marks []byte) (bytes int64) {
	for _, four := range marks {
		bytes += int64(bits.OnesCount8(four&uniform(Written))) * blockSize
	}
	return bytes
}

// written returns the size of all Written blocks.
func (m blockMap) written() (bytes int64) {
	for _, p := range m {
		if p != &allZeros && p != &allInherited {
			bytes += writtenIn(p[:])
		}
	}
	return bytes
}

// writtenGrowth returns by how much an edit would change the size of the Written blocks.
func (m blockMap) writtenGrowth(edited []byte, offset int64) int64 {
	p := m[offset/pageSize]
	if p == nil {
		return writtenIn(edited)
	}
	return writtenIn(edited) - writtenIn(p[offset%pageSize:][:len(edited)])
}
