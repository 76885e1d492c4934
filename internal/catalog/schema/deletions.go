package schema

// Tombstones are deleted rows that are kept for a window, so that a late
// request is told "deleted" and not "unknown". They are also the record of
// deletions; see inspect.Deletions.
type Tombstones struct {
	Layers, Snapshots []uint64
	At                int64
	// Undoable is set if the row is for one snapshot that has been or may be undeleted, which overwrites its tombstone.
	Undoable *UndoableDeletion
}

// An UndoableDeletion has the fields of a snapshot's tombstone that tell one of its deletions from the others.
type UndoableDeletion struct {
	Undeletions uint64
	Deleter     Deleter
	By          string
}

func (t *Tombstones) fields(c *codec) {
	serial := func(n *uint64, c *codec) { number(c, n) }
	list(c, &t.Layers, serial)
	list(c, &t.Snapshots, serial)
	number(c, &t.At)
	if !c.optional(t.Undoable != nil) {
		return
	}
	if c.reading {
		t.Undoable = &UndoableDeletion{}
	}
	number(c, &t.Undoable.Undeletions)
	number(c, &t.Undoable.Deleter)
	c.text(&t.Undoable.By)
}

// PutTombstones schedules deleted rows to be forgotten when the horizon has moved on by a window.
func (tx *Tx) PutTombstones(t Tombstones) {
	t.At = tx.Env.Now
	// A horizon that lags may catch up at any moment, to a time that the node's clock and the callers' have reached.
	witnessed := max(tx.State.HorizonPace.Earliest+tx.Env.Uptime, tx.Env.StoreTime)
	due := uint64(max(tx.State.Reached(tx.Env.Window), min(tx.Env.Now, witnessed)))
	tx.PutRow(Table(TableTombstone).Serial(due).Serial(tx.NewSerial()), &t)
}

// A Deleter says who deleted a snapshot. The values are stored.
type Deleter uint8

const (
	byCaller Deleter = iota
	ByExpiry
	ByRule
	ByLoss // an operator has given it up, because a layer of it is lost
)

// A cause is what proposed a layer. The values are stored.
type cause uint8

const (
	CauseReleased cause = iota // the commonest takes no bytes in a proposal
	CauseSnapshotDeleted
	CauseChildDeleted
	CauseHolderFenced
	CauseLinkReleased
	CauseMarked
	CauseDropped
)

// A Reason says why a layer was proposed. It is only for reports.
type Reason struct {
	Cause  cause
	Serial uint64 // of the snapshot, the child or the fenced hold
	Holder uint32 // of that hold
}

func (r *Reason) fields(c *codec) {
	number(c, &r.Cause)
	number(c, &r.Serial)
	number(c, &r.Holder)
}

// An End is why a layer was condemned, and when the store confirmed it.
type End struct {
	Why Reason
	At  int64
	// Place is that of its entry in the delete queue.
	Place uint64
}

func (e *End) fields(c *codec) {
	e.Why.fields(c)
	number(c, &e.At)
	number(c, &e.Place)
}
