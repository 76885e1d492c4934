package schema

import "github.com/tidemark/tidemark/internal/ids"

// TableRenaming leads from the serial of a snapshot to a Renaming.
const TableRenaming = '8'

// A Renaming has the names that an undeleted snapshot has yet to get back. See shard/renaming.go.
type Renaming struct {
	Names []OwedName
}

// An OwedName is a name, and the token of the request that sets it.
type OwedName struct {
	Name  string
	Token ids.Token
}

func (r *Renaming) fields(c *codec) {
	list(c, &r.Names, func(n *OwedName, c *codec) {
		c.text(&n.Name)
		c.fixed(n.Token[:])
	})
}

// RenamingKey returns the key of a snapshot's Renaming.
func RenamingKey(snapshot uint64) Key { return Table(TableRenaming).Serial(snapshot) }

// OwedNames returns the names that a snapshot of this shard has yet to get back.
func (v *View) OwedNames(snapshot uint64) []OwedName {
	var r Renaming
	v.Get(RenamingKey(snapshot), &r)
	return r.Names
}
