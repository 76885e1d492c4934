package sandbox

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Placed reads up to limit sandboxes after a serial, of all namespaces. It returns those that a holder has opened and not
// closed, even if that holder is fenced. The next serial is 0 at the end.
func Placed(v *schema.View, after uint64, limit int, access Access) (placed []schema.Sandbox, next uint64) {
	read := v.Scan(schema.SandboxKey(after+1), schema.Table(schema.TableSandbox).End(), limit, func(k schema.Key, data []byte) {
		next = k.LastSerial()
		box := schema.Sandbox{ID: ids.Sandbox{Shard: v.Shard, Serial: next}}
		if !v.DecodeRow(k, data, &box) || box.Writer == "" {
			return
		}
		if box.Stage == schema.SandboxLive && access.check(box.Name.Namespace) == nil {
			placed = append(placed, box)
		}
	})
	if read < limit {
		return placed, 0
	}
	return placed, next
}
