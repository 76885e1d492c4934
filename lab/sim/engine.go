package sim

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidwall/btree"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/engine/tables"
	"github.com/tidemark/tidemark/internal/ids"
)

var (
	errTimeout = errors.New("timed out")
	errRead    = errors.New("the disk failed a read")
)

// A version is a shard's rows after some commit. It never changes.
type version struct {
	rows   *btree.Map[string, []byte]
	index  int
	log    *memory.History
	commit *commit // the last commit that wrote anything; set only for the ownership checker
}

// A ledger is the state on which a shard's replicas agree. It stands in for the whole of Raft.
type ledger struct {
	version
	guard     engine.Guard
	packed    *tables.Tables                      // nil, or the present version as a real replica keeps it
	coldStart uint64                              // comes from a counter, because a random value would not replay
	committed func(before version, keys []string) // if it is set, it is called after each commit
}

func newLedger() ledger {
	const degree = 6 // small nodes are cheap to copy
	return ledger{version: version{rows: btree.NewMap[string, []byte](degree)}}
}

// install replaces the rows and the log.
func (l *ledger) install(v version) {
	l.version = v
	l.packed = nil
	l.guard = v.point().Guard
}

func (v version) point() engine.Point { return v.log.View(v.rows).Point() }

func (l *ledger) begin() uint64 {
	l.guard = engine.Guard{Epoch: l.guard.Epoch + 1}
	l.log = l.log.Begin(l.coldStart, l.guard.Epoch)
	return l.guard.Epoch
}

func (l *ledger) apply(guard engine.Guard, batch *engine.Batch) error {
	if guard != l.guard {
		return engine.ErrStale
	}
	before := l.version
	l.rows = before.rows.Copy()
	l.index++
	l.log = l.log.Commit(guard, batch)
	l.guard.Seq++
	var keys []string
	err := batch.Each(func(op engine.Op, key, value []byte) error {
		keys = append(keys, string(key))
		switch op {
		case engine.Put:
			l.rows.Set(string(key), value)
		case engine.Delete:
			l.rows.Delete(string(key))
		}
		return nil
	})
	if l.packed != nil {
		err = errors.Join(err, l.packed.Apply(batch))
	}
	if l.committed != nil {
		l.committed(before, keys)
	}
	return err
}

// Get reads a version directly, with no faults. So does Scan.
func (v version) Get(key []byte) ([]byte, bool, error) {
	value, found := v.rows.Get(string(key))
	return value, found, nil
}

func (v version) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	v.rows.Ascend(string(from), func(key string, value []byte) bool { return key < string(to) && visit([]byte(key), value) })
	return nil
}

// A replica is one node's engine.Shard. It behaves as badly as that interface allows: its reads may
// be stale or fail, and a commit that times out may still take effect.
type replica struct {
	w      *world
	ledger *ledger
	seen   version
	cutOff bool          // it learns only of its own commits
	off    bool          // its node was turned off, so nothing that it has begun takes effect
	landed time.Duration // when its last commit takes effect
	tail   *tail         // if it is set, its commits may be stranded

	epoch, coldStart uint64 // the ledger's, at its last Begin
}

func (r *replica) learn(v version) {
	lacksBegin := v.index == r.seen.index && v.log.End().Before(r.seen.log.End())
	if v.index >= r.seen.index && !lacksBegin {
		r.seen = v
	}
}

// read lets other things happen between two reads. The reads of one decision are not in a
// coroutine, and so are never interrupted.
func (r *replica) read() {
	if r.w.current != nil && r.w.chance(r.w.faults.ReadWaits) {
		r.w.sleepLocked(r.w.stall())
	}
	if r.seen.index < r.ledger.index && !r.cutOff && r.w.chance(0.3) {
		r.learn(r.ledger.version)
	}
}

func (r *replica) readFails() bool {
	fails := r.w.chance(r.w.faults.ReadFails)
	r.w.reachIf(fails, readFailed)
	return fails
}

// rows returns the real tables if the replica is up to date. The oracle reads the versions, and so checks those tables.
func (r *replica) rows() engine.Reader {
	l := r.ledger
	if r.seen.rows != l.rows {
		return r.seen
	}
	if l.packed == nil {
		var all engine.Batch
		l.rows.Scan(func(key string, value []byte) bool {
			all.Add(engine.Put, []byte(key), value)
			return true
		})
		l.packed = tables.New()
		if err := l.packed.Apply(&all); err != nil {
			panic(err)
		}
	}
	return l.packed
}

func (r *replica) Get(key []byte) ([]byte, bool, error) {
	r.read()
	if r.readFails() {
		return nil, false, errRead
	}
	return r.rows().Get(key)
}

// Scan overwrites each row after the visit, which exposes a caller that keeps the bytes.
func (r *replica) Scan(from, to []byte, visit func(key, value []byte) bool) (err error) {
	r.read()
	left := -1
	if r.readFails() {
		left = r.w.rand.IntN(3)
		err = errRead
	}
	var row []byte
	failed := r.rows().Scan(from, to, func(key, value []byte) bool {
		if left == 0 {
			return false
		}
		left--
		row = append(append(row[:0], key...), value...)
		defer clear(row)
		return visit(row[:len(key):len(key)], row[len(key):])
	})
	return cmp.Or(failed, err)
}

func (r *replica) ColdStart() uint64 { return r.coldStart }

func (r *replica) KeptSince() uint64 { return r.w.vouched[r.coldStart] }

func (r *replica) Voters() int { return 1 }

func (r *replica) Begin(context.Context) (uint64, error) {
	r.w.sleep(r.w.hop())
	if r.w.chance(r.w.faults.CommitFails) {
		r.w.after(r.w.late(), func() {
			if !r.off {
				r.ledger.begin()
			}
		})
		return 0, errTimeout
	} else if r.off {
		return 0, errTimeout
	}
	r.coldStart = r.ledger.coldStart
	r.epoch = r.ledger.begin()
	r.learn(r.ledger.version)
	return r.epoch, nil
}

func (r *replica) Commit(guard engine.Guard, batch *engine.Batch) func() error {
	w := r.w
	if r.strands(guard, batch) {
		return func() error {
			w.sleep(maxSlow)
			return errTimeout
		}
	}
	var err error
	var made version
	land := func() {
		if r.off {
			err = errTimeout
			return
		}
		err = r.ledger.apply(guard, batch)
		if err != nil {
			w.reach(commitStale)
		}
		made = r.ledger.version
	}
	r.landed = max(r.landed, w.now+w.stall())
	replied := r.landed + w.hop()
	timesOut := w.chance(w.faults.CommitFails)
	switch {
	case !timesOut || w.chance(0.3):
		w.after(r.landed-w.now, land)
	case w.chance(0.7):
		w.after(replied-w.now+oneOf(w, w.hop, w.late)(), func() {
			land()
			if err == nil {
				w.reach(commitLandedLate)
			}
		})
	}
	return func() error {
		w.sleep(replied - w.now)
		if timesOut {
			return errTimeout
		}
		if err == nil {
			r.learn(made)
		}
		return err
	}
}

func (v version) view(shard ids.Shard) *schema.View { return schema.NewView(shard, v) }

// stateIn returns Deleted for a layer that has no row.
func stateIn(v *schema.View, id ids.Layer) schema.LayerState {
	if l, err := v.Layer(id); err == nil {
		return l.State
	}
	return schema.Deleted
}

func keysOf(v *schema.View, table byte) []schema.Key {
	return v.Keys(schema.Table(table), schema.Table(table).End(), maxSteps)
}

func allHolds(v *schema.View) (holds []schema.Hold) {
	for _, key := range keysOf(v, schema.TableHold) {
		hold, _ := holdIn(v, ids.Hold{Shard: v.Shard, Holder: key.HolderAt(1), Serial: key.LastSerial()})
		holds = append(holds, hold)
	}
	return holds
}
