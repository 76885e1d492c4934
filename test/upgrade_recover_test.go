package test

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
)

// The users never stop, so the bucket's first bases and its log must together have what both versions have acknowledged.
func TestAnUpgradedClusterSurvivesTheLossOfAllItsDisks(t *testing.T) {
	t.Parallel()
	previous := buildPrevious(t)
	for _, engine := range []string{config.EngineRaft, config.EnginePostgres} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			u := beginUpgrade(t, previous, engine)
			var held []saved
			var holds []*client.Hold
			holdDeleted := func(host *client.Host) {
				s := u.publish("", 1)
				hold, err := host.Pin(u.ctx, s.Id)
				u.check(err)
				u.delete(s)
				held, holds = append(held, s), append(holds, hold)
			}
			a, stopUsers := u.startUsers()
			a.awaitMore()
			holdDeleted(u.host)
			u.upgradeAll()
			holdDeleted(u.host)
			a.awaitMore()
			u.waitForStatus(0) // Each shard has its first base.

			enrolled := u.register("enrolled", "first")
			u.check(enrolled.TakeTicket(u.ctx))
			draft := u.add("", randomLayers(1)...)
			snapshot, err := draft.Publish(u.ctx, u.namespace(), nil)
			u.check(err)
			// Its holder has no ticket, and so would not repeat an early release that is lost.
			ask(u.world, u.sdk.Raw().Release, &api.ReleaseRequest{Hold: draft.ID(), Durable: true})
			u.check(draft.Release(u.ctx))
			last := saved{snapshot, draft.Layers()}
			early, err := enrolled.Pin(u.ctx, last.Id)
			u.check(err)
			held, holds = append(held, last), append(holds, early)
			u.loseTheCatalogAndRecover(engine)
			u.delete(last)
			a.awaitMore()
			stopUsers()

			u.cli(0, "fsck")
			u.cli(0, "gc", "resume", "--unclean-stop")
			u.waitForMarks()
			a.wantAll()
			for i, hold := range holds {
				u.check(readAll(u.ctx, hold))
				u.check(hold.Release(u.ctx))
				u.waitUntilGone(held[i].layers...)
			}
		})
	}
}

func (w *world) loseTheCatalogAndRecover(engine string) {
	nodes := w.cluster.Nodes()
	if engine == config.EngineRaft {
		w.loseDisks(nodes...)
		w.wantText(w.recover(), "shard 0: recovered from the bucket", "shard 2: recovered from the bucket")
		return
	}
	w.killAll()
	w.execSQL("DROP SCHEMA tidemark CASCADE")
	w.wantText(w.cli(0, "recover", "--config", nodes[0].Config, "--yes"), "shard 0: recovered", "shard 2: recovered")
	for _, node := range nodes {
		w.start(node)
	}
}
