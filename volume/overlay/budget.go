package overlay

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"syscall"
)

const (
	// DefaultMapBytes is the default of Options.MapBytes. It is enough for changes all over 2 TiB.
	DefaultMapBytes = 128 << 20

	// An Overlay may have maxDeltas, but only one part in descriptorShare of the process's descriptors.
	maxDeltas           = 4096
	descriptorsPerDelta = 3
	descriptorShare     = 4
)

// A budget bounds what one Overlay takes of the resources that all of a process's share. Only changes
// to the newest generation are refused, so a checkpoint can always be made, and frees what it includes.
type budget struct {
	maxMapBytes, maxDeltas int64
	mapBytes, deltas       atomic.Int64
	sumsBytes              atomic.Int64 // on the tmpfs; see sums.checkRoom
	reserveUsers           atomic.Int64
}

func newBudget(mapBytes int64) *budget {
	b := &budget{maxMapBytes: cmp.Or(mapBytes, DefaultMapBytes), maxDeltas: maxDeltas}
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err == nil {
		b.maxDeltas = int64(min(maxDeltas, descriptors.Cur/descriptorShare/descriptorsPerDelta))
	}
	return b
}

// UseReserve raises the bounds on maps and on changed files by half, until done is called. It is for
// the changes without which no checkpoint could be made, since only a checkpoint frees the budget.
func (o *Overlay) UseReserve() (done func()) {
	o.dir.budget.reserveUsers.Add(1)
	return func() { o.dir.budget.reserveUsers.Add(-1) }
}

// withReserve returns what a bound is at this moment.
func (b *budget) withReserve(bound int64) int64 {
	if b.reserveUsers.Load() > 0 {
		return bound + bound/2
	}
	return bound
}

// count adds a delta to the budget with a sign of 1, and takes it off with -1.
func (b *budget) count(d *delta, sign int64) {
	b.deltas.Add(sign)
	b.mapBytes.Add(sign * d.blocks.cost())
}

// checkDelta returns an error if there is no room for another delta. A removal gets more, because
// it can be the way out of a checkpoint that fails.
func (b *budget) checkDelta(removes bool) error {
	limit := b.withReserve(b.maxDeltas)
	if removes {
		limit += limit / 4
	}
	if b.deltas.Load() >= limit {
		return fmt.Errorf("%w: the volume has changed %d files since its last checkpoint; take one", syscall.ENOSPC, limit)
	}
	return nil
}

// checkMap returns an error if the block maps may not grow by so many bytes.
func (b *budget) checkMap(growth int64) error {
	if growth > 0 && b.mapBytes.Load()+growth > b.withReserve(b.maxMapBytes) {
		return fmt.Errorf("%w: the volume's changes are so scattered that their maps take %d MiB; take a checkpoint", syscall.ENOSPC, b.maxMapBytes>>20)
	}
	return nil
}
