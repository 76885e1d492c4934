package shard

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

// A pair is two shards that can each be forced back to an earlier copy.
// Parents are on shard 0, and their children on shard 1.
type pair struct {
	api.PeerServiceClient
	t       *testing.T
	shards  [2]*Shard
	rows    [2]*memory.Shard
	elapsed time.Duration
	holder  string
	tokens  uint64
}

func (p *pair) Wall() time.Time          { return time.UnixMilli(1 << 41).Add(p.elapsed) }
func (p *pair) Monotonic() time.Duration { return p.elapsed }

func explained[T any](reply T, err error) (T, error) { return reply, Explain(err) }

func (p *pair) PinForLink(ctx context.Context, req *api.PinForLinkRequest) (*api.PinResponse, error) {
	return explained(p.shards[0].PinForLink(ctx, req))
}

func (p *pair) RenewLinks(ctx context.Context, req *api.RenewLinksRequest) (*api.RenewLinksResponse, error) {
	return explained(p.shards[req.Shard].RenewLinks(ctx, req))
}

// CountShards has forgotten shard 1, which only the bucket knows of.
func (p *pair) CountShards(context.Context, *api.CountShardsRequest) (*api.CountShardsResponse, error) {
	return &api.CountShardsResponse{Shards: 1}, nil
}

func newPair(t *testing.T) *pair {
	p := &pair{t: t}
	for id := range p.shards {
		p.start(id, memory.New(), 0)
		p.do(id, func(tx *catalog.Tx) { tx.Join("secret", 1, p.Wall().Add(-time.Hour).UnixMilli()) })
	}
	p.holder = must(p.shards[0].RegisterHost(t.Context(), &api.RegisterHostRequest{Host: "h", BootId: "b"})).Holder
	return p
}

func (p *pair) start(id int, rows *memory.Shard, era uint64) {
	loop := arbiter.NewLoop(must(arbiter.Begin(p.t.Context(), rows, arbiter.Settings{Shard: ids.Shard(id), Clock: p, TokenWindow: time.Hour})))
	go loop.Run(p.t.Context())
	p.rows[id], p.shards[id] = rows, &Shard{ID: ids.Shard(id), Arbiter: loop, Store: fullStore{}, Peers: p, Era: era}
	p.do(id, func(tx *catalog.Tx) { tx.EnterEra(era) })
}

func (p *pair) do(id int, f func(*catalog.Tx)) { must(0, p.shards[id].do(p.t.Context(), f)) }

// remember returns a function that forces a shard back to how it is now.
func (p *pair) remember(id int) (force func()) {
	var batch engine.Batch
	must(0, p.rows[id].Scan([]byte{0}, []byte{255}, func(k, v []byte) bool { batch.Add(engine.Put, k, v); return true }))
	return func() {
		rows := memory.New()
		must(0, rows.Commit(engine.Guard{Epoch: must(rows.Begin(p.t.Context()))}, &batch)())
		p.start(id, rows, 1)
	}
}

func (p *pair) request(parent string) *api.AddLayersRequest {
	p.tokens++
	return &api.AddLayersRequest{
		Token: ids.TokenAt(p.Wall().UnixMilli(), 9, p.tokens).String(), Holder: p.holder, Parent: parent,
		Layers: []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}},
	}
}

// parent returns a sealed layer that nothing keeps.
func (p *pair) parent() string {
	ctx, s := p.t.Context(), p.shards[0]
	hold := must(s.AddLayers(ctx, p.request(""))).Hold
	must(s.Seal(ctx, &api.SealRequest{Layer: hold.Layer}))
	must(s.Release(ctx, &api.ReleaseRequest{Hold: hold.Id}))
	return hold.Layer
}

func (p *pair) child(parent string) (string, error) {
	reply, err := p.shards[1].AddForwarded(p.t.Context(), &api.AddForwardedRequest{Request: p.request(parent)})
	return reply.GetHold().GetLayer(), Explain(err)
}

func (p *pair) resume(accept bool) error {
	_, err := p.shards[0].ResumeCollector(p.t.Context(), &api.ResumeCollectorRequest{Restored: accept})
	return err
}

// collect returns how many layers of shard 0 are condemned once it has done its worst.
func (p *pair) collect() int {
	view := p.shards[0].Arbiter.Committed()
	tips := view.Mark(0, 1000).Tips
	p.do(0, func(tx *catalog.Tx) { tx.Propose(tips) })
	proposals := view.Proposals(catalog.From(0), 1000)
	p.do(0, func(tx *catalog.Tx) { tx.Condemn(proposals) })
	return len(view.Doomed(catalog.From(0), 1000))
}

func TestAForcedShardRegainsTheHoldsOfLinksBeforeItResumes(t *testing.T) {
	for _, wait := range []time.Duration{0, 3 * time.Hour} { // by then the links' tokens have expired
		p := newPair(t)
		var parents []string
		for range 70 { // more than a page
			parents = append(parents, p.parent())
		}
		p.parent()
		force := p.remember(0)
		for _, parent := range parents {
			must(p.child(parent))
		}
		force()
		p.elapsed += wait
		p.do(0, (*catalog.Tx).AdvanceHorizon)
		must(0, p.resume(false))
		if n := p.collect(); n != 1 {
			t.Errorf("after %v, %d layers were condemned, and one has no child", wait, n)
		}
	}
}

func TestAForcedShardStaysPausedIfItHasLostAParent(t *testing.T) {
	p := newPair(t)
	force := p.remember(0)
	child := must(p.child(p.parent()))
	force()
	if err := p.resume(false); err == nil || !strings.Contains(err.Error(), child) || p.shards[0].Arbiter.Committed().State().Paused == "" {
		t.Fatalf("the resume gave %v, with %s an orphan", err, child)
	}
	must(0, p.resume(true))
}

func TestALinkThatAForcedStartRevivesTakesNoChildWithoutAHold(t *testing.T) {
	for _, parentGoes := range []bool{false, true} {
		p := newPair(t)
		parent := p.parent()
		must(p.child(parent))
		force := p.remember(1)
		// What shard 1 will forget: its link died, and released the parent.
		hold := p.shards[0].Arbiter.Committed().Holds(0, 0, 1)[0]
		must(p.shards[0].ReleaseLink(t.Context(), &api.ReleaseRequest{Hold: hold.ID.String()}))
		if parentGoes {
			p.collect()
		}
		force()
		_, err := p.child(parent)
		if condemned := p.collect() > 0; condemned != parentGoes || condemned != (api.ReasonOf(err) == api.LayerCondemned) {
			t.Errorf("the parent is condemned: %v, and its new child got %v", condemned, err)
		}
	}
}

func TestALinkWhoseParentLostItsSealPinsAgainOnceItIsSealed(t *testing.T) {
	for _, failover := range []bool{false, true} {
		p := newPair(t)
		ctx := t.Context()
		hold := must(p.shards[0].AddLayers(ctx, p.request(""))).Hold
		force := p.remember(0)
		must(p.shards[0].Seal(ctx, &api.SealRequest{Layer: hold.Layer}))
		must(p.child(hold.Layer))
		force()
		must(0, p.resume(true))
		if failover {
			p.start(1, p.rows[1], 0)
		}
		must(p.shards[0].Seal(ctx, &api.SealRequest{Layer: hold.Layer}))
		must(p.child(hold.Layer))
		must(p.shards[0].Release(ctx, &api.ReleaseRequest{Hold: hold.Id}))
		if p.collect() > 0 {
			t.Errorf("the parent was condemned under a new child (failover: %v)", failover)
		}
	}
}

func TestAHolderThatAForcedStartForgetsKeepsItsIDAndCanBeFenced(t *testing.T) {
	p := newPair(t)
	register := func(host string) string {
		return must(p.shards[0].RegisterHost(t.Context(), &api.RegisterHostRequest{Host: host, BootId: "b"})).Holder
	}
	force := p.remember(0)
	forgotten := register("forgotten")
	force()
	if register("newcomer") == forgotten {
		t.Error("two hosts have one ID")
	}
	must(p.shards[0].ListHosts(t.Context(), &api.ListHostsRequest{}))
	must(decide(t.Context(), p.shards[0], func(tx *catalog.Tx) (bool, error) { return tx.Fence(must(ids.ParseHolder(forgotten)), "") }))
}
