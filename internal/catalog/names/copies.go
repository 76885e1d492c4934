package names

import (
	"hash/fnv"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Two other shards, the keepers, have copies of the names, so that a resume can do without shard 0.
// If both have a name in the same version, that is its present value (I11).
//
// To copy a name:
//
//  1. Shard 0 marks it with a new version (Offer), and waits until that is shipped.
//  2. The keepers store it (StoreCopies).
//  3. Shard 0 takes it off the queue (NoteCopied).
//
// To change a marked name:
//
//  1. The decision is undone with NeedWithdrawal. Shard 0 queues the name, in case the change is abandoned (BeginWithdrawal).
//  2. At least one keeper drops its copy, and refuses that version from then on (StoreCopies).
//  3. Shard 0 removes the mark once any leases of the name have ended (NoteWithdrawn), and the decision is made again.
//
// So any one of the three shards can be down, and the name can still be read. The model "copies" checks this.

// Keepers are the shards that have the copies.
var Keepers = [2]ids.Shard{1, 2}

// withdrawalMillis is how long a change may take before its name is copied again.
const withdrawalMillis = 30_000

// NeedWithdrawal undoes a decision that would change names of which there may be copies.
type NeedWithdrawal struct{ Names []schema.Name }

func (*NeedWithdrawal) Error() string { return "the name's copies have yet to be withdrawn" }

// HasKeepers reports whether a repository of so many shards copies its names.
func HasKeepers(shards int) bool { return shards > int(Keepers[1]) }

// requireUnmarked undoes the decision if any of the names is marked.
func requireUnmarked(tx *catalog.Tx, names ...schema.Name) {
	var marked []schema.Name
	for _, n := range names {
		if n.Copy != 0 {
			marked = append(marked, n)
		}
	}
	if len(marked) > 0 {
		tx.Abort(&NeedWithdrawal{marked})
	}
}

// Queue notes that the keepers must be told of a name's value, or that it has none.
func Queue(tx *catalog.Tx, name string) { queueFor(tx, name, 0) }

func queueFor(tx *catalog.Tx, name string, due int64) {
	tx.PutRow(schema.UncopiedKey(name), &schema.Uncopied{Stamp: tx.State.NextSerial(), Due: due})
}

// Due looks at up to limit queued names after one, and returns those that are due. Unless it has reached
// the queue's end, it also returns the last that it looked at.
func Due(v *schema.View, now int64, after string, limit int) (due []string, last string) {
	seen := 0
	v.Scan(schema.UncopiedKey(after).Tag(0), schema.Table(schema.TableUncopied).End(), limit, func(k schema.Key, data []byte) {
		var queued schema.Uncopied
		v.DecodeRow(k, data, &queued)
		seen++
		last = k.TextAt(1)
		clockWasAhead := queued.Due > now+withdrawalMillis
		if queued.Due <= now || clockWasAhead {
			due = append(due, last)
		}
	})
	if seen < limit {
		return due, ""
	}
	return due, last
}

// Copies are names in one version. A name with no snapshot withdraws its copies up to that version.
type Copies struct {
	Version uint64
	Names   []schema.Name
}

// Offer marks names with a new version, and returns what to send to the keepers.
func Offer(tx *catalog.Tx, names []string) Copies {
	offer := Copies{Version: tx.NewSerial()}
	for _, name := range names {
		n, unknown := Get(&tx.View, name)
		n.Name = name
		if unknown == nil {
			n.Copy = offer.Version
			tx.PutRow(schema.NameKey(name), &n)
		}
		offer.Names = append(offer.Names, n)
	}
	return offer
}

// NoteCopied takes names off the queue once both keepers have stored them, unless they have been queued again since.
func NoteCopied(tx *catalog.Tx, offer Copies) {
	for _, n := range offer.Names {
		var queued schema.Uncopied
		found := tx.Get(schema.UncopiedKey(n.Name), &queued)
		if found && queued.Stamp <= offer.Version {
			tx.DeleteRow(schema.UncopiedKey(n.Name))
		}
	}
}

// BeginWithdrawal returns what to send to the keepers.
func BeginWithdrawal(tx *catalog.Tx, marked []schema.Name) (withdrawal Copies) {
	for _, n := range marked {
		queueFor(tx, n.Name, tx.Env.Now+withdrawalMillis)
		withdrawal.Version = max(withdrawal.Version, n.Copy)
		withdrawal.Names = append(withdrawal.Names, schema.Name{Name: n.Name})
	}
	return withdrawal
}

// NoteWithdrawn removes the marks of names once a keeper has stored their withdrawal, unless they have been offered again since.
func NoteWithdrawn(tx *catalog.Tx, withdrawal Copies) {
	for _, withdrawn := range withdrawal.Names {
		n, _ := Get(&tx.View, withdrawn.Name)
		if n.Copy != 0 && n.Copy <= withdrawal.Version {
			tx.RequireNoLease(LeaseKey(n.Name))
			n.Copy = 0
			tx.PutRow(schema.NameKey(n.Name), &n)
		}
	}
}

// Leasable returns what a name points to, if a node may have a lease of that. The name must be marked, so that it cannot change
// before NoteWithdrawn. It must also be off the queue, which shows that the mark is shipped and that no withdrawal has begun.
func Leasable(v *schema.View, name string) (_ ids.Snapshot, ok bool) {
	n, _ := Get(v, name)
	return n.Snapshot, n.Copy != 0 && !v.Has(schema.UncopiedKey(name))
}

// LeaseKey returns a name's subject for schema.Leases. If two subjects have the same, one only waits for the other's leases too.
func LeaseKey(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()
}

// StoreCopies runs on a keeper. It stores no name whose version is at or below the floor, which is the highest
// that any withdrawal has had. So a late offer cannot undo a withdrawal. It reports whether the version was above the floor.
func StoreCopies(tx *catalog.Tx, c Copies) (fresh bool) {
	var floor schema.Pointer
	tx.Get(schema.Table(schema.TableNameCopy), &floor)
	fresh = c.Version > floor.To
	for _, n := range c.Names {
		isWithdrawal := n.Snapshot.Serial == 0
		if isWithdrawal && fresh {
			tx.PutRow(schema.Table(schema.TableNameCopy), &schema.Pointer{To: c.Version})
		}
		switch {
		case CopyOf(&tx.View, n.Name).Copy > c.Version:
		case isWithdrawal:
			tx.DeleteRow(schema.NameCopyKey(n.Name))
		case fresh:
			tx.PutRow(schema.NameCopyKey(n.Name), &schema.Name{Snapshot: n.Snapshot, Copy: c.Version})
		}
	}
	return fresh
}

// CopyOf returns a keeper's copy of a name. Its version is 0 if there is none.
func CopyOf(v *schema.View, name string) schema.Name {
	n := schema.Name{Name: name}
	v.Get(schema.NameCopyKey(name), &n)
	return n
}
