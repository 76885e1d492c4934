package shard

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/proof"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A signingStore is a fullStore whose URLs are real, for two buckets.
type signingStore struct {
	fullStore
	layers *store.Layers
}

func (s signingStore) Repository() ids.Repository { return s.layers.Repository() }

func (s signingStore) PresignGet(l schema.Layer) ([]s3.Transfer, error) {
	return s.layers.PresignGet(l)
}

func (s signingStore) PackGets(chain []schema.Entry) (*api.PackedURLs, error) {
	return s.layers.PackGets(chain)
}

// deepChain returns a shard, and the request that has added and sealed a chain on it.
func deepChain(t testing.TB, depth int) (*Shard, *api.AddLayersRequest, *api.Hold) {
	s, _ := newShard(t.Context())
	buckets := must(s3.OpenAll([]config.Store{
		{URL: "http://one:9000", Bucket: "tidemark", AccessKey: "AKIAAAAAAAAAAAAAAAAA", SecretKey: "secret"},
		{URL: "http://two:9000", Bucket: "tidemark", AccessKey: "AKIABBBBBBBBBBBBBBBB", SecretKey: "secret"},
	}))
	s.Store = signingStore{layers: store.NewLayers("repository", buckets)}
	s.Proofs = proof.NewSigner("secret", "repository", time.Now)
	holder := must(s.Jobs().RegisterHost(t.Context(), &api.RegisterHostRequest{Host: "h", BootId: "b"})).Holder
	add := &api.AddLayersRequest{Token: ids.TokenAt(1<<41, 1, 1).String(), Holder: holder}
	for range depth {
		add.Layers = append(add.Layers, &api.LayerSpec{Kind: "disk", Size: 1 << 20, Sha256: strings.Repeat("0", 64)})
	}
	hold := must(s.AddLayers(t.Context(), add)).Hold
	must(s.Seal(t.Context(), &api.SealRequest{Layer: hold.Layer}))
	return s, add, hold
}

func pinOf(hold *api.Hold) *api.PinRequest {
	return &api.PinRequest{Token: ids.TokenAt(1<<41, 1, 2).String(), Holder: hold.Holder, Target: &api.PinRequest_Layer{Layer: hold.Layer}}
}

func TestPackedURLsAreThePlainOnesInLessRoom(t *testing.T) {
	s, _, hold := deepChain(t, schema.MaxDepth)
	req := pinOf(hold)
	req.Presign = true
	req.Packed = true
	// The two replies must be signed in the same second to be compared.
	for began := int64(0); began != time.Now().Unix(); {
		began = time.Now().Unix()
		req.PackUrls = false
		plain := must(s.Pin(t.Context(), req))
		req.PackUrls = true
		packed := must(s.Pin(t.Context(), req))
		if proto.Size(packed) > 7000 {
			t.Fatalf("the packed reply has %d bytes", proto.Size(packed))
		}
		p := packed.PackedUrls
		sameSecond := began == time.Now().Unix()
		for i, l := range plain.Chain {
			url := p.Prefixes[p.Places[i]] + l.Key + p.Queries[p.Places[i]] + hex.EncodeToString(p.Signatures[32*i:][:32])
			if sameSecond && url != l.Transfer.Url {
				t.Fatalf("got %s, want %s", url, l.Transfer.Url)
			}
		}
	}
}

func TestRenewingOnAShardThatLostTheHoldMakesNone(t *testing.T) {
	s, add, hold := deepChain(t, 2)
	add.Hold = hold.Id
	if again := must(s.AddLayers(t.Context(), add)); !proto.Equal(again.Hold, hold) || len(again.Layers) != 2 {
		t.Fatalf("renewing a hold that exists gave %v", again)
	}
	forgetful, _ := newShard(t.Context())
	holds := func() int64 { return forgetful.Arbiter.Committed().State().Counts.Holds }
	before := holds()
	got := must(forgetful.GetHold(t.Context(), &api.GetHoldRequest{Hold: hold.Id}))
	added := must(forgetful.AddLayers(t.Context(), add))
	if !added.Hold.Released || !got.Hold.Released || holds() != before {
		t.Fatalf("got %v and %v, and %d more holds", added, got, holds()-before)
	}
}

// BenchmarkPinReply measures a retried pin, which is little more than its reply.
func BenchmarkPinReply(b *testing.B) {
	for _, depth := range []int{10, schema.MaxDepth} {
		s, _, hold := deepChain(b, depth)
		for _, urls := range []string{"none", "packed", "plain"} {
			b.Run(fmt.Sprint(depth, "/", urls), func(b *testing.B) {
				req := pinOf(hold)
				req.Packed = true
				req.Presign = urls != "none"
				req.PackUrls = urls == "packed"
				var reply []byte
				for b.Loop() {
					reply = must(proto.Marshal(must(s.Pin(b.Context(), req))))
				}
				b.ReportMetric(float64(len(reply)), "bytes")
			})
		}
	}
}
