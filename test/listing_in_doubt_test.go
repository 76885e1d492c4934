package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestAListingOfHoldsInADoubtDoesNotClaimToBeWhole(t *testing.T) {
	t.Parallel()
	w, lose := startDoubting(t)
	held := w.publishDurably()
	silent := w.register("silent", "first").ID()
	pin := w.barePin(held.Id)
	pin.Holder = silent
	pin.Ticket = ask(w, w.sdk.Raw().TakeTicket, &api.TakeTicketRequest{Token: token(), Holder: silent}).Ticket
	lose(func() { ask(w, w.sdk.Raw().Pin, pin) })
	w.delete(held)

	wantMarks := func(shards ...uint32) {
		listing := ask(w, w.sdk.Raw().ListHolds, &api.ListHoldsRequest{Holder: silent})
		w.expect(len(listing.Holds) == 0 && slices.Equal(listing.ShardsInDoubt, shards), listing)
		for _, args := range [][]string{{"holds", "--holder", silent}, {"fence", silent, "--reason", "off"}, {"why", held.Head}} {
			output, _ := w.command(localtest.Binary(w), args...).CombinedOutput() // Nobody confirms the fence.
			if marked := strings.Contains(string(output), "yet to restore"); marked != (len(shards) > 0) {
				t.Errorf("with the shards %v in doubt, %s says:\n%s", shards, args[0], output)
			}
		}
	}
	wantMarks(0)
	w.cli(0, "fence", silent, "--reason", "off", "--yes")
	w.waitUntilGone(held.layers...)
	wantMarks()
}
