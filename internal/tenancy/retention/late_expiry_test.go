package retention

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestExpiriesCatchUpThoughLeadersKeepChanging(t *testing.T) {
	bug := knownbug.Open(t, "expiries-lag-after-an-outage")
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	serve := func(d time.Duration) {
		for range d / time.Minute {
			must(c.publish(n, "", 0, &api.PublishRequest{}))
			c.pass(time.Minute)
		}
	}
	c.now += window.Milliseconds() // with no leader
	for range 6 {
		n.begin()
		serve(window / 2)
	}
	id := must(c.publish(n, "", 0, &api.PublishRequest{TtlMs: 1000})).Id
	isLeft := func() bool {
		must(c.worker(n, DefaultSizes).Expire(t.Context(), expiry.Position{}))
		_, found := c.live()[id]
		return found
	}
	serve(window / 4)
	if isLeft() {
		bug.Errorf("three windows after an outage, an expiry is still late by a quarter of a window")
	}
	serve(window / 2)
	if isLeft() {
		t.Error("an expiry is still late after one leader has lasted for a window")
	}
}
