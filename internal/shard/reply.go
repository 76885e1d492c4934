package shard

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

func layerReply(repository ids.Repository, l schema.Layer) *api.Layer {
	reply := &api.Layer{
		Id:    l.ID.String(),
		Spec:  specReply(l.Spec),
		State: api.LayerState(l.State),
		Key:   repository.Key(l.ID),
	}
	if l.Parent.Serial != 0 {
		reply.Parent = l.Parent.String()
	}
	return reply
}

func specReply(spec schema.Spec) *api.LayerSpec {
	return &api.LayerSpec{Kind: spec.Kind, Size: spec.Size, Sha256: hex.EncodeToString(spec.SHA256[:]), PartSize: spec.PartSize(), Spread: spec.IsSpread()}
}

// storedSpec undoes another shard's specReply. Its field spread is a fact, while that of a request is only a wish.
func (f *form) storedSpec(reply *api.LayerSpec) schema.Spec {
	spec := f.specs([]*api.LayerSpec{reply})[0]
	if reply.GetSpread() {
		spec.PartShift |= schema.SpreadParts
	}
	return spec
}

func (s *Shard) layersReply(layers []schema.Layer) []*api.Layer {
	replies := make([]*api.Layer, len(layers))
	for i, l := range layers {
		replies[i] = layerReply(s.Store.Repository(), l)
	}
	return replies
}

func (s *Shard) packedReply(chain []schema.Entry) *api.PackedChain {
	n := len(chain)
	p := &api.PackedChain{
		Repository: string(s.Store.Repository()), Sha256S: make([]byte, 0, n*sha256.Size),
		Shards: make([]uint32, n), Serials: make([]int64, n), Kinds: make([]uint32, n), Sizes: make([]int64, n),
	}
	var last uint64
	for i, e := range chain {
		kind := slices.Index(p.KindNames, e.Spec.Kind)
		if kind < 0 {
			kind = len(p.KindNames)
			p.KindNames = append(p.KindNames, e.Spec.Kind)
		}
		p.Shards[i] = uint32(e.ID.Shard)
		p.Serials[i] = int64(e.ID.Serial - last)
		p.Kinds[i] = uint32(kind)
		p.Sizes[i] = e.Spec.Size
		if e.Spec.PartShift != 0 {
			if p.PartSizes == nil {
				p.PartSizes = make([]int64, n)
				p.Spread = make([]bool, n)
			}
			p.PartSizes[i] = e.Spec.PartSize()
			p.Spread[i] = e.Spec.IsSpread()
		}
		p.Sha256S = append(p.Sha256S, e.Spec.SHA256[:]...)
		last = e.ID.Serial
	}
	return p
}

// sealedLayers fills in what a chain's entries leave out.
func sealedLayers(chain []schema.Entry) []schema.Layer {
	layers := make([]schema.Layer, len(chain))
	for i, e := range chain {
		layers[i] = (schema.Layer{ID: e.ID, Spec: e.Spec, State: schema.Sealed})
		if i > 0 {
			layers[i].Parent = chain[i-1].ID
		}
	}
	return layers
}

// presignGets adds a transfer to the reply for each layer.
func presignGets(objects Store, replies []*api.Layer, layers []schema.Layer) error {
	for i, l := range layers {
		get, err := objects.PresignGet(l)
		if err != nil {
			return err
		}
		replies[i].Transfer = transferReply(get)
	}
	return nil
}

// transferReply builds a layer's Transfer from the presigned requests for its objects.
func transferReply(objects []s3.Transfer) *api.Transfer {
	if len(objects) == 1 {
		return &api.Transfer{Url: objects[0].URL, Headers: objects[0].Headers}
	}
	reply := &api.Transfer{}
	for _, t := range objects {
		reply.Parts = append(reply.Parts, &api.Transfer{Url: t.URL, Headers: t.Headers})
	}
	return reply
}

func holderReply(h schema.Holder) *api.Holder {
	return &api.Holder{
		Id: h.ID.String(), Host: h.Host, BootId: h.BootID,
		Fenced: h.Fenced, FenceReason: h.FencedFor, FencedUnixMs: h.FencedAt, FencedBy: stored[api.Actor](h.FencedBy),
		Watched: h.Watched, Suspect: h.Watch.SuspectSince != 0, SuspectSinceUnixMs: h.Watch.SuspectSince, NotFencedBecause: h.Watch.NotFenced,
		Beat: h.Watch.Beat,
	}
}

func holdReply(h schema.Hold, holder string) *api.Hold {
	return &api.Hold{Id: h.ID.String(), Holder: holder, Layer: h.Head().String(), Token: h.Token.String(), Released: h.Released, Terms: stored[api.Terms](h.Terms)}
}

func snapshotReply(s schema.Snapshot) *api.Snapshot {
	reply := &api.Snapshot{Id: s.ID.String(), Head: s.Head.String(), Namespace: s.Namespace, Deleted: s.Deleted, CreatedUnixMs: s.Created}
	reply.ExpiresUnixMs = s.Expires
	reply.Undeletions = s.Undeletions
	reply.LatestCreatedUnixMs = s.LatestCreated
	reply.BeganUnixMs = s.Origin.Began
	reply.Writer = formatWriter(s.Origin.Writer)
	reply.Step = s.Origin.Step
	reply.Marks = marksReply(policy.MarksOf(s))
	reply.UploadBeganUnixMs = s.Origin.Uploaded
	reply.PublishedBy = stored[api.Actor](s.PublishedBy)
	if s.Deleted && s.Squashed && s.ReplacedBy.Serial != 0 {
		reply.ReplacedBy = s.ReplacedBy.String()
	}
	if s.Checkpoint.Sandbox != 0 {
		reply.Sandbox = ids.Sandbox{Shard: s.ID.Shard, Serial: s.Checkpoint.Sandbox}.String()
		reply.Sequence = s.Checkpoint.Sequence
	}
	if len(s.Labels) > 0 {
		reply.Labels = make(map[string]string, len(s.Labels))
	}
	for _, l := range s.Labels {
		reply.Labels[l.Name] = l.Value
	}
	return reply
}
