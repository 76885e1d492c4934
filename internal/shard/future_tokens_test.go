package shard_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/knownbug"
)

const tenYears = 10 * 365 * 24 * time.Hour

func TestASealUnderAFastClockDatesNoTokenFarAhead(t *testing.T) {
	bug := knownbug.Open(t, "fast-clock-dates-a-link")
	p := newPair(t)
	parent := must(ids.ParseLayer(p.loseALinksHoldForGood()))
	p.slow[1] = -tenYears
	p.start(1, p.copyRows(1)())
	for _, hold := range p.shards[1].Arbiter.Committed().Holds(must(ids.ParseHolder(p.holder)).Number, 0, 10) {
		must(p.shards[1].Seal(t.Context(), &api.SealRequest{Layer: hold.Layer.String()}))
	}
	link, _ := p.shards[1].Arbiter.Committed().LinkTo(parent)
	if lead := time.UnixMilli(link.Token.UnixMilli()).Sub(p.Wall()); lead.Abs() > time.Hour {
		bug.Errorf("the token is dated %v ahead", lead)
	}
}

func TestAHolderWithTheNumberOfLinksMayUseNoFutureToken(t *testing.T) {
	p := newPair(t)
	forged := must(ids.ParseHolder(p.holder))
	forged.Number = schema.LinkHolder
	_, err := p.shards[0].Pin(t.Context(), &api.PinRequest{
		Token: ids.TokenAt(p.Wall().Add(tenYears).UnixMilli(), 9, 1).String(), Holder: forged.String(),
		Target: &api.PinRequest_Layer{Layer: p.parent()},
	})
	if !errors.Is(err, schema.ErrFutureToken) {
		t.Errorf("the pin got %v", err)
	}
}
