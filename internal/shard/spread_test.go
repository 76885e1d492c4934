package shard_test

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/store/parts"
)

// spreadRequest asks for a root layer in two spread parts.
func (p *pair) spreadRequest() *api.AddLayersRequest {
	const partSize = 64 << 10
	var part [sha256.Size]byte
	whole := parts.Join([][sha256.Size]byte{part, part})
	req := p.request("")
	req.Layers[0] = &api.LayerSpec{
		Kind: "disk", Size: 2 * partSize, Sha256: hex.EncodeToString(whole[:]), Spread: true,
		PartSize: partSize, PartSha256: []string{hex.EncodeToString(part[:]), hex.EncodeToString(part[:])},
	}
	return req
}

func (p *pair) addOnShard0(req *api.AddLayersRequest) *api.Layer {
	reply, err := p.shards[0].AddForwarded(p.t.Context(), &api.AddForwardedRequest{Request: req})
	if err != nil {
		p.t.Fatal(err)
	}
	return reply.Layers[0]
}

func TestALinkCopiesAllOfItsParentsSpec(t *testing.T) {
	p := newPair(t)
	parent := p.addOnShard0(p.spreadRequest())
	spec := parent.Spec.ProtoReflect()
	fields := spec.Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); !spec.Has(field) && field.Name() != "part_sha256" {
			t.Fatalf("this test must set %s too", field.Name())
		}
	}
	must(p.shards[0].Seal(t.Context(), &api.SealRequest{Layer: parent.Id}))
	fork := p.publish(must(p.child(parent.Id)))
	chain := must(p.shards[1].GetSnapshot(t.Context(), &api.GetSnapshotRequest{Snapshot: fork})).Chain
	if !proto.Equal(chain[0].Spec, parent.Spec) {
		t.Errorf("the fork's shard has %v for %v", chain[0].Spec, parent.Spec)
	}
}

// An old node that decided the first try has ignored the field.
func TestARetryLearnsWhetherItsLayerIsSpread(t *testing.T) {
	p := newPair(t)
	for _, first := range []bool{false, true} {
		req := p.spreadRequest()
		req.Layers[0].Spread = first
		added := p.addOnShard0(req)
		req.Layers[0].Spread = !first
		if again := p.addOnShard0(req); !proto.Equal(again, added) {
			t.Errorf("the retry has %v for %v", again, added)
		}
	}
}
