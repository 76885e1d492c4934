package recovery

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A reader's report of damage has a row until the node has read the layer, so that the next leader makes saves wait too.

// SetReported gives a layer of this shard that row, or takes it away. No answer waits for the bucket to have the change.
func SetReported(tx *catalog.Tx, id ids.Layer, reported bool) {
	k := schema.Table(schema.TableReported).Serial(id.Serial)
	if tx.State.Serving() != nil || tx.Has(k) == reported {
		return
	}
	tx.Housekeeping()
	if reported {
		tx.PutKey(k)
	} else {
		tx.DeleteRow(k)
	}
}

// Reported lists up to limit layers that have that row.
func Reported(v *schema.View, limit int) (layers []ids.Layer) {
	table := schema.Table(schema.TableReported)
	for _, k := range v.Keys(table, table.End(), limit) {
		layers = append(layers, ids.Layer{Shard: v.Shard, Serial: k.LastSerial()})
	}
	return layers
}
