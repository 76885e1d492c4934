package names

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// A name always points to a snapshot that is not deleted (I11). Names live on
// shard 0 and snapshots anywhere, so naming and deleting each take three steps:
//
// To name a snapshot:
//
//  1. Shard 0 records an intent, which has a new serial (Set returns NeedPrepare).
//  2. The snapshot's shard notes that intent on the snapshot (Prepare).
//  3. Shard 0 commits the name, unless the intent has been cancelled (Set again).
//
// To delete a snapshot that has been prepared:
//
//  1. The snapshot's shard reads its latest intent (catalog.Tx.DeleteSnapshot).
//  2. Shard 0 refuses if the snapshot has a name, and otherwise cancels that intent (Clear).
//  3. The snapshot's shard deletes it, unless it has been prepared again since.
//
// Whichever way they interleave, one sees the other. A snapshot that was never
// named has no intent, and is deleted in one step without shard 0.

// A Request asks to point a name at To, or to remove it if To is zero.
type Request struct {
	catalog.Request
	Name string
	To   ids.Snapshot
	From *ids.Snapshot // if set, what it must point to now; zero means nothing
}

// NeedPrepare leaves a Request undecided until its snapshot's shard has been asked.
type NeedPrepare struct{ Intent uint64 }

func (NeedPrepare) Error() string { return "the snapshot's shard has yet to agree to the name" }

// Prepared is the answer of the snapshot's shard: the intent, and Prepare's refusal or 0.
type Prepared struct {
	Intent  uint64
	Refusal schema.Refusal
}

// Set points a name at a snapshot, or removes it. It returns what the name pointed to before, or
// zero. It runs on shard 0.
func Set(tx *catalog.Tx, req Request, prepared Prepared) (ids.Snapshot, error) {
	rec, err := tx.DecideOnce(req.Request, func() (schema.TokenRecord, error) {
		tx.WaitsForRoom = req.To.Serial != 0 && !req.Restores
		if _, moving := unshippedMove(tx, req.Name); moving {
			return schema.TokenRecord{}, ErrMoving
		}
		old, err := getSettled(&tx.View, req.Name)
		if err != nil {
			return schema.TokenRecord{}, err
		}
		if req.From != nil && *req.From != old.Snapshot {
			return schema.TokenRecord{}, schema.NameMoved
		}
		overwrites := old.Snapshot.Serial != 0 && old.Snapshot != req.To
		blind := overwrites && req.From == nil
		err = tx.ChangeInOrder(req.Request, catalog.Setting("name "+req.Name), blind, func() error { return move(tx, req, old, prepared) })
		if err != nil {
			return schema.TokenRecord{}, err
		}
		keepPrevious(tx, req.Name, old.Snapshot)
		return schema.TokenRecord{Outcome: schema.OutcomeRenamed, Shard: old.Snapshot.Shard, Serial: old.Snapshot.Serial}, nil
	})
	return ids.Snapshot{Shard: rec.Shard, Serial: rec.Serial}, err
}

// move replaces what a name was, which is zero if it is new.
func move(tx *catalog.Tx, req Request, old schema.Name, prepared Prepared) error {
	if err := requireNoUnnaming(&tx.View, req.To); err != nil {
		return err
	}
	if req.To.Serial != 0 && old.Snapshot.Serial == 0 {
		if err := admitName(tx, req.Name); err != nil {
			return err
		}
	}
	if req.To.Serial != 0 && !named(&tx.View, req.To) {
		if err := commitIntent(tx, req, prepared); err != nil {
			return err
		}
	}
	if old.Snapshot.Serial != 0 {
		Remove(tx, old)
	}
	if req.To.Serial != 0 {
		put(tx, req.Name, req.To)
	}
	return nil
}

// put points a name that has no rows at a snapshot.
func put(tx *catalog.Tx, name string, to ids.Snapshot) {
	tx.PutRow(schema.NameKey(name), &schema.Name{Snapshot: to})
	tx.PutKey(schema.NamedKey(to).Text(name))
	Queue(tx, name)
	tx.Tenants().Charge(tenants.OwnerOfName(name), policy.OneName)
}

// Repoint moves a name that this decision has just read. The caller must prepare the snapshot (I11).
func Repoint(tx *catalog.Tx, n schema.Name, to ids.Snapshot) {
	Remove(tx, n)
	put(tx, n.Name, to)
}

// Remove removes a name that this decision has just read. If the name may have copies, the decision is undone with NeedWithdrawal.
func Remove(tx *catalog.Tx, n schema.Name) {
	requireUnmarked(tx, n)
	if HasKeepers(tx.State.Shards) {
		Queue(tx, n.Name)
	} else {
		tx.DeleteRow(schema.UncopiedKey(n.Name))
	}
	tx.DeleteRow(schema.NameKey(n.Name))
	tx.DeleteRow(schema.NamedKey(n.Snapshot).Text(n.Name))
	tx.Tenants().Charge(tenants.OwnerOfName(n.Name), policy.OneName.Negated())
}

// commitIntent uses up the snapshot's intent, if that is the one that the snapshot was prepared
// with. Otherwise it makes sure that there is an intent, and returns NeedPrepare.
func commitIntent(tx *catalog.Tx, req Request, prepared Prepared) error {
	k := schema.IntentKey(req.To)
	if prepared.Refusal != 0 {
		tx.DeleteRow(k)
		return prepared.Refusal
	}
	var t schema.Intent
	found := tx.Get(k, &t)
	if !found {
		t = schema.Intent{Serial: tx.NewSerial(), Born: req.Token.UnixMilli()}
		tx.PutRow(k, &t)
	}
	if prepared.Intent != t.Serial {
		return NeedPrepare{t.Serial}
	}
	tx.DeleteRow(k)
	return nil
}

// Prepare notes on a snapshot that it may get a name under this intent.
func Prepare(tx *catalog.Tx, id ids.Snapshot, intent uint64) error {
	s, err := tx.Snapshot(id)
	if err == nil && intent > s.Intent {
		s.Intent = intent
		tx.PutSnapshotKeepingStamp(s)
	}
	return err
}

// Clear makes sure that a snapshot has no name, and can get none under the
// intents up to this one. It runs on shard 0.
func Clear(tx *catalog.Tx, id ids.Snapshot, upTo uint64) error {
	if err := requireNoUnnaming(&tx.View, id); err != nil { // Its names may yet come back.
		return err
	}
	if named(&tx.View, id) {
		return schema.SnapshotNamed
	}
	var t schema.Intent
	found := tx.Get(schema.IntentKey(id), &t)
	if found && t.Serial <= upTo {
		tx.DeleteRow(schema.IntentKey(id))
	}
	return nil
}

// ExpireIntents looks at up to limit intents, and cancels those whose requests have expired.
// Cancelling is always safe, because the request then starts again from its first step.
func ExpireIntents(tx *catalog.Tx, limit int) {
	var old []schema.Key
	tx.Scan(schema.Table(schema.TableIntent), schema.Table(schema.TableIntent).End(), limit, func(k schema.Key, data []byte) {
		var t schema.Intent
		decoded := tx.DecodeRow(k, data, &t)
		if decoded && t.Born < tx.State.Horizon {
			old = append(old, slices.Clone(k))
		}
	})
	for _, k := range old {
		tx.DeleteRow(k)
	}
}

// HasIntents reports whether ExpireIntents could have work.
func HasIntents(v *schema.View) bool { return v.Count(schema.Table(schema.TableIntent), 1) > 0 }

func named(v *schema.View, id ids.Snapshot) bool { return v.Count(schema.NamedKey(id), 1) > 0 }

// Get reads a name.
func Get(v *schema.View, name string) (schema.Name, error) {
	n := schema.Name{Name: name}
	found := v.Get(schema.NameKey(name), &n)
	if !found {
		return schema.Name{}, schema.UnknownName
	}
	return n, nil
}

// List lists, in order, the names with a prefix that come after another. If
// of is not zero, they are only those of that snapshot.
func List(v *schema.View, of ids.Snapshot, prefix, after string, limit int) (found []schema.Name) {
	table := schema.Table(schema.TableName)
	if of.Serial != 0 {
		table = schema.NamedKey(of)
	}
	under := func(text string) schema.Key { return append(slices.Clone(table), text...) }
	v.Scan(under(max(prefix, after+"\x01")), under(prefix).End(), limit, func(k schema.Key, data []byte) {
		n := schema.Name{Name: k.TextAt(len(table)), Snapshot: of}
		if of.Serial == 0 {
			v.DecodeRow(k, data, &n)
		} else {
			v.Get(schema.NameKey(n.Name), &n) // The index does not say whether the name has copies.
		}
		found = append(found, n)
	})
	return found
}
