package shard_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

func (p *pair) resumeAfterUncleanStop() (*api.ResumeCollectorResponse, error) {
	return p.shards[0].Jobs().ResumeCollector(p.t.Context(), &api.ResumeCollectorRequest{UncleanStop: true, PauseVersion: p.state(0).Pauses.Version})
}

func TestAnUncleanStopThatLostNothingDropsNothingAndStopsNoGrant(t *testing.T) {
	p := newPair(t)
	for range 5 {
		must(p.child(p.parent()))
	}
	p.oldDisks(0)()
	must(p.shards[0].AddLayers(t.Context(), p.request("")))
	must(p.resumeAfterUncleanStop())
	if doomed := p.collect(); doomed != 0 || p.state(0).Counts.Holds != 6 {
		t.Errorf("%d layers are doomed, and %d holds stand for five links and one upload", doomed, p.state(0).Counts.Holds)
	}
	for id := range p.shards {
		if s := p.state(id); s.Mode != schema.ModeServing || s.WhyPaused() != "" || s.Losses.Missing != 0 {
			t.Errorf("shard %d has %+v", id, s)
		}
	}
}

// Full disks stop replicas, but not their processes, which can then vouch for every commit. That
// says nothing of an earlier start that the shard still doubts.
func TestAColdStartThatCertainlyLostNothingPausesNothing(t *testing.T) {
	type start struct{ name, keptSince uint64 }
	for _, test := range []struct {
		name   string
		starts []start
		pauses bool
	}{
		{"full disks", []start{{2, 1}}, false},
		{"full disks twice", []start{{2, 1}, {3, 2}}, false},
		{"a crash", []start{{2, 0}}, true},
		{"a crash, and then full disks", []start{{2, 0}, {3, 2}}, true},
		{"a crash that no epoch has noted, and then full disks", []start{{3, 2}}, true},
		{"full disks, and then a crash", []start{{2, 1}, {3, 0}}, true},
	} {
		p := newPair(t)
		p.parent() // a grant to a caller with no ticket
		p.oldDisks(0)()
		must(p.resumeAfterUncleanStop())
		for _, start := range test.starts {
			p.do(0, func(tx *catalog.Tx) { recovery.NoteColdStart(tx, start.name, start.keptSince) })
		}
		waited := p.state(0).Mode.Starting()
		p.record(0)
		if s := p.state(0); !waited || s.Mode.Starting() || s.Doubt.NeedsOperator != test.pauses {
			t.Errorf("after %s, waiting was %v, and the shard has %+v and %+v", test.name, waited, s.Ownership, s.Doubt)
		}
	}
}

func TestResumingAfterAnUncleanStopEndsNoOtherPause(t *testing.T) {
	for name, pause := range map[string]func(*catalog.Tx){
		"an operator's":  func(tx *catalog.Tx) { recovery.PauseForOperator(tx, "maintenance") },
		"an alarm's":     func(tx *catalog.Tx) { recovery.Pause(tx, "alarm: the replicas differ") },
		"a salvage's":    recovery.MarkSalvaged,
		"a lost layer's": func(tx *catalog.Tx) { tx.State.Losses.Alarms++ },
	} {
		p := newPair(t)
		p.parent()
		p.do(0, pause)
		p.oldDisks(0)()
		must(p.resumeAfterUncleanStop())
		if s := p.state(0); s.Doubt.NeedsOperator || s.WhyPaused() == "" || p.collect() != 0 {
			t.Errorf("with %s pause, the shard has %+v", name, s)
		}
	}
}

func TestAScriptThatEndsItsOwnPauseLeavesThatOfAnUncleanStop(t *testing.T) {
	p := newPair(t)
	p.parent() // a grant to a caller with no ticket
	must(p.shards[0].Jobs().PauseCollector(t.Context(), &api.PauseCollectorRequest{}))
	p.oldDisks(0)()
	_, err := p.shards[0].Jobs().ResumeCollector(t.Context(), &api.ResumeCollectorRequest{PauseVersion: p.state(0).Pauses.Version})
	if err == nil || !p.state(0).Doubt.NeedsOperator {
		t.Errorf("resuming gave %v", err)
	}
}

func TestOldDisksCondemnNothingBeforeTheyHaveReadTheRecord(t *testing.T) {
	p := newPair(t)
	p.parent()
	proposals := p.shards[0].Arbiter.Committed().Proposals(schema.From(0), 1000)
	condemned := false
	p.do(0, func(tx *catalog.Tx) {
		recovery.NoteColdStart(tx, 1, 0)
		condemned = tx.Condemn(proposals)
	})
	if condemned {
		t.Error("layers were condemned that a lost commit may keep")
	}
}

// A shard that runs on after its final record has promised that it answers nothing more. Old disks
// would believe that, and not pause.
func TestAnswersWaitUntilAFinalRecordIsReplaced(t *testing.T) {
	p := newPair(t)
	must(p.shards[0].Owner.WriteFinalRecord(t.Context(), &api.WriteFinalRecordRequest{}))
	waits := func() (waits bool) {
		p.do(0, func(tx *catalog.Tx) {
			tx.State.Undergo(schema.EpochEnded)
			waits = recovery.RecordForAnswer(tx, recovery.Writer{Epoch: "next"}, 0).Number != 0
		})
		return waits
	}
	if !waits() {
		t.Error("a call was answered under a final record")
	}
	p.record(0)
	if waits() {
		t.Error("answers still wait once the record is replaced")
	}
}

// If the later boot goes on sending heartbeats, the shard learns that it has lost a registration.
// It cannot tell whose, so no machine may be powered off for a silence that began before.
func TestNoMachineIsPoweredOffWhoseLaterBootWasForgotten(t *testing.T) {
	p := newPair(t)
	earlier := must(ids.ParseHolder(p.holder))
	hear := func(h ids.Holder) { p.do(0, func(tx *catalog.Tx) { must(0, registry.Heard(tx, h)) }) }
	fenceable := func(h ids.Holder) (fenceable bool) {
		p.do(0, func(tx *catalog.Tx) {
			registry.Suspect(tx, h.Number)
			_, fenceable = registry.Fenceable(tx, h.Number, func(schema.Holder) string { return "" })
		})
		return fenceable
	}
	other := must(ids.ParseHolder(p.register("other")))
	hear(earlier)
	hear(other)
	start := p.remember(0)
	later := must(ids.ParseHolder(must(p.shards[0].Jobs().RegisterHost(t.Context(), &api.RegisterHostRequest{Host: "h", BootId: "later"})).Holder))
	start()
	must(p.resumeAfterUncleanStop())
	hear(later)
	if fenceable(earlier) {
		t.Error("the machine may be powered off although its later boot is heard")
	}
	hear(other)
	hear(later)
	if !fenceable(other) {
		t.Error("a host that has fallen silent since then is not fenced")
	}
}

// Each forgotten holder ends the watches once. Two of them must not go on ending each other's, or no
// silent host would ever be fenced again.
func TestForgottenHoldersEndTheWatchesOnlyOnce(t *testing.T) {
	p := newPair(t)
	hear := func(holders ...string) {
		for _, h := range holders {
			p.do(0, func(tx *catalog.Tx) { must(0, registry.Heard(tx, must(ids.ParseHolder(h)))) })
		}
	}
	silent := p.register("silent")
	start := p.remember(0)
	forgotten := []string{p.register("first"), p.register("second")}
	start()
	must(p.resumeAfterUncleanStop())
	hear(forgotten...)
	hear(silent)
	hear(forgotten...)
	p.do(0, func(tx *catalog.Tx) {
		number := must(ids.ParseHolder(silent)).Number
		registry.Suspect(tx, number)
		if _, fenceable := registry.Fenceable(tx, number, func(schema.Holder) string { return "" }); !fenceable || len(tx.AllWatched()) != 3 {
			t.Errorf("whether the silent host can be fenced is %v, and the watches are %v", fenceable, tx.AllWatched())
		}
	})
}

// Each of these is answered only once the bucket has it, so disks that lack it find another history's record.
func TestOldDisksThatLackAnAcknowledgedDecisionStop(t *testing.T) {
	type fixture struct{ sealed, open, snapshot string }
	for name, acknowledge := range map[string]func(*pair, fixture){
		"the hold of a snapshot's link": func(p *pair, f fixture) { p.publish(must(p.child(f.sealed))) },
		"a parent":                      func(p *pair, _ fixture) { p.parent() },
		"a seal":                        func(p *pair, f fixture) { must(p.shards[0].Seal(t.Context(), &api.SealRequest{Layer: f.open})) },
		"a name":                        func(p *pair, f fixture) { p.name(f.snapshot) },
		"a later boot": func(p *pair, _ fixture) {
			must(p.shards[0].Jobs().RegisterHost(t.Context(), &api.RegisterHostRequest{Host: "h", BootId: "later"}))
		},
	} {
		for earlierStops := range 2 {
			p := newPair(t)
			holder := must(ids.ParseHolder(p.holder))
			p.do(0, func(tx *catalog.Tx) {
				must(0, registry.Heard(tx, holder))
				registry.Suspect(tx, holder.Number)
			})
			draft := must(p.shards[0].AddForwarded(t.Context(), &api.AddForwardedRequest{Request: p.request("")}))
			f := fixture{sealed: p.parent(), open: draft.Hold.Layer, snapshot: p.publish(must(p.child("")))}
			for range earlierStops {
				p.oldDisks(0)()
			}
			start := p.oldDisks(0)
			acknowledge(p, f)
			start()
			_, resuming := p.resumeAfterUncleanStop()
			var fenceable bool
			p.do(0, func(tx *catalog.Tx) {
				_, fenceable = registry.Fenceable(tx, holder.Number, func(schema.Holder) string { return "" })
			})
			if doomed := p.collect(); doomed != 0 || fenceable {
				t.Errorf("without %s, %d layers are doomed, and whether a machine may be powered off is %v", name, doomed, fenceable)
			}
			if !errors.Is(resuming, schema.ErrForeign) {
				t.Errorf("without %s, the shard answers %v", name, resuming)
			}
		}
	}
}

// All of the shard's disks go back by a moment, which leaves them and the bucket just as a power cut would have.
func TestOldDisksOfAReplicatedShardForgetNoHold(t *testing.T) {
	p := newPair(t)
	ctx := t.Context()
	parent := p.parent()
	ticket := must(p.shards[0].Jobs().TakeTicket(ctx, &api.TakeTicketRequest{Token: p.token(), Holder: p.holder})).Ticket
	start := p.oldDisks(0)
	hold := must(p.shards[0].Pin(ctx, &api.PinRequest{Token: p.token(), Holder: p.holder, Ticket: ticket, Target: &api.PinRequest_Layer{Layer: parent}})).Hold
	start()
	if holds := p.state(0).Counts.Holds; holds != 0 {
		t.Fatalf("the old disks have %d holds, so they have lost none", holds)
	}
	p.resume()
	if p.collect() != 0 {
		t.Fatal("after a mistaken resume, the held layer is doomed")
	}

	answer := &api.AnswerRollCallRequest{Holder: p.holder, Ticket: ticket}
	answer.Answers = must(p.shards[0].Jobs().AnswerRollCall(ctx, answer)).RollCall
	must(p.shards[0].GetHold(ctx, &api.GetHoldRequest{Hold: hold.Id, Receipt: hold.Settlement.Receipt, Ticket: ticket, Durable: true}))
	must(p.shards[0].Jobs().AnswerRollCall(ctx, answer))
	doomed := p.collect()
	listed := must(p.shards[0].ListShardHolds(ctx, &api.ListShardHoldsRequest{Request: &api.ListHoldsRequest{Holder: p.holder}})).Holds
	if len(listed) != 1 || listed[0].Id != hold.Id {
		t.Errorf("a hold was confirmed, and the listing has %v", listed)
	}
	if mode := p.state(0).Mode; doomed != 0 || mode != schema.ModeServing {
		t.Errorf("%d layers are doomed, in mode %d", doomed, mode)
	}
}

func TestALostLinkKeepsItsParentUntilTheDoubtEnds(t *testing.T) {
	p := newPair(t)
	must(p.child(p.parent()))
	parent := p.parent()
	start := p.oldDisks(1)
	must(p.child(parent))
	start()
	before := p.collect()
	p.resume()
	after := p.collect()
	holds := p.state(0).Counts.Holds
	if before != 0 || after != 1 || holds != 1 {
		t.Errorf("%d parents were condemned before the resume, and %d after it; the one link left has %d holds", before, after, holds)
	}
}

// loseALinksHoldForGood leaves a link with an expired token and no hold. Nobody repeats its pin during
// the doubt, because the caller of its only child never got an answer.
func (p *pair) loseALinksHoldForGood() (parent string) {
	parent = p.sealedOn0("")
	must(p.child(""))
	start := p.oldDisks(0)
	must(p.child(parent))
	start()
	p.resume()
	p.collect()
	p.elapsed += 5 * time.Hour
	p.do(0, (*catalog.Tx).AdvanceHorizon)
	return parent
}

func TestALinkWhoseHoldWasNeverRestoredGetsAnother(t *testing.T) {
	p := newPair(t)
	parent := p.loseALinksHoldForGood()
	if holds := p.state(0).Counts.Holds; holds != 1 {
		t.Fatalf("the parent's shard has %d holds, and should have only that of the upload", holds)
	}
	child, err := p.child(parent)
	if err != nil {
		t.Fatalf("the parent gets no child on that shard any more: %v", err)
	}
	p.publish(child)
	if holds := p.state(0).Counts.Holds; holds != 2 {
		t.Errorf("the parent's shard has %d holds for an upload and a link", holds)
	}
}
