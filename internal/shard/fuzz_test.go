package shard

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// fullStore has every object.
type fullStore struct{}

func (fullStore) Repository() ids.Repository { return "r" }

func (fullStore) PresignPut(l schema.Layer, _ [][32]byte) ([]s3.Transfer, error) {
	return make([]s3.Transfer, l.Spec.Objects()), nil
}

func (fullStore) CanSpread() bool { return true }

func (fullStore) RenewAfter() time.Duration { return time.Minute }

func (fullStore) PackGets([]schema.Entry) (*api.PackedURLs, error) { return nil, nil }

func (fullStore) PresignGet(l schema.Layer) ([]s3.Transfer, error) {
	return make([]s3.Transfer, l.Spec.Objects()), nil
}

func (s fullStore) ReadTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return s.Verify(ctx, layers)
}

func (s fullStore) ReadAll(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return s.Verify(ctx, layers)
}

func (fullStore) Verify(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	verdicts := catalog.Verdicts{}
	for _, l := range layers {
		verdicts[l.ID] = true
	}
	return verdicts, nil
}

// stopped makes every run issue the same IDs, so that a corpus stays useful.
type stopped struct{ clock.System }

func (*stopped) Wall() time.Time { return time.UnixMilli(1 << 41) }

// alone is the peers of the only shard.
type alone struct {
	api.PeerServiceClient
	s *Shard
}

func (a alone) PrepareSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	reply, err := a.s.Names().PrepareSnapshot(ctx, req)
	return reply, Explain(err)
}

func (a alone) ClearSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	reply, err := a.s.Names().ClearSnapshot(ctx, req)
	return reply, Explain(err)
}

func (a alone) LookUpSource(ctx context.Context, req *api.LookUpSourceRequest) (*api.SandboxSource, error) {
	reply, err := a.s.Sandboxes().LookUpSource(ctx, req)
	return reply, Explain(err)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newShard returns a shard with one snapshot, and a valid request of each kind.
func newShard(ctx context.Context) (*Shard, []proto.Message) {
	loop := arbiter.NewLoop(must(arbiter.Begin(ctx, memory.New(), arbiter.Settings{Clock: &stopped{}, TokenWindow: time.Hour})))
	go loop.Run(ctx)
	s := &Shard{Arbiter: loop, Store: fullStore{}}
	s.Peers = alone{s: s}
	must(0, loop.Do(ctx, arbiter.Grant, catalogtest.Own))
	must(0, s.do(ctx, func(tx *catalog.Tx) { registry.Found(tx, "secret", 1) }))
	token := func(n uint64) string { return ids.TokenAt(1<<41, 0, n).String() }
	specs := []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}}
	holder := must(s.Jobs().RegisterHost(ctx, &api.RegisterHostRequest{Host: "h", BootId: "b"})).Holder
	hold := must(s.AddLayers(ctx, &api.AddLayersRequest{Token: token(1), Holder: holder, Layers: specs})).Hold
	snapshot := must(s.Publish(ctx, &api.PublishRequest{Token: token(2), Holder: holder, Head: hold.Layer})).Snapshot.Id
	named := must(s.Publish(ctx, &api.PublishRequest{Token: token(4), Holder: holder, Head: hold.Layer, Labels: map[string]string{"a": "b"}})).Snapshot.Id
	must(s.Names().SetName(ctx, &api.SetNameRequest{Token: token(5), Name: "a:b", Snapshot: named}))
	creation := &api.CreateSandboxRequest{Token: token(20), Name: "default/box", Source: snapshot}
	box := must(s.Sandboxes().PlaceSandbox(ctx, &api.PlaceSandboxRequest{Request: creation, Anchors: 1})).Sandbox
	return s, []proto.Message{
		&api.PinRequest{Token: token(3), Holder: holder, Target: &api.PinRequest_Sandbox{Sandbox: box.Id}},
		&api.PublishRequest{Token: token(3), Holder: holder, Head: hold.Layer, Checkpoint: &api.SandboxCheckpoint{Sandbox: box.Id}},
		&api.DeleteSandboxRequest{Token: token(3), Sandbox: box.Id, ExpectedGeneration: box.Generation, TrashForMs: 1},
		&api.SetNameRequest{Token: token(3), Name: "a:b", Expected: &named},
		&api.SetNameRequest{Token: token(3), Name: "c:d", Snapshot: snapshot},
		&api.ListNamesRequest{Prefix: "a", Snapshot: named, PageToken: "a:a"},
		&api.ListShardSnapshotsRequest{Request: &api.ListSnapshotsRequest{Labels: map[string]string{"a": "b"}, Sizes: true}},
		&api.PinRequest{Token: token(3), Holder: holder, Target: &api.PinRequest_Snapshot{Snapshot: snapshot}, Presign: true},
		&api.AddLayersRequest{Token: token(3), Holder: holder, Parent: hold.Layer, Layers: specs},
		&api.PublishRequest{Token: token(3), Holder: holder, Head: hold.Layer, Labels: map[string]string{"a": "b"}},
		&api.ReleaseRequest{Hold: hold.Id},
		&api.DeleteSnapshotRequest{Snapshot: snapshot},
		&api.DeleteSnapshotRequest{Snapshot: named},
		&api.FenceHostRequest{Holder: holder},
		&api.ListHoldersRequest{Host: "h", PageToken: holder},
		&api.ListShardHoldsRequest{Request: &api.ListHoldsRequest{Holder: holder, PageSize: 1}},
		&api.ListShardSnapshotsRequest{Request: &api.ListSnapshotsRequest{PageToken: snapshot}},
		&api.LoadFillerRequest{Token: token(3), Parent: hold.Layer, Layers: []*api.Filler{{Sha256: make([]byte, 32), Publish: true}}},
	}
}

// try reads data as a call's request, and makes the call.
func try[Req, Reply any](t *testing.T, data []byte, call func(context.Context, *Req) (*Reply, error)) {
	req := new(Req)
	if proto.Unmarshal(data, any(req).(proto.Message)) != nil {
		return
	}
	_, err := call(t.Context(), req)
	if api.ReasonOf(Explain(err)).Retryable() && !strings.Contains(err.Error(), schema.ErrFutureToken.Error()) {
		t.Errorf("%T %v got no final answer: %v", req, req, err)
	}
}

// FuzzRequests checks that any request gets a final answer, and leaves the rows consistent.
func FuzzRequests(f *testing.F) {
	_, valid := newShard(f.Context())
	for _, req := range valid {
		f.Add(must(proto.Marshal(req)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, _ := newShard(t.Context())
		try(t, data, s.Pin)
		try(t, data, s.AddLayers)
		try(t, data, s.Publish)
		try(t, data, s.Seal)
		try(t, data, s.GetLayer)
		try(t, data, s.GetSnapshot)
		try(t, data, s.Names().GetName)
		try(t, data, s.Sandboxes().GetSandbox)
		try(t, data, s.Sandboxes().ListShardSandboxes)
		try(t, data, s.Sandboxes().ListCheckpoints)
		try(t, data, s.Sandboxes().ConfirmSandbox)
		try(t, data, s.Sandboxes().CloseSandbox)
		try(t, data, s.Sandboxes().RollBackSandbox)
		try(t, data, s.Sandboxes().SetSandboxExpiry)
		try(t, data, s.Sandboxes().DeleteSandbox)
		try(t, data, s.Sandboxes().UndeleteSandbox)
		try(t, data, s.Names().ListNames)
		try(t, data, s.BeginChange)
		try(t, data, s.Names().SetName)
		try(t, data, s.Release)
		try(t, data, s.CancelPins)
		try(t, data, s.Deletions().DeleteSnapshot)
		try(t, data, s.Jobs().RegisterHost)
		try(t, data, s.Fences().FenceHost)
		try(t, data, func(ctx context.Context, req *api.FenceHostsRequest) (*api.FenceHostsResponse, error) {
			return s.Fences().FenceHosts(ctx, req, func([]ids.Holder) error { return nil })
		})
		try(t, data, s.Jobs().ListHolders)
		try(t, data, s.ListShardHolds)
		try(t, data, s.Jobs().ListShardSnapshots)
		try(t, data, s.LoadFiller)
		view := s.Arbiter.Committed()
		if suspects, _ := inspect.CheckPage(view.View, nil, 1<<20); len(suspects) > 0 {
			t.Error(inspect.CheckRow(view.View, suspects[0]))
		}
	})
}
