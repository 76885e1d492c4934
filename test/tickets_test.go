package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

// These tests make a holder's calls themselves, and roll back all three disks of a shard under it.

// startDoubting returns a function that runs some calls, and then has the shard lose them.
func startDoubting(t *testing.T) (_ *world, lose func(calls func())) {
	return startDoubtingWith(t, local.Options{Configure: answeringThroughOutages})
}

func withoutLease(_ int, c *config.Node) { c.Testing.WithoutLease = true }

// answeringThroughOutages also keeps the leaders, because a new one adds no layer until it has written to the bucket.
func answeringThroughOutages(i int, c *config.Node) {
	withoutLease(i, c)
	c.Testing.SteadyLeaders = true
}

func startDoubtingWith(t *testing.T, o local.Options) (_ *world, lose func(calls func())) {
	o.Nodes = 3
	o.Shards = 1
	w, refusing := startRefusingRecords(t, o)
	return w, func(calls func()) {
		w.stopRecords(refusing)
		w.copyRunningDirs(".old")
		calls()
		w.killAll()
		refusing.Store(false)
		w.rollBack(".old")
	}
}

// takeTicket returns a ticket of the world's holder, for bare calls.
func (w *world) takeTicket() []byte {
	return ask(w, w.sdk.Raw().TakeTicket, &api.TakeTicketRequest{Token: token(), Holder: w.host.ID(), Journal: "/bare/calls"}).Ticket
}

// publishDurably publishes a layer with no early grant.
func (w *world) publishDurably() saved {
	data := []byte(token())
	specs := []*api.LayerSpec{client.Bytes("memory", data).Spec}
	added := ask(w, w.sdk.Raw().AddLayers, &api.AddLayersRequest{Token: token(), Holder: w.host.ID(), Layers: specs, Presign: true, Durable: true})
	w.transfer("PUT", added.Layers[0].Transfer, data)
	published := ask(w, w.sdk.Raw().Publish, &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: added.Hold.Layer})
	ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: added.Hold.Id, Durable: true})
	return saved{published.Snapshot, added.Layers}
}

func TestAHolderWithATicketGetsItsLostGrantsBack(t *testing.T) {
	t.Parallel()
	w, lose := startDoubting(t)
	calls := w.sdk.Raw()
	holder := w.host.ID()
	base := w.publishDurably()
	garbage := w.publishDurably()
	ticket := ask(w, calls.TakeTicket, &api.TakeTicketRequest{Token: token(), Holder: holder, Journal: "/the/journal"}).Ticket
	unused := &api.TakeTicketRequest{Token: token(), Holder: holder, Journal: "/another/journal"}
	ask(w, calls.TakeTicket, unused)

	specs := []*api.LayerSpec{client.Bytes("memory", []byte("child")).Spec}
	add := &api.AddLayersRequest{Token: token(), Holder: holder, Parent: base.Head, Layers: specs, Ticket: ticket}
	var pinned, added *api.Hold
	lose(func() {
		target := &api.PinRequest_Snapshot{Snapshot: base.Id}
		pinned = ask(w, calls.Pin, &api.PinRequest{Token: token(), Holder: holder, Target: target, Ticket: ticket}).Hold
		added = ask(w, calls.AddLayers, add).Hold
	})
	before := pinned.Settlement.Progress[0]
	w.expect(before.Awaits != 0, before)

	w.delete(base, garbage)
	w.waitForStatus(1, "/the/journal", "/another/journal")
	newer := w.publishDurably()
	w.delete(newer)
	w.waitUntilGone(newer.layers...)
	w.wantStored(base, garbage)

	called := ask(w, calls.AnswerRollCall, &api.AnswerRollCallRequest{Holder: holder, Ticket: ticket})
	w.expect(called.RollCall != 0 && called.Groups[0].Group > before.Group, called)
	_, err := calls.GetHold(w.within(time.Second), &api.GetHoldRequest{Hold: pinned.Id})
	w.wantError(err, api.Unavailable)
	_, err = calls.GetHold(w.ctx, &api.GetHoldRequest{Hold: pinned.Id, Receipt: added.Settlement.Receipt})
	w.expect(api.InvalidTicket.In(err), err)
	restored := ask(w, calls.GetHold, &api.GetHoldRequest{Hold: pinned.Id, Receipt: pinned.Settlement.Receipt, Ticket: ticket, Durable: true}).Hold
	w.expect(!restored.Released && restored.Settlement.Progress[0].Awaits == 0, restored)
	add.Hold, add.Receipt, add.Durable = added.Id, added.Settlement.Receipt, true
	again := ask(w, calls.AddLayers, add).Hold
	w.expect(!again.Released && again.Layer != added.Layer, again)

	ask(w, calls.AnswerRollCall, &api.AnswerRollCallRequest{Holder: holder, Ticket: ticket, Answers: called.RollCall})
	w.wantStored(garbage)
	ask(w, calls.ReturnTicket, &api.ReturnTicketRequest{Holder: holder, Enrolment: unused.Token})
	_, err = calls.TakeTicket(w.ctx, unused)
	w.expect(api.UnknownTicket.In(err), err)
	w.waitUntilGone(garbage.layers...)
	w.waitForStatus(0, "All is well")

	ask(w, calls.Release, &api.ReleaseRequest{Hold: again.Id})
	w.cli(0, "fsck")
	w.wantStored(base)
	ask(w, calls.Release, &api.ReleaseRequest{Hold: pinned.Id})
	w.waitUntilGone(base.layers...)
}

func TestACallerWithNoTicketGetsItsLostHoldBackWithItsProof(t *testing.T) {
	t.Parallel()
	w, lose := startDoubtingWith(t, neverWaiting(t, local.Options{}))
	w.upgradeAtNextStart()
	base := w.publishDurably()
	garbage := w.publishDurably()
	pin := func() *api.PinResponse {
		target := &api.PinRequest_Snapshot{Snapshot: base.Id}
		return ask(w, w.sdk.Raw().Pin, &api.PinRequest{Token: token(), Holder: w.host.ID(), Target: target, Presign: true})
	}
	var pinned, second *api.PinResponse
	lose(func() { pinned, second = pin(), pin() })

	w.delete(base, garbage)
	w.waitForStatus(1, endsThePause)
	eventually(w, "the shard confirms the hold", func() bool {
		renewed := ask(w, w.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: pinned.Hold.Id, Proof: pinned.Renewal.Proof})
		w.expect(!renewed.Hold.Released, renewed)
		return !renewed.Unconfirmed
	})
	durable := ask(w, w.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: second.Hold.Id, Proof: second.Renewal.Proof, Durable: true})
	w.expect(!durable.Hold.Released && !durable.Unconfirmed, durable)
	w.wantStored(garbage)
	w.cli(0, "gc", "resume", "--unclean-stop")
	w.waitUntilGone(garbage.layers...)
	w.cli(0, "fsck")
	w.wantStored(base)
}

func TestADuplicateOfALostPinGetsNoOtherAnswer(t *testing.T) {
	t.Parallel()
	w, lose := startDoubting(t)
	calls, holder := w.sdk.Raw(), w.host.ID()
	base := w.publishDurably()
	ticket := ask(w, calls.TakeTicket, &api.TakeTicketRequest{Token: token(), Holder: holder}).Ticket
	ask(w, calls.TakeTicket, &api.TakeTicketRequest{Token: token(), Holder: holder, Journal: "keeps the doubt from ending"})
	newPin := func() *api.PinRequest {
		return &api.PinRequest{Token: token(), Holder: holder, Target: &api.PinRequest_Snapshot{Snapshot: base.Id}, Ticket: ticket}
	}
	lost, unsent := newPin(), newPin()
	var pinned *api.Hold
	lose(func() { pinned = ask(w, calls.Pin, lost).Hold })
	w.waitForStatus(1, "keeps the doubt from ending")

	ask(w, calls.Pin, newPin())
	w.wantError(failure(calls.Pin(w.within(time.Second), lost)), api.Unavailable)
	ask(w, calls.GetHold, &api.GetHoldRequest{Hold: pinned.Id, Receipt: pinned.Settlement.Receipt, Durable: true})
	again := ask(w, calls.Pin, lost).Hold
	w.expect(again.Id == pinned.Id && !again.Released, again)

	called := ask(w, calls.AnswerRollCall, &api.AnswerRollCallRequest{Holder: holder, Ticket: ticket})
	ask(w, calls.AnswerRollCall, &api.AnswerRollCallRequest{Holder: holder, Ticket: ticket, Answers: called.RollCall})
	ask(w, calls.Pin, unsent)
}
