package schema

import "github.com/tidemark/tidemark/internal/ids"

// The tables of the trash. See catalog/trash.go.
const (
	TableTrash      = '5' // serial of a deleted snapshot → Trashed
	tableTrashIndex = '6' // one of the tags below, its fields, serial

	trashByNamespace = 'n' // namespace, 0
	trashByTime      = 't' // Until
	trashYielding    = 'y' // namespace, 0, Firm; only if Firm is before Until
)

// A Trashed is a deleted snapshot that can be brought back. Its times are in Unix milliseconds.
type Trashed struct {
	// Snapshot is the row as it was, with its labels and its key.
	Snapshot Snapshot
	// Copy is the value that its reference had.
	Copy Copy
	// Names were removed with it.
	Names []string
	// It was deleted at Since, and stays until Until. Firm is earlier than Until only in rows of formats
	// up to 11, which let the trash go early. It then locates an entry of the index that must go with the row.
	Since, Firm, Until int64
}

func (t *Trashed) fields(c *codec) {
	number(c, &t.Since)
	number(c, &t.Firm)
	number(c, &t.Until)
	snapshotID(&t.Copy.Of, c)
	list(c, &t.Names, func(name *string, c *codec) { c.text(name) })
	t.Snapshot.fields(c)
}

// Keys returns the keys of its entries in the indexes.
func (t *Trashed) Keys() []Key {
	serial := t.Snapshot.ID.Serial
	keys := []Key{
		TrashOf(t.Snapshot.Namespace).Serial(serial),
		TrashDueAt(t.Until).Serial(serial),
	}
	if t.Firm < t.Until {
		keys = append(keys, Table(tableTrashIndex).Tag(trashYielding).Text(t.Snapshot.Namespace).Serial(uint64(t.Firm)).Serial(serial))
	}
	return keys
}

// TrashKey returns the key of a Trashed.
func TrashKey(snapshot uint64) Key { return Table(TableTrash).Serial(snapshot) }

// Reference returns the reference by which it keeps its head.
func (t *Trashed) Reference() Reference {
	return Reference{t.Snapshot.Head.Serial, ByTrash, t.Snapshot.ID.Serial}
}

// TrashOf returns the prefix of a namespace's entries in the index by namespace.
func TrashOf(namespace string) Key { return TrashByNamespace().Text(namespace) }

// TrashByNamespace returns the prefix of the index by namespace.
func TrashByNamespace() Key { return Table(tableTrashIndex).Tag(trashByNamespace) }

// TrashDueAt returns the place of a time in the index by Until.
func TrashDueAt(until int64) Key {
	return Table(tableTrashIndex).Tag(trashByTime).Serial(uint64(until))
}

// Trashed reads a snapshot of this shard that is in the trash.
func (v *View) Trashed(serial uint64) (t Trashed, found bool) {
	t.Snapshot.ID = ids.Snapshot{Shard: v.Shard, Serial: serial}
	found = v.Get(TrashKey(serial), &t)
	return t, found
}

// tombstoneFromTrash stands in for a snapshot's tombstone, which may be forgotten long before the trash is emptied.
func (v *View) tombstoneFromTrash(id ids.Snapshot) (Snapshot, error) {
	t, found := v.Trashed(id.Serial)
	if !found {
		return Snapshot{ID: id}, UnknownSnapshot
	}
	return t.Snapshot.Tombstone(), SnapshotDeleted
}

// Tombstone returns what remains of a snapshot's row once it is deleted.
func (s Snapshot) Tombstone() Snapshot {
	s.Deleted = true
	s.Labels = nil
	s.Key = ""
	return s
}

// LiveOrTrashed is Snapshot, except that a snapshot in the trash is not gone.
func (v *View) LiveOrTrashed(id ids.Snapshot) (_ Snapshot, gone error) {
	s, gone := v.Snapshot(id)
	if gone == nil {
		return s, nil
	}
	if t, found := v.Trashed(id.Serial); found {
		return t.Snapshot, nil
	}
	return s, gone
}
