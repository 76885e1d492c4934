package shard

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestCancelPinsNamesLiveHoldsAndUsesUpUndecidedTokens(t *testing.T) {
	ctx := t.Context()
	s, layers := someForest(t)
	holder := must(s.Jobs().RegisterHost(ctx, &api.RegisterHostRequest{Host: "h", BootId: "b"})).Holder
	stranger := must(s.Jobs().RegisterHost(ctx, &api.RegisterHostRequest{Host: "other", BootId: "b"})).Holder
	token := func(n uint64) string { return ids.TokenAt(1<<41, 1, n).String() }
	pin := func(holder, token string) (*api.PinResponse, error) {
		return s.Pin(ctx, &api.PinRequest{Token: token, Holder: holder, Target: &api.PinRequest_Layer{Layer: layers[0].String()}})
	}
	held, released, undecided, foreign := token(1), token(2), token(3), token(4)
	future := ids.TokenAt(1<<42, 1, 5).String()
	hold := must(pin(holder, held)).Hold.Id
	must(s.Release(ctx, &api.ReleaseRequest{Hold: must(pin(holder, released)).Hold.Id}))
	must(pin(stranger, foreign))

	req := &api.CancelPinsRequest{Holder: holder, Tokens: []string{held, released, undecided, undecided, foreign, future}}
	want := map[string]string{held: hold, released: "", undecided: ""}
	for range 2 {
		if got := must(s.CancelPins(ctx, req)).Holds; !maps.Equal(got, want) {
			t.Errorf("got %v; want %v", got, want)
		}
	}
	if _, err := pin(holder, undecided); !errors.Is(err, schema.TokenMismatch) {
		t.Errorf("a late copy of a cancelled pin got %v", err)
	}
	if again := must(pin(holder, held)).Hold; again.Id != hold || again.Released {
		t.Errorf("the repeat of a granted pin got %v", again)
	}
	req.Tokens = slices.Repeat([]string{held}, api.MaxCancelled+1)
	if _, err := s.CancelPins(ctx, req); api.ReasonOf(err) != api.InvalidArgument {
		t.Errorf("too many tokens got %v", err)
	}
}
