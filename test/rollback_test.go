package test

import (
	"bytes"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func (u *upgrade) switchTo(program string, nodes ...*local.Process) {
	for _, node := range nodes {
		node.Stop()
		node.Command[0] = program
	}
	for _, node := range nodes {
		u.start(node)
	}
}

// rollBackOneNodeUnderLoad wants the other nodes to serve every shard.
func (u *upgrade) rollBackOneNodeUnderLoad() {
	var l load
	stop := l.start(u.world, u.publishOnEveryShard())
	node := u.cluster.Nodes()[0]
	u.switchTo(u.previous, node)
	l.waitForProgress(u.world, "beside a node of the earlier version")
	u.switchTo(localtest.Binary(u), node)
	u.check(node.Ready(u.within(timeout)))
	l.waitForProgress(u.world, "once that node is upgraded again")
	stop()
	for _, s := range l.kept {
		u.restore(s)
	}
}

// checkThatARollbackIsRefused sends the older version a late request from a fast clock, which would
// make a snapshot expire. That version knows nothing of some protections that the present one stores, so it must refuse the shards.
func (u *upgrade) checkThatARollbackIsRefused() {
	kept := u.publishOn(0, "")
	begin := func(lead time.Duration) string {
		made := ids.TokenAt(time.Now().Add(lead).UnixMilli(), 0, 1).String()
		u.check(failure(u.sdk.Raw().BeginChange(u.ctx, &api.BeginChangeRequest{Token: made, ExpiryOf: kept.Id, IgnoreDate: true})))
		return made
	}
	late := &api.SetExpiryRequest{Token: begin(4 * time.Minute), Snapshot: kept.Id, TtlMs: 1}
	u.check(failure(u.sdk.Raw().SetExpiry(u.ctx, &api.SetExpiryRequest{Token: begin(0), Snapshot: kept.Id})))

	u.switchTo(u.previous, u.cluster.Nodes()...)
	eventually(u, "the older version refuses the rows", func() bool {
		_, err := u.sdk.Raw().SetExpiry(u.within(time.Second), late)
		if err == nil {
			u.Fatal("the older version has executed a request that was overtaken")
		}
		status, _ := u.command(u.previous, "status").CombinedOutput()
		return bytes.Contains(status, []byte("run the version that wrote it"))
	})

	u.switchTo(localtest.Binary(u), u.cluster.Nodes()...)
	for _, node := range u.cluster.Nodes() {
		u.check(node.Ready(u.within(timeout)))
	}
	u.wantError(failure(u.sdk.Raw().SetExpiry(u.ctx, late)), api.TokenExpired)
	u.restore(kept)
}
