package room

import (
	"fmt"
	"sync/atomic"
	"syscall"
)

// leastShare is what a volume may write whatever the others have taken, apart from the room for checkpoints.
const leastShare = 64 << 20

// A Share bounds one volume's unsaved writes at half of the room that the others leave. It also leaves
// room to capture the largest VM, up to half of the disk, since no VM can be saved without that.
//
// Captured memory counts as free, so that a checkpoint lowers nobody's share. It does take room, and so will the
// next capture. So the writes since the last checkpoint began may also take only half of what really is free.
type Share struct {
	disk    *Disk
	written atomic.Int64
	// credit is how much more the last look at the disk has allowed.
	credit atomic.Int64
}

// NewShare returns the Share of a volume that has no writes.
func (d *Disk) NewShare() *Share { return &Share{disk: d} }

// ExpectCaptures has all Shares leave room for a VM with so much memory, until end is called.
func (d *Disk) ExpectCaptures(memory int64) (end func()) {
	d.memories.Store(&memory, nil)
	return func() { d.memories.Delete(&memory) }
}

// largestCapture allows for two copies, as of a QEMU whose writes are not tracked.
func (d *Disk) largestCapture() (bytes int64) {
	for memory := range d.memories.Range {
		bytes = max(bytes, *memory.(*int64))
	}
	return 2 * bytes
}

// Disk returns the disk of which this is a share.
func (s *Share) Disk() *Disk { return s.disk }

// CountWritten notes that the guest's writes have grown by some bytes, which may be negative.
func (s *Share) CountWritten(bytes int64) {
	s.written.Add(bytes)
	s.disk.written.Add(bytes)
}

// CountCaptured is CountWritten for the VM's memory.
func (s *Share) CountCaptured(bytes int64) { s.disk.captured.Add(bytes) }

// Admit makes room for a guest's write that adds some bytes, or returns ENOSPC. recent is how much the volume
// has added since its last checkpoint began.
func (s *Share) Admit(bytes, recent int64) error {
	if err := s.check(bytes, recent+bytes); err != nil {
		return err
	}
	return s.disk.admit(bytes)
}

// AdmitOverhead is Admit for bytes that are not data, and so count against no share.
func (s *Share) AdmitOverhead(bytes int64) error { return s.disk.admit(bytes) }

func (s *Share) check(bytes, recent int64) error {
	written := s.written.Load() + bytes
	if bytes == 0 || s.credit.Add(-bytes) >= 0 {
		return nil
	}
	l, err := s.disk.look()
	if err != nil {
		return err
	}
	if left := leastShare - max(written, recent); left >= 0 {
		return s.checkWithinLeast(l, bytes, left)
	}
	forCaptures := min(s.disk.largestCapture(), l.size/2)
	mustLeave := max(max(written, forCaptures)-s.disk.captured.Load(), recent)
	available := s.disk.available(l, mustLeave+bytes+2*lookEvery)
	spare := (available - bytes - mustLeave) / 2
	s.credit.Store(min(spare, lookEvery))
	if spare < 0 {
		return fmt.Errorf("%w: the volume's %d MiB of unsaved writes are its share of the host's disk; take a checkpoint",
			syscall.ENOSPC, max(written, recent)>>20)
	}
	return nil
}

// checkWithinLeast is check for a write after which so much is left of leastShare. Such writes leave half as much for
// captures as others do, so greedy volumes cannot stop them. They leave at most a quarter of the agent's own
// room, because no checkpoint frees what other programs have.
func (s *Share) checkWithinLeast(l look, bytes, left int64) error {
	d := s.disk
	oneCopy, captured := d.largestCapture()/2+l.reserve, d.captured.Load()
	available := d.available(l, oneCopy+bytes+2*lookEvery)
	own := available + d.written.Load() + captured
	spare := available - bytes - max(0, min(oneCopy, own/4)-captured)
	s.credit.Store(min(spare/2, l.step(), left))
	if spare >= 0 {
		return nil
	}
	return ErrFull
}
