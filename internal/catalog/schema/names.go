package schema

import "github.com/tidemark/tidemark/internal/ids"

// A Name points to a snapshot. Names are rows of shard 0.
type Name struct {
	Name     string
	Snapshot ids.Snapshot
	// Copy is the version of the copies that other shards may have, or 0.
	Copy uint64
}

func (n *Name) fields(c *codec) {
	snapshotID(&n.Snapshot, c)
	if c.optional(n.Copy != 0) {
		number(c, &n.Copy)
	}
}

// An Uncopied is a name whose copies must be brought up to date.
type Uncopied struct {
	Stamp uint64 // of the decision that queued it
	Due   int64  // Unix milliseconds, or 0 for at once
}

func (u *Uncopied) fields(c *codec) {
	number(c, &u.Stamp)
	number(c, &u.Due)
}

// UncopiedKey returns the key of a name's Uncopied.
func UncopiedKey(name string) Key { return Table(TableUncopied).Text(name) }

// NameCopyKey returns the key of a name's copy.
func NameCopyKey(name string) Key { return Table(TableNameCopy).Text(name) }

// Previous is what a name pointed to before its last move, which is zero if the name is new.
// The row is dropped some time after that move is shipped.
type Previous struct {
	Snapshot ids.Snapshot
	Stamp    uint64 // of the move
}

func (p *Previous) fields(c *codec) {
	snapshotID(&p.Snapshot, c)
	number(c, &p.Stamp)
}

// PreviousKey returns the key of a name's Previous.
func PreviousKey(name string) Key { return Table(TablePrevious).Text(name) }

func snapshotID(id *ids.Snapshot, c *codec) {
	number(c, &id.Shard)
	number(c, &id.Serial)
}

// An Intent is shard 0's note that it is about to give a snapshot its first name. Package names
// explains the steps.
type Intent struct {
	Serial uint64
	Born   int64 // the time in the token that asked for it
}

func (t *Intent) fields(c *codec) {
	number(c, &t.Serial)
	number(c, &t.Born)
}
