package recoverer

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// oldDisks returns a function that starts shard 0 cold from its rows as they are now. It
// does not know that it has gone back, and wins the record if that has not been written since.
func (p *pair) oldDisks() (start func()) {
	p.do(0, func(tx *catalog.Tx) { registry.LearnShards(tx, 2) })
	rows := p.copyRows(0)
	return func() {
		p.start(0, rows(), 0)
		p.do(0, func(tx *catalog.Tx) { recovery.NoteColdStart(tx, 1, 0) })
		p.record(0)
		p.run(p.recoverers[0].Owner.Tasks(), "claim")
	}
}

func (p *pair) resumeAfterUncleanStop() (*api.ResumeCollectorResponse, error) {
	return p.shards[0].ResumeCollector(p.t.Context(), &api.ResumeCollectorRequest{UncleanStop: true})
}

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
		p.recoverShards()
		early += p.collect()
		must(p.resumeAfterUncleanStop())
		if late := p.collect(); early != 0 || late != 1 {
			t.Errorf("after %v, %d layers were doomed before the resume and %d after, and one has no child", wait, early, late)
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
	p.recoverShards()
	_, adding := p.child(parent)
	_, resuming := p.resumeAfterUncleanStop()
	if doomed := p.collect(); doomed != 0 || adding == nil || resuming == nil {
		t.Fatalf("%d layers are doomed, adding to the broken chain gave %v, and resuming gave %v", doomed, adding, resuming)
	}
	p.acceptLoss()
	p.resume()
	if doomed := p.collect(); doomed != 1 {
		t.Errorf("%d layers are doomed once the loss is accepted", doomed)
	}
}

func TestAnUncleanStopThatLostNothingDropsNothingAndStopsNoGrant(t *testing.T) {
	p := newPair(t)
	for range 5 {
		must(p.child(p.parent()))
	}
	p.oldDisks()()
	must(p.shards[0].AddLayers(t.Context(), p.request("")))
	if _, err := p.resumeAfterUncleanStop(); err == nil {
		t.Fatal("deletion was resumed before the shards agreed")
	}
	p.recoverShards()
	must(p.resumeAfterUncleanStop())
	if doomed := p.collect(); doomed != 0 || p.state(0).Counts.Holds != 6 {
		t.Errorf("%d layers are doomed, and %d holds stand for five links and one upload", doomed, p.state(0).Counts.Holds)
	}
	for id := range p.shards {
		if s := p.state(id); s.Recovery.NotResumed() || s.WhyPaused() != "" || s.Losses.Missing != 0 {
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
		p.oldDisks()()
		p.recoverShards()
		must(p.resumeAfterUncleanStop())
		for _, start := range test.starts {
			p.do(0, func(tx *catalog.Tx) { recovery.NoteColdStart(tx, start.name, start.keptSince) })
		}
		waited := p.state(0).Ownership.Waiting
		p.record(0)
		if s := p.state(0); !waited || s.Ownership.Waiting || s.Recovery.UncleanStop != test.pauses {
			t.Errorf("after %s, waiting was %v, and the shard has %+v and %+v", test.name, waited, s.Ownership, s.Recovery)
		}
	}
}

// A shard's horizon does not move while it has no leader, so a slow clock has nothing to correct it.
// Its links' new tokens are then too old for their parents' shard.
func TestTheShardsSettleThoughOneLeadersClockIsSlow(t *testing.T) {
	p := newPair(t)
	p.publish(must(p.child(p.parent())))
	p.do(0, func(tx *catalog.Tx) { registry.LearnShards(tx, 2) })
	p.record(1)
	p.elapsed += 5 * time.Hour
	p.do(0, (*catalog.Tx).AdvanceHorizon)
	p.slow[1] = 24 * time.Hour
	p.start(1, p.copyRows(1)(), 0)
	p.do(1, func(tx *catalog.Tx) { recovery.NoteColdStart(tx, 1, 0) })
	p.record(1)
	p.run(p.recoverers[1].Owner.Tasks(), "claim")
	if !p.state(1).Recovery.Recovering() {
		t.Fatal("the shard has nothing to settle")
	}
	p.recoverShards()
	if p.state(1).Recovery.Recovering() {
		t.Error("the shard has not settled")
	}
	if doomed := p.collect(); doomed != 0 {
		t.Errorf("%d layers are doomed", doomed)
	}
}

// A second crash may lose other commits than the first, so the shards must agree once more.
func TestEachUncleanStopRepeatsThePins(t *testing.T) {
	p := newPair(t)
	parent := p.parent()
	p.oldDisks()()
	p.recoverShards()
	rows := p.copyRows(0)
	p.publish(must(p.child(parent)))
	p.start(0, rows(), 0)
	p.do(0, func(tx *catalog.Tx) { recovery.NoteColdStart(tx, 2, 0) })
	p.record(0)
	p.run(p.recoverers[0].Owner.Tasks(), "claim")
	p.recoverShards()
	must(p.resumeAfterUncleanStop())
	if doomed := p.collect(); doomed != 0 {
		t.Errorf("%d layers are doomed", doomed)
	}
}

func TestResumingAfterAnUncleanStopEndsNoOtherPause(t *testing.T) {
	for name, pause := range map[string]func(*catalog.Tx){
		"an operator's":    func(tx *catalog.Tx) { recovery.PauseForOperator(tx, "maintenance") },
		"an alarm's":       func(tx *catalog.Tx) { recovery.Pause(tx, "alarm: the replicas differ") },
		"a forced start's": func(tx *catalog.Tx) { recovery.EnterEra(tx, 1) },
		"a lost layer's":   func(tx *catalog.Tx) { tx.State.Losses.Alarms++ },
	} {
		p := newPair(t)
		p.parent()
		p.do(0, pause)
		p.oldDisks()()
		p.recoverShards()
		must(p.resumeAfterUncleanStop())
		if s := p.state(0); s.Recovery.UncleanStop || s.WhyPaused() == "" || p.collect() != 0 {
			t.Errorf("with %s pause, the shard has %+v", name, s)
		}
	}
}

func TestAScriptThatEndsItsOwnPauseLeavesThatOfAnUncleanStop(t *testing.T) {
	p := newPair(t)
	must(p.shards[0].PauseCollector(t.Context(), &api.PauseCollectorRequest{}))
	p.oldDisks()()
	p.recoverShards()
	_, err := p.shards[0].ResumeCollector(t.Context(), &api.ResumeCollectorRequest{})
	if err == nil || !p.state(0).Recovery.UncleanStop {
		t.Errorf("resuming gave %v", err)
	}
}

// Shards settle by themselves, so a caller must be told to try again, and not that its request is wrong.
func TestResumingWhileTheShardsSettleCanBeRetried(t *testing.T) {
	p := newPair(t)
	p.oldDisks()()
	_, err := p.shards[0].ResumeCollector(t.Context(), &api.ResumeCollectorRequest{})
	if err == nil || !strings.Contains(err.Error(), "settling") {
		t.Fatalf("resuming gave %v", err)
	}
	if !api.ReasonOf(shard.Explain(err)).Retryable() {
		t.Fatalf("the refusal is final: %v", err)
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
	must(p.recoverers[0].Owner.WriteFinalRecord(t.Context(), &api.WriteFinalRecordRequest{}))
	waits := func() (waits bool) {
		p.do(0, func(tx *catalog.Tx) {
			tx.State.Ownership.Stopping = false // as in the next epoch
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
	p.recoverShards()
	own := p.state(0)
	forced := p.state(1)
	if own.Losses.Missing != 0 || own.Paused != "" || forced.Losses.Missing != 1 {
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
	p.recoverShards()
	_, resuming := p.resumeAfterUncleanStop()
	if doomed := p.collect(); doomed != 0 || resuming == nil {
		t.Errorf("%d layers are doomed, and resuming gave %v", doomed, resuming)
	}
}

// A round that has timed out may still be judged, after a later one has replaced the record.
func TestALateJudgementOfTheValueThatWasTakenOverIsNoAlarm(t *testing.T) {
	p := newPair(t)
	force := p.remember(0)
	p.start(0, p.rows[0], 0) // the record is now from an epoch that the forced start will lose
	late := recovery.Reading{Values: []string{string(p.bucket.records[0].Data)}, Writer: recovery.Writer{Epoch: "late"}}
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

// The lost commits may have registered a later boot of a silent holder's machine. The fence agent
// would then power off a machine that is running.
func TestNoMachineIsPoweredOffUntilTheDisksAreTrusted(t *testing.T) {
	p := newPair(t)
	holder := must(ids.ParseHolder(p.holder))
	p.do(0, func(tx *catalog.Tx) { must(0, registry.Heard(tx, holder)) })
	fenceable := func() (fenceable bool) {
		p.do(0, func(tx *catalog.Tx) {
			registry.Suspect(tx, holder.Number)
			_, fenceable = registry.Fenceable(tx, holder.Number)
		})
		return fenceable
	}
	start := p.oldDisks()
	must(p.shards[0].RegisterHost(t.Context(), &api.RegisterHostRequest{Host: "h", BootId: "later"}))
	if fenceable() {
		t.Fatal("the machine may be powered off although it has booted again")
	}
	start()
	p.recoverShards()
	if fenceable() {
		t.Error("old disks may power the machine off")
	}
	must(p.resumeAfterUncleanStop())
	if !fenceable() {
		t.Error("the holder is not fenced although an operator has vouched for the disks")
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
			_, fenceable = registry.Fenceable(tx, h.Number)
		})
		return fenceable
	}
	other := must(ids.ParseHolder(p.register("other")))
	hear(earlier)
	hear(other)
	start := p.oldDisks()
	later := must(ids.ParseHolder(must(p.shards[0].RegisterHost(t.Context(), &api.RegisterHostRequest{Host: "h", BootId: "later"})).Holder))
	start()
	p.recoverShards()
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
	start := p.oldDisks()
	forgotten := []string{p.register("first"), p.register("second")}
	start()
	p.recoverShards()
	must(p.resumeAfterUncleanStop())
	hear(forgotten...)
	hear(silent)
	hear(forgotten...)
	p.do(0, func(tx *catalog.Tx) {
		number := must(ids.ParseHolder(silent)).Number
		registry.Suspect(tx, number)
		if _, fenceable := registry.Fenceable(tx, number); !fenceable || len(tx.AllWatched()) != 3 {
			t.Errorf("whether the silent host can be fenced is %v, and the watches are %v", fenceable, tx.AllWatched())
		}
	})
}

// Here the shard is replicated, and its answers do not wait for the store. All its disks go back
// by a moment, which leaves them and the bucket just as a power cut would have.
func TestOldDisksOfAReplicatedShardForgetNoHold(t *testing.T) {
	bug := knownbug.Open(t, "all-disks-old")
	p := newPair(t)
	parent := p.parent()
	start := p.oldDisks()
	pin := &api.PinRequest{Token: p.token(), Holder: p.holder, Target: &api.PinRequest_Layer{Layer: parent}}
	must(p.shards[0].Pin(t.Context(), pin))
	start()
	p.recoverShards()
	if doomed := p.collect(); doomed != 0 {
		t.Fatalf("%d layers are doomed before an operator has vouched for the disks", doomed)
	}
	req := &api.ListShardHoldsRequest{Request: &api.ListHoldsRequest{Holder: p.holder}}
	if listed := must(p.shards[0].ListShardHolds(t.Context(), req)).Holds; len(listed) != 1 {
		bug.Errorf("a hold was confirmed, and the listing has %v", listed)
	}
	must(p.resumeAfterUncleanStop())
	if p.collect() != 0 {
		bug.Errorf("after a mistaken resume, the held layer is doomed")
	}
}

// A recovery gives up the layers whose deletion the old history had begun, although their objects
// may all be there. Those must still go leaves first (I7).
func TestLayersThatWereGivenUpAreDeletedLeavesFirst(t *testing.T) {
	p := newPair(t)
	ctx := t.Context()
	parent := p.parent()
	hold := must(p.shards[0].AddLayers(ctx, p.request(parent))).Hold
	must(p.shards[0].Seal(ctx, &api.SealRequest{Layer: hold.Layer}))
	chain := []ids.Layer{must(ids.ParseLayer(parent)), must(ids.ParseLayer(hold.Layer))}
	p.remember(0)()
	p.do(0, func(tx *catalog.Tx) {
		for _, id := range chain {
			recovery.ReportMissing(tx, id)
		}
	})
	p.recoverShards()
	p.acceptLoss()
	p.resume()
	p.do(0, func(tx *catalog.Tx) {
		for _, id := range chain { // as the scan of the bucket does
			recovery.NoteObject(tx, id, 1)
		}
	})
	if doomed := p.collect(); doomed != 1 {
		t.Errorf("%d layers may be deleted, and one is a leaf", doomed)
	}
}

// On a large catalog the rounds take longer than a leader may last.
func TestTheRoundsGoOnWhereTheLastLeaderStopped(t *testing.T) {
	p := newPair(t)
	for range 5 {
		must(p.child(p.parent()))
	}
	p.oldDisks()()
	for leaders := 0; p.state(0).Recovery.Recovering(); leaders++ {
		if leaders == 1000 {
			t.Fatal("the rounds do not end if each leader takes only one step")
		}
		must((&recoverer{Shard: p.recoverers[0]}).step(t.Context()))
	}
	must(p.resumeAfterUncleanStop())
}

// What earlier rounds have seen says nothing about the commits that a later stop has lost.
func TestTheRoundsBeginAgainAfterAnotherUncleanStop(t *testing.T) {
	stepsToTheEnd := func(before int) (steps int) {
		p := newPair(t)
		p.oldDisks()()
		for range before {
			must((&recoverer{Shard: p.recoverers[0]}).step(t.Context()))
		}
		p.start(0, p.copyRows(0)(), 0)
		p.do(0, func(tx *catalog.Tx) { recovery.NoteColdStart(tx, 2, 0) })
		p.record(0)
		p.run(p.recoverers[0].Owner.Tasks(), "claim")
		for r := (&recoverer{Shard: p.recoverers[0]}); p.state(0).Recovery.Recovering(); steps++ {
			must(r.step(t.Context()))
		}
		return steps
	}
	if afresh, later := stepsToTheEnd(0), stepsToTheEnd(15); later != afresh {
		t.Errorf("the rounds took %d steps, and take %d from their beginning", later, afresh)
	}
}

func TestALayerThatWasGivenUpWaitsForItsChildrenOnOtherShards(t *testing.T) {
	p := newPair(t)
	parent := p.parent()
	must(p.child(parent))
	p.remember(0)()
	p.do(0, func(tx *catalog.Tx) { recovery.ReportMissing(tx, must(ids.ParseLayer(parent))) })
	p.recoverShards()
	p.acceptLoss()
	p.resume()
	if doomed := p.collect(); doomed != 0 {
		t.Fatalf("%d layers may be deleted before the child", doomed)
	}

	view := p.shards[1].Arbiter.Committed()
	children := view.Doomed(p.record(1), schema.From(0), 1000).Doomed
	p.do(1, func(tx *catalog.Tx) { tx.Confirm(children) })
	for _, link := range view.DyingLinks(p.record(1), schema.From(0), 1000).Links {
		p.do(1, func(tx *catalog.Tx) { tx.ConfirmLink(link) })
	}
	if doomed := p.collect(); doomed != 1 {
		t.Errorf("%d layers may be deleted once the child has gone", doomed)
	}
}
