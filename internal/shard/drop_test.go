package shard_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/collector"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// acceptLoss gives up all that a shard has found missing.
func (p *pair) acceptLoss(id int) {
	state := p.state(id)
	c := &collector.Collector{Shard: ids.Shard(id), Arbiter: p.shards[id].Arbiter, Peers: p, Sizes: collector.DefaultSizes}
	must(c.AcceptLoss(p.t.Context(), &api.AcceptLossRequest{FoundBefore: recovery.FoundBefore(&state)}))
}

// lose has an operator give up a layer of shard 0.
func (p *pair) lose(layer string) {
	p.do(0, func(tx *catalog.Tx) {
		recovery.ReportMissing(tx, must(ids.ParseLayer(layer)))
		recovery.AcceptLoss(tx, tx.State.NextSerial(), nil, nil, 1000)
	})
}

// drop has a new leader of a shard take the steps of its drop.
func (p *pair) drop(id int) {
	p.run([]task.Task{p.shards[id].Jobs().Dropping(2, slog.New(slog.DiscardHandler))}, "")
}

func (p *pair) pin(snapshot string) error {
	_, err := p.shards[1].Pin(p.t.Context(), &api.PinRequest{Token: p.token(), Holder: p.holder, Target: &api.PinRequest_Snapshot{Snapshot: snapshot}})
	return err
}

func (p *pair) tryResume(id int) error {
	_, err := p.shards[id].Jobs().ResumeCollector(p.t.Context(), &api.ResumeCollectorRequest{PauseVersion: p.state(id).Pauses.Version})
	return shard.Explain(err)
}

// sealedOn0 returns a sealed child on shard 0, which has a hold.
func (p *pair) sealedOn0(parent string) string {
	layer := must(p.shards[0].AddForwarded(p.t.Context(), &api.AddForwardedRequest{Request: p.request(parent)})).Hold.Layer
	must(p.shards[0].Seal(p.t.Context(), &api.SealRequest{Layer: layer}))
	return layer
}

func (p *pair) chainOn0() (root, head string) {
	req := p.request("")
	req.Layers = append(req.Layers, req.Layers[0])
	added := must(p.shards[0].AddForwarded(p.t.Context(), &api.AddForwardedRequest{Request: req}))
	must(p.shards[0].Seal(p.t.Context(), &api.SealRequest{Layer: added.Hold.Layer}))
	return added.Layers[0].Id, added.Hold.Layer
}

// The first release gave a restored shard a version only later, and its rows may be salvaged before that.
func TestADropThatASalvageInheritedWithNoVersionEnds(t *testing.T) {
	p := newPair(t)
	p.do(0, func(tx *catalog.Tx) { tx.State.Drop = schema.Drop{UnderWay: true} })
	p.drop(0)
	if _, err := p.shards[0].Jobs().CountLosses(t.Context(), &api.CountLossesRequest{}); err != nil {
		t.Error(err)
	}
}

func TestAllThatRestsOnAnAcceptedLossIsDroppedOnEveryShard(t *testing.T) {
	p := newPair(t)
	parent := p.parent()
	var child string
	for range 3 {
		child = must(p.child(parent))
		p.name(p.publish(child))
	}
	p.sealedOn0(child)
	unrelated := p.publish(must(p.child("")))
	p.lose(parent)
	for _, next := range []int{0, 1, 0} {
		for id := range p.shards {
			if err := p.tryResume(id); p.state(id).MayLackHolds() && api.ReasonOf(err) != api.Unavailable {
				t.Fatalf("while shard %d is dropping, resuming shard %d gave %v", next, id, err)
			}
		}
		if !p.state(0).MayLackHolds() {
			t.Fatalf("deletion was resumed while shard %d is dropping", next)
		}
		p.drop(next)
	}
	for id, want := range []schema.Drop{{Layers: 2, Holds: 1, Names: 1}, {Layers: 3, Snapshots: 3, Holds: 3}} {
		state := p.state(id)
		want.Version = state.Drop.Version
		if state.Drop != want || state.WhyPaused() == "" {
			t.Errorf("shard %d has dropped %+v, and is paused for %q", id, state.Drop, state.WhyPaused())
		}
		if suspects, _ := inspect.CheckPage(p.shards[id].Arbiter.Committed().View, nil, 1000); len(suspects) > 0 {
			t.Errorf("on shard %d, these rows contradict others: %q", id, suspects)
		}
	}
	if names := must(p.shards[0].Names().ListNames(t.Context(), &api.ListNamesRequest{})).Names; len(names) > 0 {
		t.Errorf("%v outlives its snapshot", names)
	}
	must(0, p.pin(unrelated))
	p.resume()
}

func TestNothingIsGrantedOnAChainThatIsBeingDropped(t *testing.T) {
	p := newPair(t)
	root, head := p.chainOn0()
	p.publish(must(p.child(root))) // That makes the link firm.
	unpublished := must(p.child(root))
	p.lose(root)
	refusals := map[string]error{}
	_, refusals["a pin"] = p.shards[0].Pin(t.Context(), &api.PinRequest{Token: p.token(), Holder: p.holder, Target: &api.PinRequest_Layer{Layer: head}})
	link := ids.LinkTokenAt(p.Wall().UnixMilli(), 1, 1).String()
	_, refusals["a new link"] = p.PinForLink(t.Context(), &api.PinForLinkRequest{Token: link, Layer: head, ForChild: true})
	_, refusals["a publish abroad"] = p.shards[1].Publish(t.Context(), &api.PublishRequest{Token: p.token(), Holder: p.holder, Head: unpublished})
	for call, err := range refusals {
		if !api.MissingLayer.In(shard.Explain(err)) {
			t.Errorf("%s was granted on a lost layer, or failed for another reason: %v", call, err)
		}
	}
	p.parent() // Other chains go on.
}

// The objects may all be there, if only their bytes are wrong (I7).
func TestLayersThatWereGivenUpAreDeletedLeavesFirst(t *testing.T) {
	p := newPair(t)
	root, head := p.chainOn0()
	p.lose(root)
	if doomed := p.collect(); doomed != 0 {
		t.Fatalf("%d layers may be deleted before the resume", doomed)
	}
	p.resume()
	p.do(0, func(tx *catalog.Tx) {
		for _, id := range []string{root, head} { // as the scan of the bucket does
			recovery.NoteObject(tx, must(ids.ParseLayer(id)), 1)
		}
	})
	if doomed := p.collect(); doomed != 1 {
		t.Errorf("%d layers may be deleted, and one is a leaf", doomed)
	}
}

func TestALayerThatWasGivenUpWaitsForItsChildrenOnOtherShards(t *testing.T) {
	p := newPair(t)
	parent := p.parent()
	must(p.child(parent))
	p.lose(parent)
	p.collect()
	p.resume()
	if doomed := p.collect(); doomed != 0 {
		t.Fatalf("%d layers may be deleted before the child", doomed)
	}

	view := p.shards[1].Arbiter.Committed()
	children := view.Doomed(catalogtest.Recount(view, p.record(1)), schema.From(0), 1000).Doomed
	p.do(1, func(tx *catalog.Tx) { tx.Confirm(children) })
	for _, link := range view.DyingLinks(catalogtest.Recount(view, p.record(1)), schema.From(0), 1000).Links {
		p.do(1, func(tx *catalog.Tx) { tx.ConfirmLink(link) })
	}
	if doomed := p.collect(); doomed != 1 {
		t.Errorf("%d layers may be deleted once the child has gone", doomed)
	}
}

// Shard 1 may be a history that has lost the bucket and does not know yet.
func TestALinkIsDeniedOnlyAfterAWriteOfTheRecord(t *testing.T) {
	p := newPair(t)
	parent := p.parent()
	p.record(1)
	p.bucket.records[1].Data = []byte(recovery.Record{Epoch: "another", Number: 1 << 20}.String())
	if reply, _ := p.DropDependents(t.Context(), &api.DropDependentsRequest{Shard: 1, Parents: []string{parent}}); len(reply.GetUnlinked()) > 0 {
		t.Error("the link was denied on the strength of an earlier write")
	}
}

// A salvage marks the links whose parents' chains are not whole.
func TestALinkIsGivenUpOnlyIfItsParentIsGone(t *testing.T) {
	for _, parentIs := range []string{"whole again", "missing", "gone"} {
		p := newPair(t)
		rollBack := p.remember(0)
		parent := must(ids.ParseLayer(p.parent()))
		snapshot := p.publish(must(p.child(parent.String())))
		noteMissing := func(tx *catalog.Tx) { recovery.NoteMissingAtSalvage(tx, parent, schema.Finding{}) }
		p.do(1, noteMissing)
		var want error
		switch parentIs {
		case "missing":
			p.do(0, noteMissing)
			want = schema.ErrMissing
		case "gone":
			rollBack()
			want = schema.SnapshotDeleted
		}
		p.do(0, recovery.MarkSalvaged)
		if _, err := p.shards[0].Jobs().ResumeCollector(t.Context(), &api.ResumeCollectorRequest{Restored: true, PauseVersion: p.state(0).Pauses.Version}); err == nil {
			t.Error("deletion was resumed while another shard misses a parent")
		}
		p.acceptLoss(1)
		p.drop(1)
		if err := p.pin(snapshot); !errors.Is(err, want) {
			t.Errorf("with a parent that is %s, a pin gave %v", parentIs, err)
		}
	}
}

// A holder that has found its holds safe after one loss may lose them in the next.
func TestEachAcceptedLossHasARollCallOfItsOwn(t *testing.T) {
	p := newPair(t)
	ticket := must(p.shards[0].Jobs().TakeTicket(t.Context(), &api.TakeTicketRequest{Token: p.token(), Holder: p.holder})).Ticket
	answer := func() {
		req := &api.AnswerRollCallRequest{Holder: p.holder, Ticket: ticket}
		req.Answers = must(p.shards[0].Jobs().AnswerRollCall(t.Context(), req)).RollCall
		must(p.shards[0].Jobs().AnswerRollCall(t.Context(), req))
	}
	for loss := range 2 {
		p.lose(p.parent())
		p.run(p.shards[0].Jobs().DoubtTasks(10), "")
		answer() // too early, since no hold has ended yet
		p.drop(0)
		if err := p.tryResume(0); api.ReasonOf(err) != api.Unavailable {
			t.Fatalf("before the holder had checked its holds after loss %d, resuming gave %v", loss, err)
		}
		answer()
		must(0, p.tryResume(0))
	}
}

// slowShards are 60 shards, each of whose answers takes a second.
type slowShards struct {
	api.PeerServiceClient
	versionOfLast func() uint64
}

func (slowShards) CountShards(context.Context, *api.CountShardsRequest) (*api.CountShardsResponse, error) {
	return &api.CountShardsResponse{Shards: 60}, nil
}

func (s slowShards) CountLosses(_ context.Context, req *api.CountLossesRequest) (*api.CountLossesResponse, error) {
	time.Sleep(time.Second)
	if req.Shard == 59 {
		return &api.CountLossesResponse{Version: s.versionOfLast()}, nil
	}
	return &api.CountLossesResponse{}, nil
}

func TestSettleAsksTheShardsSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		shards, err := shard.SettledLosses(t.Context(), slowShards{versionOfLast: func() uint64 { return 7 }}, task.SideBySide)
		if err != nil || len(shards) != 60 || shards[59].Version != 7 {
			t.Fatalf("got %v, %v", shards, err)
		}
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("it took %v of the simulated clock", took)
		}
		changing := func() uint64 { return uint64(time.Now().Unix()) }
		if _, err := shard.SettledLosses(t.Context(), slowShards{versionOfLast: changing}, task.SideBySide); err == nil {
			t.Error("the shards count as settled, although one has dropped more between its answers")
		}
	})
}
