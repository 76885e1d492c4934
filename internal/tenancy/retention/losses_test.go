package retention

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// loseATemplate has shard 0 find that a template is lost, and some other layers before it. It returns the
// template's layer, and a function that publishes a fork of it on shard 1.
func loseATemplate(c *testCluster, others int) (_ ids.Layer, publishFork func() error) {
	owner := c.nodes[0]
	var lost []ids.Layer
	for range others + 1 {
		lost = append(lost, must(ids.ParseLayer(must(c.publish(owner, "", 0, &api.PublishRequest{})).Head)))
	}
	template := lost[others]
	fork := &api.PublishRequest{}
	must(0, c.upload(c.nodes[1], template.String(), 0, fork))
	owner.do(func(tx *catalog.Tx) {
		for _, id := range lost {
			recovery.ReportLost(tx, id)
		}
	})
	return template, func() error {
		_, err := c.nodes[1].Publish(c.t.Context(), fork)
		return err
	}
}

// A shard that has heard of a loss confirms no publish on top of it, until the layer's own shard says that the loss has ended.
func TestAShardRemembersAnotherShardsLoss(t *testing.T) {
	for name, test := range map[string]struct {
		otherLosses int
		meanwhile   func(*testNode)
	}{
		"the other shard is down for long": {meanwhile: func(n *testNode) {
			n.cluster.around = func(*testNode, string, func() error) error { return errDown }
			for range 100 {
				_, _ = n.LossReports().Step(t.Context())
			}
			n.cluster.around = nil
		}},
		"it gets a new leader": {meanwhile: func(n *testNode) {
			n.begin()
			n.Shard = &shard.Shard{ID: n.ID, Arbiter: n, Store: n.Store, Peers: n.Peers}
			must(0, n.Start(t.Context(), 2))
		}},
		"very many layers are lost": {otherLosses: 10_000, meanwhile: func(*testNode) {}},
	} {
		c := newTestCluster(t, 2)
		template, publishFork := loseATemplate(c, test.otherLosses)
		must(c.nodes[0].LossReports().Step(t.Context()))
		test.meanwhile(c.nodes[1])
		must(c.nodes[1].LossReports().Step(t.Context()))
		if err := publishFork(); !errors.Is(err, schema.ErrMissing) {
			t.Errorf("%s: a publish on the lost layer got %v", name, err)
		}
		c.nodes[0].do(func(tx *catalog.Tx) { tx.UnmarkMissing(template) })
		must(c.nodes[1].LossReports().Step(t.Context()))
		if err := publishFork(); err != nil {
			t.Errorf("%s: once the layer is back, a publish got %v", name, err)
		}
	}
}

// A shard has found a loss, and its report has not reached another shard yet.
func TestNoPublishIsConfirmedBeforeALossIsReported(t *testing.T) {
	bug := knownbug.Open(t, "loss-not-yet-reported")
	_, publishFork := loseATemplate(newTestCluster(t, 2), 0)
	if err := publishFork(); err == nil {
		bug.Fatalf("a publish was confirmed on a layer that its shard knows to be lost")
	}
}
