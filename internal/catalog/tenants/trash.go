package tenants

// A leastTrash is the time for which a namespace's deleted snapshots stay in the trash at least, in milliseconds.
// Shard 0 keeps it in a row of its own, and each shard has a copy in its balance.
type leastTrash int64

func (l *leastTrash) fields(c *codec) { c.signed((*int64)(l)) }

func leastTrashKey(a Account) []byte { return append(part(partTrash), a...) }

// LeastTrash returns a namespace's least time in the trash, as this shard knows it.
func (v View) LeastTrash(namespace string) int64 { return v.balance(Namespace(namespace)).leastTrash }

// SetLeastTrash replaces that time. It runs on shard 0.
func (tx Tx) SetLeastTrash(namespace string, least int64) {
	a := Namespace(namespace)
	store(tx, leastTrashKey(a), leastTrash(tx.leastTrashOf(a, tx.total(a))), leastTrash(least))
	tx.changePolicy(a, func(*policy, uint64) {})
}

// leastTrashOf reads shard 0's own row.
func (v View) leastTrashOf(a Account, t total) int64 {
	var least leastTrash
	if t.changed != 0 {
		v.get(leastTrashKey(a), &least)
	}
	return int64(least)
}
