package sandbox

import "github.com/tidemark/tidemark/internal/catalog/schema"

// OwnBytes returns the size of the layers of a sandbox's head that are younger than the sandbox. Its source's are all
// older, or on another shard. It reads only the rows that it counts.
func OwnBytes(v *schema.View, box schema.Sandbox) (total int64) {
	if box.Sequence == 0 || box.Head.Shard != v.Shard {
		return 0
	}
	head, _ := v.Snapshot(box.Head) // One in the trash still names its layer.
	for serial := head.Head.Serial; serial > box.ID.Serial; {
		l, found := v.LayerOrLink(serial)
		if !found || l.IsLink {
			break
		}
		total, serial = total+l.Spec.Size, l.ParentRow
	}
	return total
}
