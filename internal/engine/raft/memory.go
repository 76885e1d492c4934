package raft

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// A replica must apply whatever is committed, so it cannot refuse rows. Instead its node gossips how
// crowded it is, and the leaders of its shards refuse the calls that would add lasting rows.

var errNoMemoryToRebuild = errors.New("its node's memory has no room for the rebuild that it needs")

// memory is what a node last measured, in bytes.
type memory struct {
	room        atomic.Uint64 // see ram.Room
	used, spare atomic.Uint64 // by the rows of all replicas
	crowding    atomic.Uint32
	fullAt      atomic.Uint64 // the use at which it is cluster.Full, or 0 before the first measurement
	allowance   atomic.Int64  // see cluster.Allowance
	roomAt      time.Time     // only measureMemory uses it
	reserving   sync.Mutex    // held to raise a supervisor's loading
}

func (e *Engine) memoryBudget() engine.MemoryBudget {
	return engine.DivideMemory(e.memory.room.Load(), e.opts.Config.CacheMiB, e.opts.Config.RowsMiB)
}

// RowsMemory returns how many bytes the node's rows use, and how many they may.
func (e *Engine) RowsMemory() (used, limit uint64) {
	return e.memory.used.Load(), max(e.memoryBudget().Rows, 1)
}

func (e *Engine) percentOfLimit(bytes uint64) float64 {
	_, limit := e.RowsMemory()
	return 100 * float64(bytes) / float64(limit)
}

func (e *Engine) crowding() cluster.Crowding { return cluster.Crowding(e.memory.crowding.Load()) }

// ownCrowding does not wait for the next measurement to say that the node is full. One busy
// namespace could use up the room of all others by then.
func (e *Engine) ownCrowding() engine.Crowding {
	own := engine.Crowding{Level: e.crowding()}
	if fullAt := e.memory.fullAt.Load(); fullAt != 0 && e.memory.used.Load() >= fullAt {
		own.Level = max(own.Level, cluster.Full)
	}
	if own.Level == cluster.Full {
		own.Allowance = e.memory.allowance.Load()
	}
	return own
}

// noteGrowth counts what a replica's rows have gained since they used some bytes, until the next measurement.
func (r *replica) noteGrowth(before uint64) {
	if used, _ := r.rows.Memory(); used > before {
		r.k.e.memory.used.Add(used - before)
	}
}

// Crowding implements engine.Crowdable.
func (s *shard) Crowding() engine.Crowding {
	own := s.r.k.e.ownCrowding()
	if gossiped := s.r.crowding.Load(); gossiped != nil {
		return own.With(*gossiped)
	}
	return own
}

// rowsMemory counts rows that are being loaded in full.
func (k *supervisor) rowsMemory() (used, spare uint64) {
	if d := k.phase.Load().disk; d != nil && d.rows != nil {
		used, spare = d.rows.Memory()
	}
	return max(used, k.loading.Load()), spare
}

// othersMemory returns what the rows of the node's other replicas use.
func (k *supervisor) othersMemory() (sum uint64) {
	for _, other := range *k.e.supervisors.Load() {
		if used, _ := other.rowsMemory(); other != k {
			sum += used
		}
	}
	return sum
}

func (e *Engine) measureMemory() {
	m := &e.memory
	if time.Since(m.roomAt) > time.Second {
		m.roomAt = time.Now()
		m.room.Store(e.tuning.memoryRoom())
	}
	var used, spare uint64
	for _, k := range *e.supervisors.Load() {
		u, s := k.rowsMemory()
		used, spare = used+u, spare+s
	}
	_, limit := e.RowsMemory()
	m.allowance.Store(cluster.Allowance(limit, len(*e.supervisors.Load())))
	m.fullAt.Store(limit / 100 * uint64(cluster.Full))
	m.used.Store(used)
	m.spare.Store(spare)
	previous := e.crowding()
	next := previous.Next(e.percentOfLimit(used))
	m.crowding.Store(uint32(next))
	e.reportMemory()
	if next == previous {
		return
	}
	if max(next, previous) >= cluster.Warned {
		e.opts.Log.Warn("memory for rows", "used_mib", used>>20, "limit_mib", limit>>20, "full", next >= cluster.Full)
	}
	e.peers.Announce()
}

func (e *Engine) reportMemory() {
	const key = "memory"
	crowding := e.crowding()
	if crowding < cluster.Warned {
		e.opts.Health.Clear(key)
		return
	}
	used, limit := e.RowsMemory()
	problem := health.Problem{
		Kind:   "memory_full",
		What:   fmt.Sprintf("its rows take %d of the %d MiB that they may, ", used>>20, limit>>20),
		Advice: "Give the node more memory, add nodes, or delete snapshots. Pins, releases and deletions go on in any case.",
	}
	switch crowding {
	case cluster.Warned:
		problem.Kind = "memory_low"
		problem.What += fmt.Sprintf("and at %d%% its shards will refuse the saves of large namespaces", cluster.Full)
	case cluster.Full:
		problem.What += "so its shards refuse the saves of large namespaces"
	default:
		problem.What += "so its shards refuse new layers and snapshots"
	}
	e.opts.Health.Set(key, problem)
}

// Memory implements rows.Room. It ignores rows_mib, and leaves the rest of the node half its usual
// share, because a replica that does not start serves no pins and no deletions either.
func (room rowsRoom) Memory(bytes uint64) error {
	k, m := room.k, &room.k.e.memory
	m.reserving.Lock()
	defer m.reserving.Unlock()
	all := m.room.Load()
	most := all/2 + engine.DivideMemory(all, k.e.opts.Config.CacheMiB, 0).Rows/2
	if left := most - min(most, k.othersMemory()); bytes > left {
		return fmt.Errorf("its rows need %d MiB of memory, and only %d are left, so give the node more: %w", bytes>>20, left>>20, syscall.ENOMEM)
	}
	k.loading.Store(bytes)
	return nil
}

// fitsInMemory reports whether the replica may be rebuilt, if that and the node's other rebuilds need some bytes.
// A voter that stays behind weakens its shard, while a new replica can be placed elsewhere.
func (r *replica) fitsInMemory(bytes uint64) bool {
	percent := r.k.e.percentOfLimit(r.k.othersMemory() + bytes)
	if r.k.members().Voters[r.id] != "" {
		return percent <= 100
	}
	return percent < float64(cluster.Full)
}

// returnSpareMemory gives back some of the pages that deletions have freed, if other replicas may need them.
func (r *replica) returnSpareMemory() {
	if e := r.k.e; e.percentOfLimit(e.memory.used.Load()+e.memory.spare.Load()) >= float64(cluster.Warned) {
		r.rows.ReturnSpareMemory()
	}
}
