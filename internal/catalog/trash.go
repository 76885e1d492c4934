package catalog

import (
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A snapshot in the trash is deleted like any other: it has a tombstone, no name and no place in a listing, so it
// displaces nothing. Beside that, the trash keeps its row, a reference to its head, and its charge in the quota.
//
// A snapshot counts its undeletions. Each request to delete, purge or undelete it states the count that its sender
// knew, so a late or repeated one cannot undo what came after it (I17). See package late, and journal/trash.md.

// A Stay says how a deleted snapshot stays in the trash. Its namespace may require a longer one.
type Stay struct {
	For   int64    // in milliseconds
	Names []string // those that were removed for the deletion's sake
}

// DefaultStay is for the deletions that a person has just asked for.
var DefaultStay = Stay{For: api.DefaultTrash.Milliseconds()}

// latestNow returns a time that is not before the present, unless both this node's clock and the store's are slow.
func (tx *Tx) latestNow() int64 { return max(tx.LatestTime(), tx.Env.StoreTime) }

// StayEnd applies tx.Stay and a namespace's least time to something that this decision deletes. It
// returns the time until which that stays in the trash, or 0 if it does not stay at all.
func (tx *Tx) StayEnd(namespace string) int64 {
	longest := max(tx.Usage().LeastTrash(namespace), tx.Stay.For)
	if longest == 0 {
		return 0
	}
	return tx.latestNow() + longest
}

// keepInTrash is part of every deletion. It comes before the snapshot's reference is dropped.
func (tx *Tx) keepInTrash(s schema.Snapshot) (kept bool) {
	until := tx.StayEnd(s.Namespace)
	if until != 0 {
		tx.putTrashed(schema.Trashed{Snapshot: s, Copy: tx.CopyOf(s), Names: tx.Stay.Names, Since: tx.latestNow(), Firm: until, Until: until})
	}
	return until != 0
}

// PutInTrash keeps a snapshot that was deleted earlier for some milliseconds. The caller has found a reference to its head.
func (tx *Tx) PutInTrash(s schema.Snapshot, stay int64) {
	now := tx.latestNow()
	tx.putTrashed(schema.Trashed{Snapshot: s, Since: now, Firm: now + stay, Until: now + stay})
}

func (tx *Tx) putTrashed(t schema.Trashed) {
	tx.PutRow(schema.TrashKey(t.Snapshot.ID.Serial), &t)
	tx.PutReference(t.Reference())
	for _, k := range t.Keys() {
		tx.PutKey(k)
	}
	policy.CountSnapshot(&tx.Tx, &t.Snapshot)
}

func (tx *Tx) deleteTrashed(t schema.Trashed) {
	tx.DeleteRow(schema.TrashKey(t.Snapshot.ID.Serial))
	tx.DeleteReference(t.Reference())
	for _, k := range t.Keys() {
		tx.DeleteRow(k)
	}
	policy.UncountSnapshot(&tx.Tx, &t.Snapshot)
}

// Undelete brings a snapshot back from the trash, and returns it. One that is not deleted is returned as it is.
// An expiry that has passed is removed, for it would only delete the snapshot again. It is owed those of the names that it had.
// A snapshot that could not be pinned stays in the trash.
func (tx *Tx) Undelete(id ids.Snapshot, undeletions uint64, names []string) (schema.Snapshot, error) {
	t, found := tx.Trashed(id.Serial)
	if !found {
		tx.RestsOnItself() // A deposed group does not know that the snapshot has been deleted.
		return tx.Snapshot(id)
	}
	s := t.Snapshot
	if s.Undeletions != undeletions {
		return schema.Snapshot{}, schema.ErrUndeleted
	}
	if err := tx.requireWhole(s.Head); err != nil {
		return schema.Snapshot{}, err
	}
	s.Undeletions++
	s.Undeleted = tx.latestNow()
	s.Deleter = 0
	s.ReplacedBy = ids.Snapshot{}
	s.Squashed = false
	if s.Origin.Uploaded != 0 { // Its hold may have ended while it was in the trash.
		s.Released = s.Undeleted
	}
	if s.Checkpoint.Sandbox != 0 {
		if box, found := tx.Sandbox(s.Checkpoint.Sandbox); !found || box.Stage == schema.SandboxPurging {
			s.LeaveSandbox()
		} else {
			s.Undeleted = max(s.Undeleted, box.TrashedSince+1) // LifespanOf compares the two, and clocks may differ.
			tx.countInSandbox(box)
		}
	}
	if s.Expires <= s.Undeleted {
		s.Expires = 0
	}
	tx.deleteTrashed(t)
	tx.PutSnapshot(s, id.Serial)
	if t.Copy != (schema.Copy{}) {
		tx.PutReferenceWith(s.Reference(), &t.Copy)
	}
	tx.OweNames(id.Serial, slices.DeleteFunc(t.Names, func(name string) bool { return !slices.Contains(names, name) }))
	return tx.Snapshot(id)
}

// countInSandbox keeps a late deletion of a sandbox from taking a checkpoint that has just come back. A sandbox in the
// trash needs no count, since such a checkpoint outlives it.
func (tx *Tx) countInSandbox(box schema.Sandbox) {
	if box.Stage == schema.SandboxLive {
		box.Undeletions++
		box.NeedsCount = true
		tx.PutRow(schema.SandboxKey(box.ID.Serial), &box)
	}
}

// OweNames records, with new tokens, the names that a snapshot has yet to get back.
func (tx *Tx) OweNames(snapshot uint64, names []string) {
	var owed []schema.OwedName
	for _, name := range names {
		owed = append(owed, tx.withNewToken(name))
	}
	tx.putOwedNames(snapshot, owed)
}

// SettleNames takes the names that are done off a snapshot's record, and gives new tokens to those
// whose tokens are spent. It leaves a name alone if that has got another token meanwhile.
func (tx *Tx) SettleNames(snapshot uint64, done, spent []schema.OwedName) {
	owed := slices.DeleteFunc(tx.OwedNames(snapshot), func(n schema.OwedName) bool { return slices.Contains(done, n) })
	for i, n := range owed {
		if slices.Contains(spent, n) {
			owed[i] = tx.withNewToken(n.Name)
		}
	}
	tx.putOwedNames(snapshot, owed)
}

func (tx *Tx) withNewToken(name string) schema.OwedName {
	return schema.OwedName{Name: name, Token: ids.TokenAt(tx.LatestTime(), tx.Shard, tx.NewSerial())}
}

func (tx *Tx) putOwedNames(snapshot uint64, owed []schema.OwedName) {
	if len(owed) == 0 {
		tx.DeleteRow(schema.RenamingKey(snapshot))
		return
	}
	tx.PutRow(schema.RenamingKey(snapshot), &schema.Renaming{Names: owed})
}

// AwaitingNames lists up to limit snapshots that have yet to get names back, beginning after one.
func AwaitingNames(v *schema.View, after uint64, limit int) []uint64 {
	return lastSerials(v.Keys(schema.RenamingKey(after+1), schema.Table(schema.TableRenaming).End(), limit))
}

// AtStake returns the snapshot that a deletion would change: a live one, or one whose stay in the trash a purge would shorten.
// All of a deletion's conditions apply to it. If there is none the deletion is as good as a repeat, and no condition does.
func (tx *Tx) AtStake(id ids.Snapshot, purges bool) (_ schema.Snapshot, found bool) {
	s, gone := tx.Snapshot(id)
	if gone == nil || !purges {
		return s, gone == nil
	}
	t, found := tx.Trashed(id.Serial)
	if !found {
		return s, false
	}
	least := tx.Usage().LeastTrash(t.Snapshot.Namespace)
	return t.Snapshot, least == 0 || t.Since+least < t.Until
}

// Purge ends a snapshot's stay in the trash as soon as its namespace's present setting allows.
func (tx *Tx) Purge(serial uint64) {
	t, found := tx.Trashed(serial)
	if !found {
		return
	}
	least := tx.Usage().LeastTrash(t.Snapshot.Namespace)
	if least == 0 {
		tx.DropTrashed(serial)
		return
	}
	tx.deleteTrashed(t)
	t.Until = min(t.Until, t.Since+least)
	t.Firm = min(t.Firm, t.Until)
	tx.putTrashed(t)
}

// DropTrashed deletes a snapshot from the trash for good, if it is there, and proposes its head.
func (tx *Tx) DropTrashed(serial uint64) {
	t, found := tx.Trashed(serial)
	if !found {
		return
	}
	tx.deleteTrashed(t)
	tx.ForgetRefusedDeletion(serial)
	tx.LetGo(t.Snapshot)
}

// DueTrash lists up to limit snapshots whose stay had ended by a time.
func DueTrash(v *schema.View, passed int64, limit int) []uint64 {
	return lastSerials(v.Keys(schema.TrashDueAt(0), schema.TrashDueAt(max(passed, 0)), limit))
}

// EmptyTrash drops those of some snapshots whose stay has ended. It returns how many.
// It goes by the horizon, which no one clock can move.
func (tx *Tx) EmptyTrash(serials []uint64) (dropped int) {
	passed := tx.State.Reached(tx.Env.Window)
	for _, serial := range serials {
		t, found := tx.Trashed(serial)
		if found && t.Until < passed {
			tx.DropTrashed(serial)
			dropped++
		}
	}
	return dropped
}

func lastSerials(keys []schema.Key) (serials []uint64) {
	for _, k := range keys {
		serials = append(serials, k.LastSerial())
	}
	return serials
}
