package sim

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
)

// restarts is the script of the family Restarts. The cluster suffers power cuts, clean stops and a
// store that gives false answers for a while. It loses no commit and has no copy, so it must keep
// every promise. An operator only vouches for callers with no ticket, if there are any.
func (w *world) restarts() {
	w.chooseEngine(0.5)
	w.ownershipChecker = newOwnershipChecker(w)
	w.early.noOperator = w.chance(0.5)
	w.mix.distrustStore(w)
	w.mix.Weights["pause"] = 0
	if w.chance(0.2) {
		w.client(w.upTo(20*maxHop), w.restartSome) // while the first records are being written
	}
	w.bootstrap()
	for _, c := range w.shards {
		c.mustKeepRecord = true
	}
	for range 1 + w.rand.IntN(4) {
		w.client(w.upTo(w.mix.Span), w.restartSome)
	}
	w.work()
	w.endFaults()
	w.sleep(maxSlow) // until the last false answer has been acted on
	w.eventually(w.stillInDoubt)
	w.bucket.lied = false
	w.resolveOpenCalls()
	w.finish()
}

// restartSome starts one shard cold, or all of them.
func (w *world) restartSome() {
	restart := oneOf(w, w.cutPower, w.cutPower, w.stopCleanly)
	if w.vouched != nil && w.chance(0.7) {
		restart = w.fillDisks
	}
	for _, c := range oneOf(w, w.shards, w.shards, []*shardHistory{w.anyShard()}) {
		w.client(w.hop(), func() { restart(c) })
		if w.replicated {
			w.client(maxSlow, func() { w.vouchSoon(c) })
		}
	}
}

// cutPower ends all of a shard's nodes, and starts it cold. Their requests to the store may still land.
func (w *world) cutPower(c *shardHistory) {
	w.logf("%s loses power", c.name)
	w.reach(startedCold)
	clean := c.finalEpoch == c.ledger.guard.Epoch && !slices.ContainsFunc(w.bucket.recordsOf(c.id), isNotFinal)
	c.mayDoubt = c.mayDoubt || w.answersEarly && !clean
	c.gated = true
	c.keptSince = 0
	c.endProcesses(errors.New("no power"))
}

func (c *shardHistory) endProcesses(why error) {
	for _, n := range c.nodes {
		n.replica.off = true
		n.replica.cutOff = true
		n.stop(why)
	}
}

// fullDisks is the script of the family FullDisks.
func (w *world) fullDisks() {
	w.vouched = map[uint64]uint64{}
	oneOf(w, w.restarts, w.replicatedRollbacks)()
}

// fillDisks is a cold start whose processes live on, and vouch that no commit is lost.
func (w *world) fillDisks(c *shardHistory) {
	if c.gated {
		return
	}
	previous := c.ledger.coldStart
	o := c.state().Ownership
	inDoubt := o.ColdStart != previous || c.state().Mode.Starting() && !o.LostNothing
	mayDoubt := c.mayDoubt || inDoubt && w.answersEarly
	w.logf("the disks of %s are full", c.name)
	w.cutPower(c)
	c.mayDoubt = mayDoubt
	c.keptSince = previous
}

// keptBetween reports whether the engine has vouched for every cold start after one, up to another.
func (w *world) keptBetween(from, to uint64) bool {
	for to != from && w.vouched[to] != 0 {
		to = w.vouched[to]
	}
	return to == from
}

func isNotFinal(value string) bool {
	record, _ := recovery.ParseRecord(value)
	return !record.Final
}

// stopCleanly writes a final ownership record. The shard then usually stops, whether or not the
// write worked. Sometimes it keeps running, as it would if another replica came back just then.
func (w *world) stopCleanly(c *shardHistory) {
	w.writeFinalRecord(c)
	if w.chance(0.8) {
		w.cutPower(c)
	}
}

func (w *world) writeFinalRecord(c *shardHistory) {
	n := c.leader()
	if !n.serving || n.stopped {
		return
	}
	w.logf("%s writes a final record", n.name)
	_, err := n.owner.WriteFinalRecord(context.Background(), &api.WriteFinalRecordRequest{})
	w.reachIf(err == nil, stoppedCleanly)
}
