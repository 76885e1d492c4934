package catalog

import "github.com/tidemark/tidemark/internal/ids"

// FillerName is the kind of filler layers, and the namespace of their snapshots.
const FillerName = "filler"

// A Filler is a sealed layer with no object, for measuring a big catalog.
type Filler struct {
	Back    int // its parent is this many entries earlier; 0 is the batch's parent
	Size    int64
	SHA256  [32]byte
	Publish bool
}

// LoadFiller adds a batch of filler under a sealed parent on any shard, or
// under none, with the same rows that AddLayers and Publish would leave
// behind. It returns the first of their consecutive serials.
func (tx *Tx) LoadFiller(req Request, parent ids.Layer, batch []Filler, answer LinkAnswer) (uint64, error) {
	rec, err := tx.once(req, func() (record, error) {
		if err := tx.mayIssue(); err != nil {
			return record{}, err
		}
		top, err := tx.fillerParent(req.Token, parent, answer)
		if err != nil {
			return record{}, err
		}
		depths := make([]int, len(batch))
		for i, f := range batch {
			if depths[i] = int(top.depth) + 1; f.Back > 0 {
				depths[i] = depths[i-f.Back] + 1
			}
			if depths[i] > MaxDepth {
				return record{}, ChainTooDeep
			}
		}
		first := tx.State.NextSerial()
		layers := make([]Layer, len(batch))
		for i, f := range batch {
			under := top
			if f.Back > 0 {
				under = layers[i-f.Back]
			}
			layer := Layer{State: Sealed, Filler: true, Spec: Spec{Kind: FillerName, Size: f.Size, SHA256: f.SHA256}}
			layer.payer.Namespace = FillerName
			if f.Publish {
				layer.published = tx.env.Now
			}
			layers[i] = tx.addChild(under, layer)
			if f.Publish {
				tx.publishFiller(layers[i].ID)
			}
		}
		return record{outcome: loaded, serial: first}, nil
	})
	return rec.serial, err
}

func (tx *Tx) fillerParent(token ids.Token, parent ids.Layer, answer LinkAnswer) (Layer, error) {
	if parent.Serial == 0 || parent.Shard != tx.shard {
		return tx.attach(token, parent, answer)
	}
	return tx.sealed(parent)
}

// publishFiller backdates the token, as if expiry had passed it long ago.
func (tx *Tx) publishFiller(head ids.Layer) {
	token := ids.TokenAt(0, tx.shard, head.Serial)
	rec := tx.publish(Snapshot{Head: head, Namespace: FillerName, token: token}, head.Serial)
	copy(rec.fingerprint[:], token[8:])
	tx.put(tokenKey(token), &rec)
	if tx.State.expiredTo.UnixMilli() == 0 {
		tx.State.expiredTo = ids.TokenAt(1, 0, 0)
	}
}
