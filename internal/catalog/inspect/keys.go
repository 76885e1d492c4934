package inspect

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A StoredKey is a snapshot's wrapped key, and the check that it must pass once unwrapped.
type StoredKey struct {
	Snapshot ids.Snapshot
	Wrapped  string
	Check    ids.KeyCheck
}

// StoredKeys reads up to limit snapshots after a serial, and returns the keys among
// them. It also returns the serial to go on after, or 0 at the end.
func StoredKeys(v *schema.View, after uint64, limit int) (found []StoredKey, next uint64) {
	var snapshots []schema.Snapshot
	v.Scan(schema.SnapshotKey(after+1), schema.Table(schema.TableSnapshot).End(), limit, func(k schema.Key, data []byte) {
		s := schema.Snapshot{ID: ids.Snapshot{Shard: v.Shard, Serial: k.LastSerial()}}
		decoded := schema.Decode(data, &s)
		if !decoded {
			s.Key = "" // CheckPage reports the damage.
		}
		snapshots = append(snapshots, s)
	})
	for _, s := range snapshots {
		if s.Key == "" {
			continue
		}
		head, err := v.Layer(s.Head)
		if err == nil && head.State.Usable() { // Otherwise the snapshot has just been deleted.
			found = append(found, StoredKey{Snapshot: s.ID, Wrapped: s.Key, Check: head.Spec.KeyCheck()})
		}
	}
	if len(snapshots) == limit {
		next = snapshots[limit-1].ID.Serial
	}
	return found, next
}
