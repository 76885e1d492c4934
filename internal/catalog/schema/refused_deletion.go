package schema

// tableRefusedDeletion leads from the serial of a snapshot, live or in the trash, to a RefusedDeletion.
const tableRefusedDeletion = '!'

// A RefusedDeletion is the last final refusal to delete a snapshot. See catalog/refused_deletion.go.
type RefusedDeletion struct {
	Serial uint64
	Uptime int64 // as in Env
}

func (r *RefusedDeletion) fields(c *codec) {
	number(c, &r.Serial)
	number(c, &r.Uptime)
}

// RefusedDeletionKey returns the key of a snapshot's RefusedDeletion.
func RefusedDeletionKey(snapshot uint64) Key { return Table(tableRefusedDeletion).Serial(snapshot) }

// Age returns a number of milliseconds that have certainly passed since the refusal. No wall clock has a part in it.
func (r RefusedDeletion) Age(tx *Tx) int64 {
	if ofEarlierEpoch := r.Serial < tx.State.Cache.began; ofEarlierEpoch {
		return tx.Env.Uptime
	}
	return max(tx.Env.Uptime-r.Uptime-1, 0) // Both times are rounded down.
}
