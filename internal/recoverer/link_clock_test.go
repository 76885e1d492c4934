package recoverer

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// The parent's shard keeps the record of a link's token until its horizon has passed the token's date.
// So a fast clock must not date a new token far ahead, whether or not the first one is refused.
func TestAFastClockDoesNotDateALinksNewTokenFarAhead(t *testing.T) {
	for _, downtime := range []time.Duration{0, 5 * time.Hour} {
		p := newPair(t)
		parent := p.parent()
		p.publish(must(p.child(parent)))
		p.do(0, func(tx *catalog.Tx) { registry.LearnShards(tx, 2) })
		p.record(1)
		pinOfLink := func() catalog.LinkPin {
			pin, _ := recovery.PinOfLink(p.shards[1].Arbiter.Committed().View, must(ids.ParseLayer(parent)))
			return pin
		}
		before := pinOfLink()
		p.elapsed += downtime
		p.do(0, (*catalog.Tx).AdvanceHorizon)
		p.slow[1] = -10 * 365 * 24 * time.Hour
		p.start(1, p.copyRows(1)(), 0)
		p.do(1, func(tx *catalog.Tx) { recovery.NoteColdStart(tx, 1, 0) })
		p.record(1)
		p.run(p.recoverers[1].Owner.Tasks(), "claim")
		p.recoverShards()
		after := pinOfLink()
		if p.state(1).Recovery.Recovering() || after == before {
			t.Fatalf("after %v, the shard has not settled with a new token", downtime)
		}
		if lead := time.UnixMilli(after.Token.UnixMilli()).Sub(p.Wall()); lead > time.Hour {
			t.Errorf("after %v, the token is dated %v ahead", downtime, lead)
		}
		if doomed := p.collect(); doomed != 0 {
			t.Errorf("after %v, %d layers are doomed", downtime, doomed)
		}
	}
}

// A shard whose horizon is behind still takes a forwarded request for which the parent's shard finds every
// link too old. The caller must get a final answer, and the shard must not make one link after another.
func TestAForwardedRequestThatIsTooOldForALinkExpires(t *testing.T) {
	for _, slow := range []time.Duration{24 * time.Hour, 4*time.Hour + 30*time.Minute, 0} {
		p := newPair(t)
		parent := p.parent()
		old := &api.AddForwardedRequest{Request: p.request(parent)}
		p.elapsed += 5 * time.Hour
		p.do(0, (*catalog.Tx).AdvanceHorizon)
		p.slow[1] = slow
		p.start(1, p.copyRows(1)(), 0)
		for range 2 {
			_, err := p.shards[1].AddForwarded(t.Context(), old)
			if api.ReasonOf(shard.Explain(err)) != api.TokenExpired {
				t.Errorf("with a clock that is %v slow, the request got %v", slow, err)
			}
		}
		if links := p.state(1).Counts.Links; links != 1 {
			t.Errorf("with a clock that is %v slow, the request has made %d links", slow, links)
		}
	}
}

// The link that an old request has left must not make a fresh one expire.
func TestAFreshRequestReplacesALinkThatIsTooOld(t *testing.T) {
	p := newPair(t)
	parent := p.parent()
	p.do(1, func(tx *catalog.Tx) {
		_, _ = tx.AttachLink(must(ids.ParseToken(p.token())), must(ids.ParseLayer(parent)), catalog.LinkAnswer{})
	})
	p.elapsed += 5 * time.Hour
	p.do(0, (*catalog.Tx).AdvanceHorizon)
	if _, err := p.child(parent); err != nil {
		t.Error(err)
	}
}
