package schema

import "github.com/tidemark/tidemark/internal/ids"

// A Copy says which snapshot's files another has. It is the value of the copy's reference to its head, and of the
// rows that list its names. Earlier versions never read those values. They would take a longer Snapshot for damaged.
type Copy struct {
	Of ids.Snapshot
}

func (r *Copy) fields(c *codec) {
	snapshotID(&r.Of, c)
	if c.optional(false) { // format 10 also stored the original's head
		layerID(new(ids.Layer), c)
	}
}

// CopyOf returns what a snapshot is a copy of. That is zero if it is none, or if an earlier version has published it.
func (v *View) CopyOf(s Snapshot) (copied Copy) {
	reference := HeadKey(s.Head.Serial, s.ID.Serial)
	if value, _ := v.GetBytes(reference); len(value) > 0 {
		v.DecodeRow(reference, value, &copied)
	}
	return copied
}

// A Reserve keeps the chain of a snapshot that a copy has replaced, for as long as the
// newest backup or some replica may lack that copy. See catalog/reserve.go.
type Reserve struct {
	// Original is the snapshot's row as it was, with its labels and key, and with ReplacedBy.
	Original Snapshot
	// Copy has the files now. It is not Original.ReplacedBy if that has been replaced too.
	Copy ids.Snapshot
	// Backup is the last one that may have begun before the replacement, or "" until the bucket has been asked.
	Backup string
	// CopyLost is set by a restore from a backup that lacks Original.ReplacedBy.
	CopyLost bool
	// Displaced says that Copy is no copy but a newer snapshot, which only the replicas must get, or zero.
	Displaced bool
	// Others are the further snapshots that have displaced it, and that some replica lacked too.
	Others []ids.Snapshot
}

// Successors returns the snapshots whose loss brings the original back.
func (r *Reserve) Successors() []ids.Snapshot {
	if r.Original.ReplacedBy.Serial == 0 {
		return nil
	}
	return append([]ids.Snapshot{r.Original.ReplacedBy}, r.Others...)
}

// AwaitsBackup reports whether a name may have moved to a copy that the reserve does not follow. No deletion ends it then.
func (r *Reserve) AwaitsBackup() bool { return len(r.Original.NamedCopies) > 0 }

func (r *Reserve) fields(c *codec) {
	snapshotID(&r.Copy, c)
	c.text(&r.Backup)
	c.flags(&r.CopyLost, &r.Displaced)
	if r.Displaced {
		list(c, &r.Others, snapshotID)
	}
	r.Original.fields(c)
}

// LastBackup has the highest ID of a backup that has begun to read this shard.
type LastBackup struct {
	ID string
}

func (b *LastBackup) fields(c *codec) { c.text(&b.ID) }

// LastBackup returns that ID, or "". Earlier versions did not store it.
func (v *View) LastBackup() string {
	var last LastBackup
	v.Get(Table(TableLastBackup), &last)
	return last.ID
}

// Reserve reads the reserve of a snapshot of this shard.
func (v *View) Reserve(serial uint64) (r Reserve, found bool) {
	r.Original.ID = ids.Snapshot{Shard: v.Shard, Serial: serial}
	found = v.Get(ReserveKey(serial), &r)
	return r, found
}

// KeptHead returns the head of a snapshot of this shard that exists, or whose layers are in reserve.
func (v *View) KeptHead(serial uint64) (head ids.Layer, kept bool) {
	s, gone := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: serial})
	if gone == nil {
		return s.Head, true
	}
	r, reserved := v.Reserve(serial)
	return r.Original.Head, reserved && v.Has(ReservedKey(r.Original.Head.Serial, serial))
}

// Forgotten reports whether this history of the shard never published a snapshot, or has given it up with a lost layer.
// One that was deleted is not forgotten, even once its tombstone has gone.
func (v *View) Forgotten(state *State, serial uint64) bool {
	s, gone := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: serial})
	if gone == nil || s.Deleted {
		return s.Deleter == ByLoss
	}
	return !v.WasIssued(state, serial)
}

// ReplacementOf returns the copy that has the files of a deleted snapshot of this shard, or zero.
func (v *View) ReplacementOf(serial uint64) ids.Snapshot {
	tombstone, _ := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: serial})
	if tombstone.ReplacedBy.Serial != 0 {
		return tombstone.ReplacedBy
	}
	if r, _ := v.Reserve(serial); !r.Displaced { // It may outlast the tombstone.
		return r.Copy
	}
	return ids.Snapshot{}
}

// Reserves lists the reserves of the snapshots after one.
func (v *View) Reserves(after uint64, limit int) (found []Reserve) {
	v.Scan(ReserveKey(after+1), Table(TableReserve).End(), limit, func(k Key, data []byte) {
		r := Reserve{Original: Snapshot{ID: ids.Snapshot{Shard: v.Shard, Serial: k.LastSerial()}}}
		v.DecodeRow(k, data, &r)
		found = append(found, r)
	})
	return found
}
