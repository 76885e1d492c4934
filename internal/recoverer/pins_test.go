package recoverer

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/ids"
)

// oldDisks returns a function that starts shard 0 cold from its rows as they are now. It
// does not know that it has gone back, and wins the record if that has not been written since.
func (p *pair) oldDisks() (start func()) {
	p.do(0, func(tx *catalog.Tx) { registry.LearnShards(tx, 2) })
	rows := p.copyRows(0)
	return func() {
		p.start(0, rows(), 0)
		p.do(0, func(tx *catalog.Tx) { recovery.NoteColdStart(tx, 1) })
		p.record(0)
		p.run(p.recoverers[0].Owner.Tasks(), "claim")
	}
}

func (p *pair) repeatPins() { p.run(p.recoverers[0].Owner.Tasks(), "search") }

func TestOldDisksThatWinTheRecordKeepTheParentsOfLinks(t *testing.T) {
	for _, wait := range []time.Duration{0, 3 * time.Hour} { // by then the links' tokens have expired
		p := newPair(t)
		parents := []string{p.parent(), p.parent(), p.parent(), p.parent(), p.parent()}
		p.parent()
		start := p.oldDisks()
		for _, parent := range parents {
			p.publish(must(p.child(parent)))
		}
		start()
		p.elapsed += wait
		p.do(0, (*catalog.Tx).AdvanceHorizon)
		early := p.collect()
		p.repeatPins()
		if late := p.collect(); early != 0 || late != 1 || p.state(0).Paused != "" {
			t.Errorf("after %v, %d layers were doomed before the pins and %d after, and one has no child; the pause is %q", wait, early, late, p.state(0).Paused)
		}
	}
}

func TestOldDisksThatLackALinksParentStopDeleting(t *testing.T) {
	p := newPair(t)
	p.parent() // it might be the lost parent's parent
	start := p.oldDisks()
	parent := p.parent()
	p.publish(must(p.child(parent)))
	start()
	p.repeatPins()
	_, adding := p.child(parent)
	_, resuming := p.shards[0].ResumeCollector(t.Context(), &api.ResumeCollectorRequest{})
	if doomed := p.collect(); doomed != 0 || adding == nil || resuming == nil {
		t.Fatalf("%d layers are doomed, adding to the broken chain gave %v, and resuming gave %v", doomed, adding, resuming)
	}
	p.acceptLoss()
	p.resume()
	if doomed := p.collect(); doomed != 1 {
		t.Errorf("%d layers are doomed once the loss is accepted", doomed)
	}
}

func TestAColdStartThatLostNothingChangesNoLink(t *testing.T) {
	p := newPair(t)
	for range 5 {
		must(p.child(p.parent()))
	}
	p.oldDisks()()
	p.repeatPins()
	p.record(0)
	for id := range p.shards {
		if s := p.state(id); s.Recovery.GoneBack() || s.WhyPaused() != "" || s.Ownership.Waiting {
			t.Errorf("shard %d has %+v", id, s)
		}
	}
}

// denying is a bucket that says that no shard has a record.
type denying struct{}

func (denying) Founded(context.Context, ids.Shard) (bool, error) { return false, nil }

func TestAFalse404LeavesNoShardOutOfSettling(t *testing.T) {
	p := newPair(t)
	parent := p.parent()
	force := p.remember(0)
	must(p.child(parent))
	force()
	p.recoverers[0].Store = denying{}
	p.recoverers[0].EngineShards = func() int { return 2 }
	p.recoverShards()
	p.resume()
	if p.collect() > 0 {
		t.Error("the parent of the other shard's child is doomed")
	}
}

// Shard 1 is forced back to a link that it had released. Shard 0 has only restarted.
func TestAShardThatLostNothingDoesNotSayThatItHas(t *testing.T) {
	p := newPair(t)
	parent := p.parent()
	must(p.child(parent))
	force := p.remember(1)
	p.do(0, func(tx *catalog.Tx) {
		for _, hold := range recovery.LinkHolds(&tx.View, 0, 10) {
			tx.ReleaseLink(hold.ID, 0)
		}
	})
	if doomed := p.collect(); doomed != 1 {
		t.Fatalf("%d layers are doomed once the link is released", doomed)
	}
	p.oldDisks()()
	force()
	p.repeatPins()
	own := p.state(0)
	forced := p.state(1)
	if own.Ownership.Searching || own.Paused != "" || forced.Losses.Missing != 1 {
		t.Errorf("the unforced shard is paused with %q, and the forced one misses %d parents", own.Paused, forced.Losses.Missing)
	}
}

func TestOldDisksThatLackASealStopDeleting(t *testing.T) {
	p := newPair(t)
	ctx := t.Context()
	hold := must(p.shards[0].AddForwarded(ctx, &api.AddForwardedRequest{Request: p.request("")})).Hold
	start := p.oldDisks()
	must(p.shards[0].Seal(ctx, &api.SealRequest{Layer: hold.Layer}))
	p.publish(must(p.child(hold.Layer)))
	start()
	must(p.shards[0].Release(ctx, &api.ReleaseRequest{Hold: hold.Id}))
	p.repeatPins()
	if doomed := p.collect(); doomed != 0 {
		t.Errorf("%d layers are doomed", doomed)
	}
}

// A round that has timed out may still be judged, after a later one has replaced the record.
func TestALateJudgementOfTheValueThatWasTakenOverIsNoAlarm(t *testing.T) {
	p := newPair(t)
	force := p.remember(0)
	p.start(0, p.rows[0], 0) // the record is now from an epoch that the forced start will lose
	late := recovery.Reading{Values: []string{string(p.bucket.records[0].Data)}, Epoch: "late"}
	force()
	judge := func(tx *catalog.Tx) { _, _ = recovery.JudgeRecords(tx, late) }
	p.do(0, judge)
	if p.state(0).Ownership.Foreign {
		t.Error("the shard has stopped because of a value that it had replaced")
	}
	late.WrittenBefore = p.state(0).Ownership.Written
	p.do(0, judge)
	if !p.state(0).Ownership.Foreign {
		t.Error("the shard goes on although a fresh read has shown a foreign record")
	}
}
