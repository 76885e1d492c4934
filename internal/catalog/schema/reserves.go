package schema

import (
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

// TableReserve leads from the serial of a deleted snapshot to a Reserve.
const TableReserve = 'V'

// A Reserve is a row of formats 8 to 10. It keeps the chain of a snapshot that was deleted in favour
// of others, because those formats could lose the others. Package migrate ends it.
type Reserve struct {
	// Original is the snapshot's row as it was, with its labels and key, and with ReplacedBy.
	Original Snapshot
	// Copy has the files now. It is not Original.ReplacedBy if that has been replaced too.
	Copy ids.Snapshot
	// CopyLost was set by a restore from a backup that lacked Original.ReplacedBy.
	CopyLost bool
	// Displaced says that Copy is no copy but a newer snapshot, or zero.
	Displaced bool
	// Others are the further snapshots that have displaced it.
	Others []ids.Snapshot
}

func (r *Reserve) fields(c *codec) {
	snapshotID(&r.Copy, c)
	c.text(new(string)) // the backup for which it waited
	c.flags(&r.CopyLost, &r.Displaced)
	if r.Displaced {
		list(c, &r.Others, snapshotID)
	}
	r.Original.fields(c)
}

// Successors returns the snapshots in whose favour the original was deleted. It may name one twice.
func (r *Reserve) Successors() []ids.Snapshot {
	all := append([]ids.Snapshot{r.Original.ReplacedBy, r.Copy}, r.Others...)
	return slices.DeleteFunc(all, func(id ids.Snapshot) bool { return id.Serial == 0 })
}

// ReserveKey returns the key of a Reserve.
func ReserveKey(snapshot uint64) Key { return Table(TableReserve).Serial(snapshot) }

// Reference returns the reference by which the reserve keeps its head.
func (r *Reserve) Reference() Reference {
	return Reference{r.Original.Head.Serial, ByReserve, r.Original.ID.Serial}
}

// Reserve reads the reserve of a snapshot of this shard.
func (v *View) Reserve(serial uint64) (r Reserve, found bool) {
	r.Original.ID = ids.Snapshot{Shard: v.Shard, Serial: serial}
	found = v.Get(ReserveKey(serial), &r)
	return r, found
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
