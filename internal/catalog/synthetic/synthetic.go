package synthetic

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Layer is a sealed layer with no object, for measuring a big catalog.
type Layer struct {
	Back    int // its parent is this many entries earlier; 0 is the batch's parent
	Size    int64
	SHA256  [32]byte
	Publish bool
}

// Load adds a batch of synthetic layers under a sealed parent on any shard, or
// under none, with the same rows that AddLayers and Publish would leave
// behind. It returns the first of their consecutive serials.
func Load(tx *catalog.Tx, req catalog.Request, parent ids.Layer, batch []Layer, answer catalog.LinkAnswer) (uint64, error) {
	rec, err := tx.DecideOnce(req, func() (schema.TokenRecord, error) {
		if err := tx.MayIssue(); err != nil {
			return schema.TokenRecord{}, err
		}
		top, err := findParent(tx, req.Token, parent, answer)
		if err != nil {
			return schema.TokenRecord{}, err
		}
		depths := make([]int, len(batch))
		for i, f := range batch {
			depths[i] = int(top.Depth) + 1
			if f.Back > 0 {
				depths[i] = depths[i-f.Back] + 1
			}
			if depths[i] > schema.MaxDepth {
				return schema.TokenRecord{}, schema.ChainTooDeep
			}
		}
		first := tx.State.NextSerial()
		layers := make([]schema.Layer, len(batch))
		for i, f := range batch {
			under := top
			if f.Back > 0 {
				under = layers[i-f.Back]
			}
			layer := schema.Layer{State: schema.Sealed, Synthetic: true, Spec: schema.Spec{Kind: schema.SyntheticName, Size: f.Size, SHA256: f.SHA256}}
			layer.Payer.Namespace = schema.SyntheticName
			if f.Publish {
				layer.Published = tx.Env.Now
			}
			layers[i] = tx.AddChild(under, layer)
			if f.Publish {
				publish(tx, layers[i].ID)
			}
		}
		return schema.TokenRecord{Outcome: schema.OutcomeLoaded, Serial: first}, nil
	})
	return rec.Serial, err
}

func findParent(tx *catalog.Tx, token ids.Token, parent ids.Layer, answer catalog.LinkAnswer) (schema.Layer, error) {
	if parent.Serial == 0 || parent.Shard != tx.Shard {
		return tx.AttachLink(token, parent, answer)
	}
	return tx.SealedLayer(parent)
}

// publish makes a snapshot of a synthetic layer. Its token is dated so that token expiry has
// already passed it, as for a snapshot that was published long ago.
func publish(tx *catalog.Tx, head ids.Layer) {
	token := ids.TokenAt(0, tx.Shard, head.Serial)
	rec := tx.PutSnapshot(schema.Snapshot{Head: head, Namespace: schema.SyntheticName, Token: token}, head.Serial)
	copy(rec.Fingerprint[:], token[8:])
	tx.PutToken(schema.FirstRecord(token), rec)
	if tx.State.ExpiredTo.UnixMilli() == 0 {
		tx.State.ExpiredTo = ids.TokenAt(1, 0, 0)
	}
}
