package overlay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/tidemark/tidemark/internal/agent/room"
)

const (
	// DefaultMapBytes is the default of Options.MapBytes. It is enough for changes all over 2 TiB.
	DefaultMapBytes = 128 << 20

	// An Overlay may have maxDeltas, but only one part in descriptorShare of the process's descriptors.
	maxDeltas           = 4096
	descriptorsPerDelta = 3
	descriptorShare     = 4
)

// A Pool counts what all Overlays of a process take together. Its zero value is ready for use.
type Pool struct {
	// Disk is the budget of their disk. Without one, each Overlay sees only how much is free.
	Disk *room.Disk

	mapBytes, deltas atomic.Int64
}

// A budget bounds what one Overlay takes of the resources that all of a process's share. Only changes
// to the newest generation are refused, so a checkpoint can always be made, and frees what it includes.
type budget struct {
	mapBytes, deltas quota
	disk             *room.Share
	memoryFile       string       // as Options.Volatile
	sumsBytes        atomic.Int64 // on the tmpfs; see sums.checkRoom

	mu       sync.Mutex
	captures [][]string // for each call of UseReserve that has not ended, its files
}

func newBudget(path string, o Options) *budget {
	pool := cmp.Or(o.Pool, &Pool{})
	b := &budget{disk: cmp.Or(pool.Disk, room.NewDisk(path, nil)).NewShare(), memoryFile: o.Volatile}
	mapBytes := cmp.Or(o.MapBytes, DefaultMapBytes)
	b.mapBytes = quota{most: mapBytes, poolSize: 2 * mapBytes, pooled: &pool.mapBytes}
	descriptors := syscall.Rlimit{Cur: 1 << 20}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // after an error, that guess stays
	deltas := int64(descriptors.Cur / descriptorShare / descriptorsPerDelta)
	b.deltas = quota{most: min(maxDeltas, deltas), poolSize: 2 * deltas, pooled: &pool.deltas}
	return b
}

// A priority says how far a change may go beyond the budget. Only a checkpoint frees the budget, so what
// a checkpoint needs must have room that no guest can take.
type priority int

const (
	ordinary      priority = iota
	duringCapture          // such as a guest's last writes before its VM is paused
	essential              // the VM's state and memory during a capture
	unrepeatable           // the pages of mappings; see WithReserve
)

// UseReserve lets changes go beyond the budget until done is called. Those to the named files may use
// all of the reserve, and others only half of it.
func (o *Overlay) UseReserve(files ...string) (done func()) {
	b := o.dir.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.captures = append(b.captures, files)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		i := slices.IndexFunc(b.captures, func(other []string) bool { return slices.Equal(other, files) })
		b.captures = slices.Delete(b.captures, i, i+1)
	}
}

type reserveKey struct{}

// WithReserve returns a context whose changes may use all of the reserve. It is for those that nobody
// would make again after a refusal.
func WithReserve(ctx context.Context) context.Context {
	return context.WithValue(ctx, reserveKey{}, true)
}

// priorityOf returns the priority of a change to a file.
func (b *budget) priorityOf(ctx context.Context, name string) priority {
	if ctx.Value(reserveKey{}) != nil {
		return unrepeatable
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	p := ordinary
	for _, files := range b.captures {
		if slices.Contains(files, name) {
			return essential
		}
		p = duringCapture
	}
	return p
}

// A quota is an Overlay's part of one resource.
type quota struct {
	most     int64 // what an Overlay may have if no other has any
	poolSize int64
	pooled   *atomic.Int64 // what all Overlays have
	used     atomic.Int64
	// admitted is how much of used was within the bound when it was taken. The reserve begins above it,
	// even if other Overlays have lowered the bound since.
	admitted atomic.Int64
}

func (q *quota) add(n int64) {
	q.pooled.Add(n)
	used := q.used.Add(n)
	if used <= q.bound() || used < q.admitted.Load() {
		q.admitted.Store(used)
	}
}

// bound is half of what the other Overlays leave of the pool, so that the pool is never used up. It is
// never less than an ordinary volume needs.
func (q *quota) bound() int64 {
	const least, leastShare = 16, 64
	others := q.pooled.Load() - q.used.Load()
	return min(q.most, max((q.poolSize-others)/2, q.most/leastShare, least))
}

// limit returns how much the Overlay may have after a change of some priority.
func (q *quota) limit(p priority) int64 {
	const leastReserveShare = 16
	if p == ordinary {
		return q.bound()
	}
	start := max(q.bound(), q.admitted.Load())
	reserve := max(start/2, q.most/leastReserveShare)
	if p == duringCapture {
		reserve /= 2
	}
	return start + reserve
}

// admitLoaded counts what an earlier process had admitted.
func (q *quota) admitLoaded() { q.admitted.Store(min(q.used.Load(), q.most)) }

// isShort reports whether more than half of either quota is used.
func (b *budget) isShort() bool {
	return b.mapBytes.used.Load() > b.mapBytes.bound()/2 || b.deltas.used.Load() > b.deltas.bound()/2
}

// count adds a delta to the budget with a sign of 1, and takes it off with -1.
func (b *budget) count(d *delta, sign int64) {
	b.deltas.add(sign)
	b.mapBytes.add(sign * d.blocks.cost())
	d.countWritten(sign * d.blocks.written())
}

// checkDelta returns an error if there is no room for another delta. A removal gets more, because
// it can be the way out of a checkpoint that fails.
func (b *budget) checkDelta(p priority, removes bool) error {
	limit := b.deltas.limit(p)
	if removes {
		limit = max(limit, b.deltas.admitted.Load())
		limit += limit / 4
	}
	if used := b.deltas.used.Load(); used >= limit {
		return fmt.Errorf("%w: the volume has changed %d files since its last checkpoint; take one", syscall.ENOSPC, used)
	}
	if pooled := b.deltas.pooled.Load(); pooled >= b.mostPooledDeltas(p, removes) {
		return fmt.Errorf("%w: the host's volumes have %d changed files, and the agent has no descriptors for more; take checkpoints", syscall.ENOSPC, pooled)
	}
	if p != ordinary || removes {
		b.disk.Disk().Take(deltaOverhead)
		return nil
	}
	return b.disk.AdmitOverhead(deltaOverhead)
}

// mostPooledDeltas returns how many deltas all Overlays together may have after a change, however many Overlays there are.
// The pool is half of the process's descriptors. An eighth is never given out, because checkpoints need files and sockets too.
func (b *budget) mostPooledDeltas(p priority, removes bool) int64 {
	const fewDeltas = 2 // a VM's disks, which volumes with many files must not keep it from writing
	size := b.deltas.poolSize
	switch {
	case p >= essential:
		return size + size*3/4
	case p == duringCapture || removes:
		return size + size*3/8
	case b.deltas.used.Load() < fewDeltas:
		return size + size/4
	}
	return size
}

// checkMap returns an error if the block maps may not grow by so many bytes.
func (b *budget) checkMap(p priority, growth int64) error {
	used := b.mapBytes.used.Load()
	if growth > 0 && used+growth > b.mapBytes.limit(p) {
		return fmt.Errorf("%w: the volume's changes are so scattered that their maps take %d KiB; take a checkpoint", syscall.ENOSPC, used>>10)
	}
	return nil
}
