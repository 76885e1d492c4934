package sim

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// upgrades is the script of the family Upgrades (C3).
func (w *world) upgrades() {
	w.expectLosses()
	w.early.noOperator = false // A migration sets the flag for others.
	w.shrinkLogs()
	w.mix.Weights["failover"] = oneOf(w, 0, 5, 20)
	w.mix.Faults.RecordLost = oneOf(w, 0, 0.1, 0.4)

	// While all answers wait and nobody has a ticket, a shard writes no tentative link or other fact that format 10 lacks.
	w.noTickets = true
	w.bootstrap()
	w.forkAround()
	w.rename()
	for w.busy > 0 {
		w.sleep(maxHop)
	}
	for _, c := range w.shards {
		w.turnOff(c)
	}
	w.sleep(maxSlow) // There are no faults yet, so nothing is on its way after this.
	w.chooseEngine(0.7)
	for _, c := range w.shards {
		w.upgrade(c)
	}
	w.noTickets = false
	for _, h := range w.oracle.holders {
		w.offerTicket(h)
	}
	for range 1 + w.rand.IntN(3) {
		w.client(w.upTo(w.mix.Span), oneOf(w, w.loseGrants, w.destroySomeDisks, w.restartSome))
	}
	w.work()
	w.recoverAndEmpty()
	w.eventually(func() string {
		if slices.ContainsFunc(w.shards, func(c *shardHistory) bool { return c.state().Migrating() }) {
			return "no progress: a migration has not ended"
		}
		return ""
	})
}

// upgrade leaves a shard that is off as format 10 would have: with a record and no log, and with tables that have
// since been dropped. A new leader takes it over, after a cold start or in a rolling upgrade.
func (w *world) upgrade(c *shardHistory) {
	w.logf("%s is upgraded", c.name)
	w.upgraded[c.id] = true
	log := w.logOf(c.id)
	clear(log.objects)
	w.bucket.records[c.id][log.bucket()].Head = nil

	state := c.state()
	state.Version = 10
	state.Drop.Version = 1 // as after a recovery, so that the migration checks the holds of links
	batch := new(engine.Batch)
	state.Save(batch)
	for _, dropped := range []byte("aBPCL") {
		batch.Add(engine.Put, schema.Table(dropped).Serial(1), []byte{0})
	}
	_ = c.ledger.apply(c.ledger.guard, batch)

	c.off = false
	if w.chance(0.5) {
		c.gated = true
	}
	w.elect(c, w.upTo(maxSlow))
}

func (b *bucket) RemoveDeleteLists(context.Context, ids.Shard) error { return nil }

func (b *bucket) AllHaveBases(_ context.Context, shards int) (bool, error) {
	w := b.w
	return !slices.ContainsFunc(w.shards[:shards], func(c *shardHistory) bool { return !w.logOf(c.id).hasBase() }), nil
}
