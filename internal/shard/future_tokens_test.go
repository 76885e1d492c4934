package shard_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

const tenYears = 10 * 365 * 24 * time.Hour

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
