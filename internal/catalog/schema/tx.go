package schema

import (
	"time"

	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// Rows are a shard's rows with every earlier decision applied, committed or
// not. Nothing may be written during a scan. No method keeps a slice that it is given.
type Rows interface {
	engine.Reader
	Put(key, value []byte)
	Delete(key []byte)
	// Uncommitted reports whether a key in [from, to) has a write that is not known to be committed.
	Uncommitted(from, to []byte) bool
}

// StoreTick is the part of Env.StoreLag that is there because a store tells the time in whole seconds.
const StoreTick = 1000

// Env is all that a rule knows of the world. Times are in milliseconds.
type Env struct {
	Shard  ids.Shard
	Now    int64 // the wall clock, which may be wrong or may jump
	Uptime int64 // monotonic, since the arbiter took its epoch
	// StoreTime is a time that the store's clock has reached, or 0. It may be up to StoreLag behind that clock.
	StoreTime, StoreLag int64
	Window              int64 // how long a token may be retried

	Backlog float64 // how many decisions have lately been waiting for a commit
	// Crowding says whether the replicas have memory for more layers and snapshots.
	Crowding engine.Crowding
	// ShardsInUse is how many shards, from the first, are given new hosts and forwarded layers. It is 0 for all.
	ShardsInUse int
	// Leases is nil if the shard gives none.
	Leases Leases

	FullMarkOnly bool // dropping a hold or a head proposes nothing
}

// Leases are a shard's short promises not to delete its popular snapshots, or to move its popular names. A loans.Lender keeps them.
type Leases interface {
	Begin()
	Recall(subject uint64, isLent func() bool) (left time.Duration)
}

// A Tx is one decision. If its Err is not nil afterwards, its writes and its
// changes to the state must be undone. Otherwise they must be kept, even if
// the rule returned a refusal, and nothing that the rule returned may be told
// to anyone until they are committed (I2).
type Tx struct {
	View
	State *State
	// Actor says who asked for the decision. It is stored for the audit record, and no rule reads it.
	Actor string
	// NoRoom is shard 0's refusal to reserve room in a quota for this request, if it has refused.
	NoRoom *tenants.Exceeded
	// StandsInOutage keeps the decision even if it cannot be answered, because the bucket is known to be down.
	StandsInOutage bool
	// NeedsNoLease says that nobody relies on the answer, or that every later history agrees with it, so a deposed leader may give it too (G22).
	NeedsNoLease bool
	// LeaseLeft is for how many more milliseconds the lease lasts (G22).
	LeaseLeft int64
	// WaitsForRoom undoes a decision that would take the last room of a full bucket, which deletions need.
	WaitsForRoom bool

	Env    Env
	writes Rows
	issued int
	bytes  int

	// These say what the decision's answer waits for. See shipping.go.
	wrote     bool
	changed   bool
	exemption exemption
	restsOn   uint64
	intended  uint64 // see RestOnIntent
}

// NewTx starts a decision.
func NewTx(rows Rows, state *State, env Env) Tx {
	return Tx{View: View{Shard: env.Shard, Reader: rows, quick: engine.Quick(rows)}, State: state, Env: env, writes: rows}
}

// Abort makes the decision fail, so that it is undone.
func (tx *Tx) Abort(err error) { tx.Fail(err) }

// PutRow stores a row. If it is of a kind that has a stamp, it gets this decision's.
func (tx *Tx) PutRow(k Key, r row) {
	if s, hasStamp := r.(stamped); hasStamp {
		s.setStamp(tx.Stamp())
	}
	tx.PutRowKeepingStamp(k, r)
}

// PutRowKeepingStamp is PutRow for a change that no early answer shows or depends on.
func (tx *Tx) PutRowKeepingStamp(k Key, r row) {
	c := tx.encoder()
	r.fields(&c)
	tx.put(k, c.data)
}

func (tx *Tx) encoder() codec { return codec{data: tx.buffer()} }

// PutKey stores a row that has no value, such as a reference or an entry of an index.
func (tx *Tx) PutKey(k Key) { tx.put(k, nil) }

func (tx *Tx) put(k Key, value []byte) {
	tx.wrote = true
	tx.bytes += writeOverhead + len(k) + len(value)
	tx.writes.Put(tx.copyKey(k), value)
}

// DeleteRow removes a row, if it exists.
func (tx *Tx) DeleteRow(k Key) {
	tx.wrote = true
	tx.bytes += writeOverhead + len(k)
	tx.writes.Delete(tx.copyKey(k))
}

// PutLayer stores a layer or a link.
func (tx *Tx) PutLayer(l Layer) {
	c := tx.encoder()
	l.fields(&c)
	tx.put(LayerKey(l.ID.Serial), c.data)
}

// ForgetLayer removes the row of a deleted layer or link.
func (tx *Tx) ForgetLayer(serial uint64) { tx.DeleteRow(LayerKey(serial)) }

// PutSnapshotRow gives a snapshot or a tombstone this decision's stamp, and stores it.
func (tx *Tx) PutSnapshotRow(s *Snapshot) {
	s.Stamp = tx.Stamp()
	tx.PutSnapshotKeepingStamp(*s)
}

// PutSnapshotKeepingStamp is PutSnapshotRow for a change that no early answer shows or depends on.
func (tx *Tx) PutSnapshotKeepingStamp(s Snapshot) {
	c := tx.encoder()
	s.fields(&c)
	tx.put(SnapshotKey(s.ID.Serial), c.data)
}

// ForgetSnapshot removes a snapshot's tombstone.
func (tx *Tx) ForgetSnapshot(serial uint64) { tx.DeleteRow(SnapshotKey(serial)) }

// Now returns the wall clock, in Unix milliseconds.
func (tx *Tx) Now() int64 { return tx.Env.Now }
