package retention

import (
	"context"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/shard"
)

func (c *testCluster) JoinShard(_ context.Context, req *api.JoinShardRequest) (*api.JoinShardResponse, error) {
	return send(c.nodes[0], "JoinShard", of((*shard.Shard).Jobs, shard.Jobs.JoinShard), req)
}

// The new shard never gets to report its usage, and the setting is not on the first page.
func TestANewShardKeepsTheLeastTimeInTheTrashFromItsStart(t *testing.T) {
	c := newTestCluster(t, 1)
	c.nodes[0].do(func(tx *catalog.Tx) {
		for i := range tenants.ReportPage {
			tx.Tenants().SetLeastTrash(fmt.Sprint("other", i), 1)
		}
		tx.Tenants().SetLeastTrash(tenants.DefaultNamespace, day.Milliseconds())
	})
	n := &testNode{cluster: c, rows: memory.New()}
	n.Shard = &shard.Shard{ID: 1, Arbiter: n, Store: fullStore{}, Peers: c}
	n.Names, n.Deletions, n.Fences = n.Shard.Names(), n.Shard.Deletions(), n.Shard.Fences()
	n.Sandboxes = n.Shard.Sandboxes()
	c.nodes = append(c.nodes, n)
	n.begin()
	must(0, n.Jobs().Start(t.Context(), 2))
	s := must(c.publish(n, "", 0, &api.PublishRequest{}))
	c.remove(s)
	if !c.isInTrash(s) {
		t.Error("the snapshot is gone for good")
	}
}
