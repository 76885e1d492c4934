package shard_test

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/shard"
)

// Its caller has never heard of the hold, and takes the refusal to mean that there is none.
func TestAnAddThatIsRefusedAfterItsLinkWasLostLeavesNoHold(t *testing.T) {
	p, ctx := newPair(t), t.Context()
	add := &api.AddForwardedRequest{Request: p.request(p.parent())}
	loseLinksHold := p.oldDisks(0)
	unheard := must(p.shards[1].AddForwarded(ctx, add)).Hold
	loseLinksHold()
	must(p.resumeAfterUncleanStop())
	p.collect()
	for range 2 {
		if _, err := p.shards[1].AddForwarded(ctx, add); api.ReasonOf(shard.Explain(err)) != api.LayerCondemned {
			t.Fatalf("the retry should have been refused: %v", err)
		}
	}
	if p.state(1).Counts.Holds != 0 {
		t.Errorf("an add that was refused has the hold %s", unheard.Id)
	}
}
