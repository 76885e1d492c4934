package schema

// tableRefusedDeletion leads from the serial of a snapshot, live or in the trash, to a RefusedDeletion.
const tableRefusedDeletion = '!'

// A RefusedDeletion is the last final refusal to delete a snapshot. See package late.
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

// ForgetRefusedDeletion is for a snapshot that goes for good. While it is in the trash, a late purge could still destroy it.
func (tx *Tx) ForgetRefusedDeletion(snapshot uint64) { tx.deleteIfThere(RefusedDeletionKey(snapshot)) }

// tableRefusedFence lists, on shard 0, the unfenced holders for which a request with no token has got HolderAlive.
const tableRefusedFence = '|'

// RefusedFenceKey returns the key that lists such a holder.
func RefusedFenceKey(holder uint32) Key { return Table(tableRefusedFence).Holder(holder) }

// ForgetRefusedFence is for a holder that is being fenced.
func (tx *Tx) ForgetRefusedFence(holder uint32) { tx.deleteIfThere(RefusedFenceKey(holder)) }

func (tx *Tx) deleteIfThere(k Key) {
	if tx.Has(k) {
		tx.DeleteRow(k)
	}
}
