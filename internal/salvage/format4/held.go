package format4

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// heldNamespace gets the chains that only a hold protected. A hold had no namespace.
const heldNamespace = "imported-holds"

// copyHeld makes a snapshot of each sealed layer that was held, and is in no snapshot.
func (i *importer) copyHeld(ctx context.Context) error {
	return i.eachRow(tableHeld, func(k schema.Key, _ []byte) error {
		held := oldSnapshot{
			head: ids.Layer{Shard: k.ShardAt(1), Serial: k.LastSerial()}, created: uint64(time.Now().UnixMilli()),
			namespace: heldNamespace, labels: map[string]string{},
		}
		chain, err := i.chain(held.head)
		chain = slices.DeleteFunc(chain, func(l oldLayer) bool { return !l.sealed }) // An upload still protects its parent.
		if len(chain) == 0 {
			return i.outlast(held, err)
		}
		held.head = chain[len(chain)-1].id
		if _, covered, err := i.rows.Get(layerKey(tableCovered, held.head)); covered || err != nil {
			return err
		}
		return i.outlast(held, i.copyWithNames(ctx, held))
	})
}

// origin is the old ID of a snapshot, or that of a held layer which had none.
func (s oldSnapshot) origin() string {
	if s.id.Serial == 0 {
		return s.head.String()
	}
	return s.id.String()
}
