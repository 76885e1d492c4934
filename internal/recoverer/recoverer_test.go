package recoverer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/server/status"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/store"
)

// A pair is two shards that can each be forced back to an earlier copy.
// Parents are on shard 0, and their children on shard 1. Shard 0's list lacks
// shard 1, which only the bucket knows of.
type pair struct {
	api.PeerServiceClient
	t          *testing.T
	shards     [2]*shard.Shard
	recoverers [2]*Shard
	rows       [2]*memory.Shard
	bucket     bucket
	elapsed    time.Duration
	slow       [2]time.Duration // how far behind each shard's clock is from its next start
	holder     string
	tokens     uint64
}

// A bucket has every object.
type bucket struct {
	shard.Store
	claimed uint32
	block   uint64
	records [2]store.Record
}

func (*bucket) Repository() ids.Repository                            { return "r" }
func (*bucket) Generation() int                                       { return 0 }
func (*bucket) Founded(_ context.Context, id ids.Shard) (bool, error) { return id < 2, nil }

func (b *bucket) ClaimHolders(_ context.Context, lowest uint32) (uint32, error) {
	b.claimed = max(b.claimed+1, lowest)
	return b.claimed, nil
}

func (b *bucket) ClaimSerials(_ context.Context, _ ids.Shard, lowest uint64) (uint64, error) {
	b.block = max(b.block+1, lowest)
	return b.block, nil
}

func (b *bucket) ReadRecords(_ context.Context, id ids.Shard) ([]store.Record, error) {
	return []store.Record{b.records[id]}, nil
}

func (b *bucket) NoteStale(ids.Shard, []store.Record) {}
func (b *bucket) NoteMissing(ids.Shard, bool)         {}
func (b *bucket) Buckets() int                        { return 1 }

func (b *bucket) WriteRecords(_ context.Context, id ids.Shard, _ []store.Record, data []byte) ([]store.Record, error) {
	b.records[id] = store.Record{Data: data}
	return nil, nil
}

func (*bucket) ListEach(_ context.Context, from []store.Cursor) []store.Listing {
	return make([]store.Listing, len(from))
}

func (b *bucket) ReadTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return b.Verify(ctx, layers)
}

func (*bucket) Verify(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	verdicts := catalog.Verdicts{}
	for _, l := range layers {
		verdicts[l.ID] = true
	}
	return verdicts, nil
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (p *pair) Wall() time.Time          { return time.UnixMilli(1 << 41).Add(p.elapsed) }
func (p *pair) Monotonic() time.Duration { return p.elapsed }

type slowClock struct {
	*pair
	by time.Duration
}

func (c slowClock) Wall() time.Time { return c.pair.Wall().Add(-c.by) }

func (p *pair) LookUpAge(ctx context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	id, _ := ids.ShardOf(req.Id)
	reply, err := p.shards[id].LookUpAge(ctx, req)
	return reply, shard.Explain(err)
}

func (p *pair) ConfirmLosses(ctx context.Context, req *api.ConfirmLossesRequest) (*api.ConfirmLossesResponse, error) {
	return p.shards[req.Shard].ConfirmLosses(ctx, req)
}

func (p *pair) PinForLink(ctx context.Context, req *api.PinForLinkRequest) (*api.PinResponse, error) {
	reply, err := p.shards[0].PinForLink(ctx, req)
	return reply, shard.Explain(err)
}

func (p *pair) RecoverShard(ctx context.Context, req *api.RecoverShardRequest) (*api.RecoverShardResponse, error) {
	return p.recoverers[req.Shard].RecoverShard(ctx, req)
}

func (p *pair) Resync(ctx context.Context, req *api.ResyncRequest) (*api.ResyncResponse, error) {
	return p.recoverers[req.Shard].Resync(ctx, req)
}

func (p *pair) FindLinks(ctx context.Context, req *api.FindLinksRequest) (*api.FindLinksResponse, error) {
	return p.recoverers[req.Shard].FindLinks(ctx, req)
}

func (p *pair) PrepareSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	reply, err := p.shards[1].PrepareSnapshot(ctx, req)
	return reply, shard.Explain(err)
}

func (p *pair) ClearSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	reply, err := p.shards[0].ClearSnapshot(ctx, req)
	return reply, shard.Explain(err)
}

func newPair(t *testing.T) *pair {
	p := &pair{t: t}
	for id := range p.shards {
		p.start(id, memory.New(), 0)
		p.do(id, func(tx *catalog.Tx) { registry.Join(tx, "secret", 1, p.Wall().Add(-time.Hour).UnixMilli()) })
	}
	p.holder = p.register("h")
	return p
}

func (p *pair) start(id int, rows *memory.Shard, era uint64) {
	p.elapsed += time.Second
	loop := arbiter.NewLoop(must(arbiter.Begin(p.t.Context(), rows, arbiter.Settings{Shard: ids.Shard(id), Clock: slowClock{p, p.slow[id]}, TokenWindow: time.Hour})))
	go loop.Run(p.t.Context())
	p.rows[id] = rows
	p.shards[id] = &shard.Shard{ID: ids.Shard(id), Arbiter: loop, Store: &p.bucket, Peers: p}
	log := slog.New(slog.DiscardHandler)
	owner := ownership.New(ownership.Options{
		Shard: ids.Shard(id), Arbiter: loop, Store: &p.bucket, Clock: p, Log: log,
		Period: time.Millisecond, Epoch: fmt.Sprint(p.elapsed), WaitsForStore: func() bool { return false },
		RandomBelow: rand.Uint64N,
		Await: func(context.Context, <-chan struct{}) error {
			p.record(id)
			return nil
		},
	})
	p.recoverers[id] = &Shard{ID: ids.Shard(id), Arbiter: loop, Store: &p.bucket, Owner: owner, Peers: p, Batch: 2, Log: log}
	p.do(id, func(tx *catalog.Tx) {
		tx.State.Shipping.Below = math.MaxUint64 // These tests write records only where they say so.
		recovery.EnterEra(tx, era)
		if era != 0 {
			recovery.TakeOver(tx, []string{string(p.bucket.records[id].Data)})
		}
	})
	p.record(id)
	p.run(owner.Tasks(), "claim")
}

// record has a shard write its ownership record, and returns what that covers.
func (p *pair) record(id int) catalog.Covered {
	tasks := p.recoverers[id].Owner.Tasks()
	// A shard that must wait takes one round to begin, and one to write.
	for range 2 {
		p.elapsed += time.Second
		p.run(tasks, "record")
	}
	return p.recoverers[id].Owner.Covered()
}

// acceptLoss gives up all that both shards have found missing.
func (p *pair) acceptLoss() {
	for id := range p.shards {
		p.do(id, func(tx *catalog.Tx) { recovery.AcceptLoss(tx, tx.State.NextSerial(), nil, 1000) })
	}
	p.recoverShards()
}

func (p *pair) do(id int, f func(*catalog.Tx)) {
	must(0, p.shards[id].Arbiter.Do(p.t.Context(), arbiter.Grant, f))
}

func (p *pair) state(id int) schema.State { return p.shards[id].Arbiter.Committed().State() }

// remember returns a function that forces a shard back to how it is now.
func (p *pair) remember(id int) (force func()) {
	rows := p.copyRows(id)
	return func() { p.start(id, rows(), 1) }
}

// copyRows returns a function that makes a copy of a shard's rows as they are now.
func (p *pair) copyRows(id int) func() *memory.Shard {
	var batch engine.Batch
	must(0, p.rows[id].Scan([]byte{0}, []byte{255}, func(k, v []byte) bool { batch.Add(engine.Put, k, v); return true }))
	return func() *memory.Shard {
		rows := memory.New()
		must(0, rows.Commit(engine.Guard{Epoch: must(rows.Begin(p.t.Context()))}, &batch)())
		return rows
	}
}

// run takes a task's steps until it rests.
func (p *pair) run(tasks []task.Task, name string) {
	for _, c := range tasks {
		for strings.Contains(c.Name, name) && must(c.Step(p.t.Context())) == 0 {
		}
	}
}

func (p *pair) recoverShards() {
	for id := range p.shards {
		p.do(id, recovery.FinishScan)
	}
	for _, s := range p.recoverers {
		p.run(s.Tasks(), "settle")
	}
}

func (p *pair) resume() {
	for _, s := range p.shards {
		must(s.ResumeCollector(p.t.Context(), &api.ResumeCollectorRequest{}))
	}
}

func (p *pair) register(host string) string {
	p.run(p.recoverers[0].Owner.Tasks(), "claim")
	return must(p.shards[0].RegisterHost(p.t.Context(), &api.RegisterHostRequest{Host: host, BootId: "b"})).Holder
}

func (p *pair) token() string {
	p.tokens++
	return ids.TokenAt(p.Wall().UnixMilli(), 9, p.tokens).String()
}

func (p *pair) request(parent string) *api.AddLayersRequest {
	return &api.AddLayersRequest{
		Token: p.token(), Holder: p.holder, Parent: parent,
		Layers: []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}},
	}
}

// parent returns a sealed layer that nothing keeps.
func (p *pair) parent() string {
	ctx := p.t.Context()
	s := p.shards[0]
	hold := must(s.AddForwarded(ctx, &api.AddForwardedRequest{Request: p.request("")})).Hold // so that it stays there
	must(s.Seal(ctx, &api.SealRequest{Layer: hold.Layer}))
	must(s.Release(ctx, &api.ReleaseRequest{Hold: hold.Id}))
	return hold.Layer
}

func (p *pair) child(parent string) (string, error) {
	reply, err := p.shards[1].AddForwarded(p.t.Context(), &api.AddForwardedRequest{Request: p.request(parent)})
	return reply.GetHold().GetLayer(), shard.Explain(err)
}

func (p *pair) publish(head string) string {
	return must(p.shards[1].Publish(p.t.Context(), &api.PublishRequest{Token: p.token(), Holder: p.holder, Head: head})).Snapshot.Id
}

func (p *pair) name(snapshot string) {
	token := p.token()
	must(p.shards[0].BeginChange(p.t.Context(), &api.BeginChangeRequest{Token: token}))
	must(p.shards[0].SetName(p.t.Context(), &api.SetNameRequest{Token: token, Name: "a:b", Snapshot: snapshot}))
}

// collect returns how many layers of shard 0 are condemned once it has done its worst.
func (p *pair) collect() int {
	tasks := p.recoverers[0].Tasks()
	for range 4 { // a denial waits for the other shard's record
		p.run(tasks, "forgotten")
		p.record(1)
	}
	view := p.shards[0].Arbiter.Committed()
	leaves := view.Mark(0, 1000).Leaves
	p.do(0, func(tx *catalog.Tx) { tx.Propose(leaves) })
	proposals := view.Proposals(schema.From(0), 1000)
	p.do(0, func(tx *catalog.Tx) { tx.Condemn(proposals) })
	return len(view.Doomed(p.record(0), schema.From(0), 1000).Doomed)
}

func TestAForcedShardNeitherGrantsNorResumesUntilItIsSettled(t *testing.T) {
	p := newPair(t)
	old := p.request("")
	must(p.shards[0].AddLayers(t.Context(), old))
	p.remember(0)()
	_, replaying := p.shards[0].AddLayers(t.Context(), old)
	_, adding := p.shards[0].AddLayers(t.Context(), p.request(""))
	_, resuming := p.shards[0].ResumeCollector(t.Context(), &api.ResumeCollectorRequest{Restored: true})
	_, unscanned := (&rounds{peers: p}).step(t.Context())
	if replaying == nil || adding == nil || resuming == nil || unscanned == nil {
		t.Fatalf("replaying: %v; adding: %v; resuming: %v; settling before the walk: %v", replaying, adding, resuming, unscanned)
	}
	must(p.child("")) // the other shard goes on
	p.recoverShards()
	p.parent()
	if p.collect() > 0 {
		t.Error("it did not wait for the operator")
	}
}

func TestAForcedShardRegainsTheHoldsOfLinks(t *testing.T) {
	for _, wait := range []time.Duration{0, 3 * time.Hour} { // by then the links' tokens have expired
		p := newPair(t)
		parents := []string{p.parent(), p.parent(), p.parent(), p.parent(), p.parent()}
		p.parent()
		force := p.remember(0)
		for _, parent := range parents {
			must(p.child(parent))
		}
		force()
		p.elapsed += wait
		p.do(0, recovery.FinishScan)
		p.do(0, (*catalog.Tx).AdvanceHorizon)
		p.recoverShards()
		p.resume()
		if p.collect() != 1 {
			t.Errorf("after %v, %d layers were condemned, and one has no child", wait, p.collect())
		}
	}
}

func TestWhatRestsOnALostParentIsDroppedOnOtherShardsOnceTheLossIsAccepted(t *testing.T) {
	p := newPair(t)
	force := p.remember(0)
	parent := p.parent()
	for range 3 {
		p.publish(must(p.child(parent)))
	}
	p.publish(must(p.child("")))
	force()
	p.recoverShards()
	_, resuming := p.shards[0].ResumeCollector(t.Context(), &api.ResumeCollectorRequest{})
	_, adding := p.child(parent)
	if s := p.state(1); s.Counts.Snapshots != 4 || s.Losses.Missing != 1 || resuming == nil || adding == nil {
		t.Fatalf("before the loss is accepted, resuming gave %v, adding gave %v, and the children's shard has %+v", resuming, adding, s)
	}
	p.acceptLoss()
	s := p.state(1)
	if r := s.Recovery; r.Recovering() || r.Layers != 3 || r.Snapshots != 3 || r.Holds != 3 || s.Counts.Snapshots != 1 || s.Paused == "" {
		t.Errorf("the children's shard has %+v", s)
	}
}

func TestARevivedLinkOutlastsItsOldRelease(t *testing.T) {
	for _, when := range []string{"before the force", "after settling", "and the parent went"} {
		p := newPair(t)
		parent := p.parent()
		must(p.child(parent))
		force := p.remember(1)
		// What shard 1 will forget: its link died, and released the parent.
		release := &api.ReleaseLinkRequest{Hold: recovery.LinkHolds(p.shards[0].Arbiter.Committed().View, 0, 1)[0].ID.String()}
		if when != "after settling" {
			must(p.shards[0].ReleaseLink(t.Context(), release))
		}
		if when == "and the parent went" {
			p.collect()
		}
		force()
		p.recoverShards()
		p.acceptLoss()
		must(p.shards[0].ReleaseLink(t.Context(), release))
		_, err := p.child(parent)
		if condemned := p.collect() > 0; condemned != (when == "and the parent went") || condemned != (api.ReasonOf(err) == api.LayerCondemned) {
			t.Errorf("released %s: the parent is condemned: %v, and its new child got %v", when, condemned, err)
		}
	}
}

func TestALinkWhoseParentLostItsSealPinsAgainOnceItIsSealed(t *testing.T) {
	p := newPair(t)
	ctx := t.Context()
	hold := must(p.shards[0].AddLayers(ctx, p.request(""))).Hold
	force := p.remember(0)
	must(p.shards[0].Seal(ctx, &api.SealRequest{Layer: hold.Layer}))
	must(p.child(hold.Layer))
	force()
	p.recoverShards()
	p.acceptLoss()
	p.resume()
	must(p.shards[0].Seal(ctx, &api.SealRequest{Layer: hold.Layer}))
	must(p.child(hold.Layer))
	must(p.shards[0].Release(ctx, &api.ReleaseRequest{Hold: hold.Id}))
	if p.collect() > 0 {
		t.Error("the parent was condemned under a new child")
	}
}

func TestAForgottenLinkKeepsItsParentUntilTheResume(t *testing.T) {
	p := newPair(t)
	must(p.child(p.parent()))
	force := p.remember(1)
	must(p.child(p.parent()))
	force()
	p.recoverShards()
	before := p.collect()
	p.resume()
	after := p.collect()
	holds := p.state(0).Counts.Holds
	if before != 0 || after != 1 || holds != 1 {
		t.Errorf("%d parents were condemned before the resume, and %d after it; the one link left has %d holds", before, after, holds)
	}
}

func TestANameKeepsItsSnapshotOrGoesWithIt(t *testing.T) {
	p := newPair(t)
	ctx := t.Context()
	beforeTheSnapshot := p.remember(1)
	snapshot := p.publish(must(p.child("")))
	beforeTheStamp := p.remember(1)
	p.name(snapshot)
	beforeTheStamp()
	for _, want := range []api.Reason{api.Unavailable, api.SnapshotNamed} {
		if _, err := p.shards[1].DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: snapshot}); api.ReasonOf(shard.Explain(err)) != want {
			t.Errorf("deleting a named snapshot gave %v, want %v", err, want)
		}
		p.recoverShards()
	}
	beforeTheSnapshot()
	p.recoverShards()
	if names := must(p.shards[0].ListNames(ctx, &api.ListNamesRequest{})).Names; len(names) > 0 {
		t.Errorf("%v outlives its snapshot", names)
	}
}

func TestAFenceThatAnyShardHasIsKept(t *testing.T) {
	for forced := range 2 {
		p := newPair(t)
		force := p.remember(forced)
		holder := must(ids.ParseHolder(p.holder))
		p.do(0, func(tx *catalog.Tx) { _, _ = tx.Fence(holder, "") })
		p.do(1, func(tx *catalog.Tx) { tx.Refuse(holder.Number) })
		force()
		p.recoverShards()
		if _, err := p.shards[forced].AddLayers(t.Context(), p.request("")); api.ReasonOf(shard.Explain(err)) != api.HolderFenced {
			t.Errorf("shard %d gave a fenced holder %v", forced, err)
		}
	}
}

func TestNoForcedStartGivesTwoHostsOneID(t *testing.T) {
	p := newPair(t)
	force := p.remember(0)
	seen := map[uint32]bool{}
	for range 3 { // each time to the same log
		number := must(ids.ParseHolder(p.register("newcomer"))).Number
		if seen[number] {
			t.Fatalf("%d was issued twice", number)
		}
		seen[number] = true
		force()
	}
}

func TestAForgottenHolderWithHoldsIsListedAndCanBeFenced(t *testing.T) {
	p := newPair(t)
	ctx := t.Context()
	force := p.remember(0)
	p.holder = p.register("forgotten")
	force()
	p.recoverShards()
	must(p.child(""))
	p.run(p.recoverers[1].Tasks(), "forgotten")
	listed := must(p.shards[0].ListHolders(ctx, &api.ListHoldersRequest{})).Holders[0]
	id := must(ids.ParseHolder(listed.Id))
	p.do(0, func(tx *catalog.Tx) { must(tx.Fence(id, "")) })
	if id.Number != must(ids.ParseHolder(p.holder)).Number {
		t.Errorf("the first holder listed is %v", listed)
	}
}

// A pairExplainer answers the calls of why.
type pairExplainer struct {
	status.Cluster
	p *pair
}

func (e pairExplainer) ReadReferences(ctx context.Context, req *api.ReadReferencesRequest) (*api.ReadReferencesResponse, error) {
	return e.p.shards[req.Shard].ReadReferences(ctx, req)
}

func (e pairExplainer) FindHolds(ctx context.Context, req *api.FindHoldsRequest) (*api.FindHoldsResponse, error) {
	return e.p.shards[req.Shard].FindHolds(ctx, req)
}

func (e pairExplainer) ReadHolders(ctx context.Context, req *api.ReadHoldersRequest) (*api.ReadHoldersResponse, error) {
	return e.p.shards[0].ReadHolders(ctx, req)
}

// An operator fences the holders that no running host has. So a holder that shard 0 has forgotten is shown
// under the ID that its host has, although a shard has been added since it registered.
func TestAForgottenHolderIsShownUnderItsOwnID(t *testing.T) {
	p := newPair(t)
	force := p.remember(0)
	p.holder = p.register("forgotten")
	force()
	p.recoverShards()
	number := must(ids.ParseHolder(p.holder)).Number
	p.do(0, func(tx *catalog.Tx) {
		for registry.HolderID(tx, number).String() == p.holder {
			tx.State.Shards++
		}
	})
	held := must(p.child(""))
	askWhy := func(when string) {
		observer := status.Observer{Cluster: pairExplainer{p: p}}
		why := must(observer.Explain(t.Context(), &api.ExplainLayerRequest{Layer: held}))
		if len(why.Holders) != 1 || why.Holders[0].GetId() != p.holder || why.Relatives[0].Holds[0].Holder != p.holder {
			t.Errorf("%s, why says %v of a layer that %s holds", when, why, p.holder)
		}
	}
	askWhy("before shard 0 has heard of the holder")
	p.run(p.recoverers[1].Tasks(), "forgotten")
	askWhy("once shard 0 has heard of the holder")
	if listed := must(p.shards[0].ListHolders(t.Context(), &api.ListHoldersRequest{})).Holders[0]; listed.Id != p.holder {
		t.Errorf("%s is listed as %v", p.holder, listed)
	}
}

func TestAForgottenHolderWithNoRowCanBeFenced(t *testing.T) {
	p := newPair(t)
	force := p.remember(0)
	forgotten := must(ids.ParseHolder(p.register("forgotten")))
	force()
	p.register("newcomer")
	must(p.shards[0].ListHosts(t.Context(), &api.ListHostsRequest{}))
	p.do(0, func(tx *catalog.Tx) { must(tx.Fence(forgotten, "")) })
}

// Shard 1 may be a history that has lost the bucket and does not know yet.
func TestALinkIsDeniedOnlyAfterAWriteOfTheRecord(t *testing.T) {
	p := newPair(t)
	force := p.remember(1)
	must(p.child(p.parent()))
	force()
	p.recoverShards()
	p.resume()
	tasks := p.recoverers[0].Tasks()
	for range 4 {
		p.run(tasks, "forgotten")
	}
	if p.state(0).Counts.Holds != 1 {
		t.Fatal("the hold was released on the strength of an earlier write")
	}
	p.record(1)
	p.run(tasks, "forgotten")
	if p.state(0).Counts.Holds != 0 {
		t.Error("the hold was not released")
	}
}

func TestAMissingLayerKeepsItsLinksAndStopsTheirPinsUntilItIsSeen(t *testing.T) {
	p := newPair(t)
	parent := p.parent()
	id := must(ids.ParseLayer(parent))
	force := p.remember(0)
	snapshot := p.publish(must(p.child(parent)))
	pin := func() error {
		_, err := p.shards[1].Pin(t.Context(), &api.PinRequest{Token: p.token(), Holder: p.holder, Target: &api.PinRequest_Snapshot{Snapshot: snapshot}})
		return err
	}
	force()
	p.do(0, func(tx *catalog.Tx) { recovery.ReportMissing(tx, id) })
	p.recoverShards()
	if err := pin(); !errors.Is(err, schema.ErrMissing) || p.state(0).Counts.Holds != 1 {
		t.Fatalf("the pin gave %v, and the parent's shard has %+v", err, p.state(0).Counts)
	}
	p.do(0, func(tx *catalog.Tx) { recovery.ReportIntact(tx, id) })
	p.run(p.recoverers[1].Tasks(), "missing parents")
	p.resume()
	if err := pin(); err != nil || p.collect() > 0 {
		t.Errorf("once the parent was seen, the pin gave %v, and %d layers are condemned", err, p.collect())
	}
}

func TestNothingIsForwardedToAnUnsettledShard(t *testing.T) {
	p := newPair(t)
	p.remember(1)()
	var load schema.ShardLoad
	p.do(1, func(tx *catalog.Tx) { load = policy.OwnLoad(&tx.Tx) })
	p.do(0, func(tx *catalog.Tx) { registry.LearnShards(tx, 2); policy.HearLoad(&tx.Tx, load) })
	for range 20 {
		must(p.shards[0].AddLayers(t.Context(), p.request("")))
	}
}

func TestAPassWithNothingToTellTakesOneCall(t *testing.T) {
	reply := must(newPair(t).RecoverShard(t.Context(), &api.RecoverShardRequest{Shard: 1, Repair: true}))
	if len(reply.Next) > 0 {
		t.Errorf("the pass stopped at %q", reply.Next)
	}
}

func (b *bucket) WriteHead(ctx context.Context, id ids.Shard, read []store.Record, data []byte) ([]store.Record, error) {
	return b.WriteRecords(ctx, id, read, data)
}
