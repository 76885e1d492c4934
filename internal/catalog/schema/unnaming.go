package schema

import "github.com/tidemark/tidemark/internal/ids"

// TableUnnaming is only on shard 0. It leads from the shard and serial of a snapshot to an Unnaming.
const TableUnnaming = '7'

// An Unnaming is a deletion for which shard 0 has removed a snapshot's names. See names/unnaming.go.
type Unnaming struct {
	Snapshot ids.Snapshot
	Serial   uint64   // tells it from other deletions of this snapshot
	Names    []string // those that were removed
	Request  string   // what to send to the snapshot's shard; the catalog does not read it
	// PutBack is 0 until the deletion has been refused. It is then the intent under which the names come back.
	PutBack uint64
}

func (u *Unnaming) fields(c *codec) {
	number(c, &u.Serial)
	list(c, &u.Names, func(name *string, c *codec) { c.text(name) })
	c.text(&u.Request)
	number(c, &u.PutBack)
}

// UnnamingKey returns the key of a snapshot's Unnaming.
func UnnamingKey(s ids.Snapshot) Key { return Table(TableUnnaming).Shard(s.Shard).Serial(s.Serial) }

// Unnaming reads the deletion that is under way for a snapshot.
func (v *View) Unnaming(id ids.Snapshot) (u Unnaming, found bool) {
	u.Snapshot = id
	found = v.Get(UnnamingKey(id), &u)
	return u, found
}

// Unnamings lists up to limit deletions that are under way.
func (v *View) Unnamings(limit int) (found []Unnaming) {
	v.Scan(Table(TableUnnaming), Table(TableUnnaming).End(), limit, func(k Key, data []byte) {
		u := Unnaming{Snapshot: ids.Snapshot{Shard: k.ShardAt(1), Serial: k.LastSerial()}}
		v.DecodeRow(k, data, &u)
		found = append(found, u)
	})
	return found
}
