package schema

import "github.com/tidemark/tidemark/internal/ids"

// A Name points to a snapshot. Names are rows of shard 0.
type Name struct {
	Name     string
	Snapshot ids.Snapshot
}

func (n *Name) fields(c *codec) { snapshotID(&n.Snapshot, c) }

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
