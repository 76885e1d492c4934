package overlay

import (
	"fmt"
	"math/bits"
	"sync/atomic"
	"syscall"
)

const (
	// leastDataBytes is what an Overlay may write whatever the others have taken, as long as the disk has room.
	leastDataBytes = 64 << 20
	// roomStep is how far an Overlay may grow before it looks at the disk again.
	roomStep = 4 << 20
	// A layer is larger than its data by less than one part in indexShare.
	indexShare = 32
)

// A diskShare bounds what one Overlay's written blocks take of the disk that all share. It may have half of what
// the others leave. So one alone never fills the disk, and leaves room to build the layer of its checkpoint.
type diskShare struct {
	used atomic.Int64
	// credit is how much more the last look at the disk has allowed.
	credit atomic.Int64
}

// checkRoom returns an error if the Overlay may not take so many more bytes of the disk.
func (d *directory) checkRoom(growth int64) error {
	share := &d.budget.disk
	wanted := share.used.Load() + growth
	if growth == 0 || wanted <= leastDataBytes {
		return nil
	}
	if credit := share.credit.Add(-growth); credit >= 0 {
		return nil
	}
	free, err := d.freeBytes()
	if err != nil {
		return err
	}
	spare := (free - growth - wanted - wanted/indexShare) / 2
	share.credit.Store(min(spare, roomStep))
	if spare < 0 {
		return fmt.Errorf("%w: the volume's %d MiB of unsaved writes are its share of the host's disk; take a checkpoint", syscall.ENOSPC, wanted>>20)
	}
	return nil
}

func (d *directory) freeBytes() (int64, error) {
	var disk syscall.Statfs_t
	err := syscall.Statfs(d.path, &disk)
	return int64(disk.Bavail) * disk.Bsize, err
}

// checkWrite returns an error if a write to a range would take the Overlay beyond its share of the disk.
// What a checkpoint needs is never refused, and nor is a write that nobody would make again.
func (d *delta) checkWrite(from, to int64) error {
	if d.priority != ordinary || d.generation.frozen.Load() {
		return nil
	}
	return d.dir.checkRoom(d.unwrittenIn(from, to))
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
