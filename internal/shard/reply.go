package shard

import (
	"encoding/hex"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/store"
)

func (s *Shard) layerReply(l catalog.Layer) *api.Layer {
	reply := &api.Layer{
		Id:    l.ID.String(),
		Spec:  &api.LayerSpec{Kind: l.Spec.Kind, Size: l.Spec.Size, Sha256: hex.EncodeToString(l.Spec.SHA256[:])},
		State: api.LayerState(l.State),
		Key:   s.Store.Key(l.ID),
	}
	if l.Parent.Serial != 0 {
		reply.Parent = l.Parent.String()
	}
	return reply
}

func (s *Shard) layersReply(layers []catalog.Layer) []*api.Layer {
	replies := make([]*api.Layer, len(layers))
	for i, l := range layers {
		replies[i] = s.layerReply(l)
	}
	return replies
}

// sealedLayers fills in what a chain's entries leave out.
func sealedLayers(chain []catalog.Entry) []catalog.Layer {
	layers := make([]catalog.Layer, len(chain))
	for i, e := range chain {
		if layers[i] = (catalog.Layer{ID: e.ID, Spec: e.Spec, State: catalog.Sealed}); i > 0 {
			layers[i].Parent = chain[i-1].ID
		}
	}
	return layers
}

// presign adds a transfer to the reply for each layer in a state.
func presign(replies []*api.Layer, layers []catalog.Layer, state catalog.LayerState, sign func(catalog.Layer) (store.Transfer, error)) error {
	for i, l := range layers {
		if l.State != state {
			continue
		}
		transfer, err := sign(l)
		if err != nil {
			return err
		}
		replies[i].Transfer = &api.Transfer{Url: transfer.URL, Headers: transfer.Headers}
	}
	return nil
}

func holdReply(h catalog.Hold, holder string) *api.Hold {
	return &api.Hold{Id: h.ID.String(), Holder: holder, Layer: h.Layer.String(), Token: h.Token.String(), Released: h.Released}
}

func snapshotReply(s catalog.Snapshot) *api.Snapshot {
	reply := &api.Snapshot{Id: s.ID.String(), Head: s.Head.String(), Namespace: s.Namespace, Deleted: s.Deleted, CreatedUnixMs: s.Created()}
	if len(s.Labels) > 0 {
		reply.Labels = make(map[string]string, len(s.Labels))
	}
	for _, l := range s.Labels {
		reply.Labels[l.Name] = l.Value
	}
	return reply
}
