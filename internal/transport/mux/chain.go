package mux

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

var errBadChain = errors.New("the node sent a malformed chain")

// unpack expands a packed chain. It makes four allocations in all, instead of eight for each layer.
func unpack(p *api.PackedChain) ([]*api.Layer, error) {
	n := len(p.Serials)
	if len(p.Shards) != n || len(p.Kinds) != n || len(p.Sizes) != n || len(p.Sha256S) != n*sha256.Size {
		return nil, errBadChain
	}
	if len(p.PartSizes) != 0 && len(p.PartSizes) != n {
		return nil, errBadChain
	}
	type slot struct {
		layer api.Layer
		spec  api.LayerSpec
		// These are offsets in one shared text. A layer's key ends with its ID, and its checksum
		// follows that.
		id, sum, end int
	}
	slots := make([]slot, n)
	buffer := make([]byte, 0, n*128)
	var serial uint64
	for i := range slots {
		serial += uint64(p.Serials[i])
		id := ids.Layer{Shard: ids.Shard(p.Shards[i]), Serial: serial}
		buffer = ids.Repository(p.Repository).AppendPrefix(buffer, id.Shard, id.HashPrefix())
		slots[i].id = len(buffer)
		buffer = id.Append(buffer)
		slots[i].sum = len(buffer)
		buffer = hex.AppendEncode(buffer, p.Sha256S[i*sha256.Size:][:sha256.Size])
		slots[i].end = len(buffer)
	}
	chain := make([]*api.Layer, n)
	text := string(buffer)
	start := 0
	parent := ""
	for i := range slots {
		s := &slots[i]
		if int(p.Kinds[i]) >= len(p.KindNames) {
			return nil, errBadChain
		}
		s.spec.Kind = p.KindNames[p.Kinds[i]]
		s.spec.Size = p.Sizes[i]
		s.spec.Sha256 = text[s.sum:s.end]
		if len(p.PartSizes) > 0 {
			s.spec.PartSize = p.PartSizes[i]
			s.spec.Spread = i < len(p.Spread) && p.Spread[i]
		}
		s.layer.Id = text[s.id:s.sum]
		s.layer.Parent = parent
		s.layer.Key = text[start:s.sum]
		s.layer.Spec = &s.spec
		s.layer.State = api.LayerState_LAYER_STATE_SEALED
		chain[i] = &s.layer
		start = s.end
		parent = s.layer.Id
	}
	return chain, nil
}
