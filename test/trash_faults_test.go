package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// A leader of the last release ignores what a request says about the trash, and would delete for good.
func TestNothingSkipsTheTrashDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	u := beginUpgrade(t, buildPrevious(t), config.EngineRaft)
	snapshots := u.publishOnEveryShard()
	u.expect(u.sdk.SetTrash(u.within(time.Second), u.namespace(), time.Hour) != nil, "an old leader to confirm a trash")
	rule := &api.RetentionRule{OlderThanMs: time.Hour.Milliseconds()}
	u.expect(u.sdk.SetRetention(u.within(time.Second), u.namespace(), rule) != nil, "an old leader to take a rule whose deletions are meant for the trash")
	u.check(u.sdk.SetRetentionNow(u.ctx, "unused", rule))
	for _, node := range u.cluster.Nodes() {
		for _, s := range snapshots {
			// Each of these may fail, or may fill the trash.
			_, _ = u.sdk.Raw().Prune(u.within(time.Second), &api.PruneRequest{Namespace: s.Namespace, Rule: &api.RetentionRule{OlderThanMs: 1000}})
			_, _ = u.sdk.Delete(u.within(time.Second), s.Id, client.Deletion{TrashFor: time.Hour})
		}
		node.Stop()
		node.Command[0] = localtest.Binary(u)
		u.restart(node)
	}
	for _, s := range snapshots {
		until := u.trash(s.Id, client.Deletion{TrashFor: time.Hour})
		u.expect(!until.IsZero(), fmt.Sprint(s.Id, " to be deleted for good"))
		u.check(failure(u.sdk.Undelete(u.ctx, s.Id)))
		u.restore(s)
	}
}
