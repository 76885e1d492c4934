package shard_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// The parent's shard keeps the record of a link's token until its horizon has passed the token's date.
// So a fast clock must not date the token that replaces one whose hold was lost.
func TestAFastClockDoesNotDateALinksNewTokenFarAhead(t *testing.T) {
	p := newPair(t)
	parent := p.loseALinksHoldForGood()
	p.slow[1] = -10 * 365 * 24 * time.Hour
	p.start(1, p.copyRows(1)())
	must(p.child(parent))
	link, _ := p.shards[1].Arbiter.Committed().LinkTo(must(ids.ParseLayer(parent)))
	if lead := time.UnixMilli(link.Token.UnixMilli()).Sub(p.Wall()); lead.Abs() > time.Hour {
		t.Errorf("the token is dated %v ahead", lead)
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
		p.start(1, p.copyRows(1)())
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
