package schema

import "github.com/tidemark/tidemark/internal/ids"

// A Name is a row of shard 0.
type Name struct {
	Name     string
	Snapshot ids.Snapshot
}

func (n *Name) fields(c *codec) { snapshotID(&n.Snapshot, c) }

func snapshotID(id *ids.Snapshot, c *codec) {
	number(c, &id.Shard)
	number(c, &id.Serial)
}

// A Intent is shard 0's leave to give a snapshot its first name.
type Intent struct {
	Serial uint64
	Born   int64 // the time in the token that asked for it
}

func (t *Intent) fields(c *codec) {
	number(c, &t.Serial)
	number(c, &t.Born)
}
