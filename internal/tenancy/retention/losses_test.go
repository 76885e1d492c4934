package retention

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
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
				_, _ = n.Jobs().LossReports().Step(t.Context())
			}
			n.cluster.around = nil
		}},
		"it gets a new leader": {meanwhile: func(n *testNode) {
			n.begin()
			n.Shard = &shard.Shard{ID: n.ID, Arbiter: n, Store: n.Store, Peers: n.Peers}
			n.Names, n.Deletions, n.Fences = n.Shard.Names(), n.Shard.Deletions(), n.Shard.Fences()
			n.Sandboxes = n.Shard.Sandboxes()
			must(0, n.Jobs().Start(t.Context(), 2))
		}},
		"very many layers are lost": {otherLosses: 10_000, meanwhile: func(*testNode) {}},
	} {
		c := newTestCluster(t, 2)
		template, publishFork := loseATemplate(c, test.otherLosses)
		must(c.nodes[0].Jobs().LossReports().Step(t.Context()))
		test.meanwhile(c.nodes[1])
		must(c.nodes[1].Jobs().LossReports().Step(t.Context()))
		c.around = func(*testNode, string, func() error) error { return errDown } // so the publish cannot ask
		if err := publishFork(); !errors.Is(err, schema.ErrMissing) {
			t.Errorf("%s: a publish on the lost layer got %v", name, err)
		}
		c.around = nil
		c.nodes[0].do(func(tx *catalog.Tx) { tx.UnmarkMissing(template) })
		must(c.nodes[1].Jobs().LossReports().Step(t.Context()))
		if err := publishFork(); err != nil {
			t.Errorf("%s: once the layer is back, a publish got %v", name, err)
		}
	}
}

// A storeWithout has every object but those of one layer.
type storeWithout struct {
	fullStore
	lost ids.Layer
}

func (s storeWithout) ReadTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	verdicts, err := s.fullStore.ReadTails(ctx, layers)
	verdicts[s.lost] = false
	return verdicts, err
}

// A shard has found a loss, and its report has not reached another shard yet. That one asks, or else asks the store.
func TestNoPublishIsConfirmedBeforeALossIsReported(t *testing.T) {
	c := newTestCluster(t, 2)
	template, publishFork := loseATemplate(c, 0)
	if err := publishFork(); !errors.Is(err, schema.ErrMissing) {
		t.Fatalf("a publish on a layer that its shard knows to be lost got %v", err)
	}
	c.around = func(*testNode, string, func() error) error { return errDown }
	c.nodes[1].Store = storeWithout{lost: template}
	if err := publishFork(); !errors.Is(err, schema.ErrMissing) {
		t.Fatalf("while that shard is down, the publish got %v", err)
	}
	c.nodes[1].Store = fullStore{}
	if err := publishFork(); err != nil {
		t.Fatalf("once the object is back, while its shard is still down, the publish got %v", err)
	}
}

// A layer that is given up is no longer listed as missing. Until its descendants on other shards
// have been dropped, those shards must not take that for the end of the loss.
func TestALossThatIsAcceptedHasNotEnded(t *testing.T) {
	c := newTestCluster(t, 2)
	_, publishFork := loseATemplate(c, 0)
	must(c.nodes[0].Jobs().LossReports().Step(t.Context()))
	c.nodes[0].do(func(tx *catalog.Tx) { recovery.AcceptLoss(tx, recovery.FoundBefore(tx.State), nil, nil, 10) })
	_, _ = c.nodes[1].Jobs().LossReports().Step(t.Context())
	if err := publishFork(); !errors.Is(err, schema.ErrMissing) {
		t.Fatalf("a publish on a layer that has been given up got %v", err)
	}
}

// The store may have sent the layer a moment before it was lost.
func TestNoForkCountsAsKeptBeforeALossIsReported(t *testing.T) {
	c := newTestCluster(t, 2)
	template := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{})).Head
	fork := must(c.publish(c.nodes[1], template, 0, &api.PublishRequest{}))
	isKept := func() bool {
		reply, _ := c.CheckKept(t.Context(), &api.CheckKeptRequest{Shard: 1, Snapshots: []string{fork.Id}})
		return len(reply.GetKept()) > 0
	}
	if !isKept() {
		t.Fatal("an intact fork does not count")
	}
	c.nodes[0].do(func(tx *catalog.Tx) { recovery.ReportLost(tx, must(ids.ParseLayer(template))) })
	if isKept() {
		t.Error("a fork of a lost layer counts as kept")
	}
}
