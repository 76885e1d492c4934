package shard

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/ids"
)

func (s earlyShard) takeTicket() []byte {
	return must(s.Jobs().TakeTicket(s.t.Context(), &api.TakeTicketRequest{Token: numberedToken(10).String(), Holder: s.holder})).Ticket
}

func (s earlyShard) pinning(ticket []byte) *api.PinRequest {
	target := &api.PinRequest_Snapshot{Snapshot: s.snapshot}
	return &api.PinRequest{Token: numberedToken(11).String(), Holder: s.holder, Target: target, Ticket: ticket}
}

// Each of these prepares a shard, and reports whether the answer to its last call has waited for the bucket.
var callsAboutHolds = map[string]func(s earlyShard, ticket []byte) (waited bool){
	"Pin": func(s earlyShard, ticket []byte) bool {
		return s.waits(func() { must(s.Pin(s.t.Context(), s.pinning(ticket))) })
	},
	"AddLayers": func(s earlyShard, ticket []byte) bool {
		specs := []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}}
		add := &api.AddLayersRequest{Token: numberedToken(11).String(), Holder: s.holder, Layers: specs, Ticket: ticket}
		return s.waits(func() { must(s.AddLayers(s.t.Context(), add)) })
	},
	"PinForLink": func(s earlyShard, ticket []byte) bool {
		head := must(s.GetSnapshot(s.t.Context(), &api.GetSnapshotRequest{Snapshot: s.snapshot})).Snapshot.Head
		pin := &api.PinForLinkRequest{Token: ids.LinkTokenAt(1<<41, 1, 1).String(), Layer: head, MayBeEarly: true, HasTicket: ticket != nil}
		return s.waits(func() { must(s.Links().PinForLink(s.t.Context(), pin)) })
	},
	"Release": func(s earlyShard, ticket []byte) bool {
		hold := must(s.Pin(s.t.Context(), s.pinning(ticket))).Hold
		return s.waits(func() { must(s.Release(s.t.Context(), &api.ReleaseRequest{Hold: hold.Id, Ticket: ticket})) })
	},
	"GetHoldAfterItsPin": func(s earlyShard, ticket []byte) bool {
		hold := must(s.Pin(s.t.Context(), s.pinning(ticket))).Hold
		return s.waitsForWhatIsUnshipped(func() { must(s.GetHold(s.t.Context(), &api.GetHoldRequest{Hold: hold.Id, Ticket: ticket})) })
	},
	"GetHoldAfterItsRelease": func(s earlyShard, ticket []byte) bool {
		hold := must(s.Pin(s.t.Context(), s.pinning(ticket))).Hold
		s.ship()
		must(s.Release(s.t.Context(), &api.ReleaseRequest{Hold: hold.Id}))
		return s.waitsForWhatIsUnshipped(func() { must(s.GetHold(s.t.Context(), &api.GetHoldRequest{Hold: hold.Id, Ticket: ticket})) })
	},
}

func TestOnlyATicketHolderIsAnsweredEarly(t *testing.T) {
	for name, waits := range callsAboutHolds {
		t.Run(name, func(t *testing.T) {
			for _, c := range []struct{ hasTicket, want bool }{{false, true}, {true, false}} {
				s := newEarlyShard(t)
				var ticket []byte
				if c.hasTicket {
					ticket = s.takeTicket()
				}
				s.commit(catalogtest.AdmitOthers) // as an earlier leader may have left it
				s.ship()
				if got := waits(s, ticket); got != c.want {
					t.Errorf("with %+v, waiting for the bucket was %v", c, got)
				}
			}
		})
	}
}

func TestAListingOfHoldsShowsNothingThatCanBeLost(t *testing.T) {
	s := newEarlyShard(t)
	ticket := s.takeTicket()
	list := func() {
		must(s.ListShardHolds(t.Context(), &api.ListShardHoldsRequest{Request: &api.ListHoldsRequest{Holder: s.holder}}))
	}
	if s.waits(list) {
		t.Error("a listing has waited, although everything was shipped")
	}
	hold := must(s.Pin(t.Context(), s.pinning(ticket))).Hold
	if !s.waitsForWhatIsUnshipped(list) {
		t.Error("a listing has shown a hold that was not shipped")
	}
	s.ship()
	must(s.Release(t.Context(), &api.ReleaseRequest{Hold: hold.Id, Ticket: ticket}))
	if !s.waitsForWhatIsUnshipped(list) {
		t.Error("a listing has left out a hold whose release was not shipped")
	}
}

func TestANewLeaderClearsTheFlagForOthers(t *testing.T) {
	s := newEarlyShard(t)
	s.commit(catalogtest.AdmitOthers)
	s.ship()
	must(0, s.Jobs().Start(t.Context(), 1))
	if state := s.Arbiter.Committed().State(); !state.OthersMayHoldEarly() {
		t.Error("the flag counts as clear before the earlier leader's grants are shipped")
	}
	s.ship()
	if state := s.Arbiter.Committed().State(); state.OthersMayHoldEarly() {
		t.Error("an unclean stop would still need an operator")
	}
}

// Its sender forgets the request on hearing that the hold has ended.
func TestAnUnwantedPinIsEarlyOnlyWhileItsHoldLives(t *testing.T) {
	s := newEarlyShard(t)
	unwanted := s.pinning(nil)
	unwanted.Unwanted = true
	var hold *api.Hold
	repeat := func() { hold = must(s.Pin(t.Context(), unwanted)).Hold }
	if s.waits(repeat) {
		t.Error("the hold cannot be found while the bucket is down")
	}
	must(s.Release(t.Context(), &api.ReleaseRequest{Hold: hold.Id}))
	if !s.waitsForWhatIsUnshipped(repeat) {
		t.Error("the repeat has shown a release that can be lost")
	}
}
