package sim

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
)

// restarts is the script of a cluster that loses no commit and has no rival. It suffers
// power cuts, clean stops and a store that lies for a while. The oracle holds it to every
// promise, and no operator comes to its help.
func (w *world) restarts() {
	w.referee = newReferee(w)
	w.mix.distrustStore(w)
	w.mix.Weights["pause"] = 0
	if w.chance(0.2) {
		w.client(w.upTo(20*maxHop), w.restartSome) // while the first records are being written
	}
	w.found()
	for _, c := range w.shards {
		c.safe = true
	}
	for range 1 + w.rand.IntN(4) {
		w.client(w.upTo(w.mix.Span), w.restartSome)
	}
	w.work()
	w.calm()
	w.sleep(maxSlow) // until the last false answer has been acted on
	w.eventually(w.needsOperator)
	w.bucket.lied = false
	w.clearDoubts()
	w.finish()
}

// restartSome starts one shard cold, or all of them.
func (w *world) restartSome() {
	restart := oneOf(w, w.cutPower, w.cutPower, w.stopCleanly)
	for _, c := range oneOf(w, w.shards, w.shards, []*cluster{w.anyShard()}) {
		w.client(w.hop(), func() { restart(c) })
	}
}

// cutPower ends all of a shard's nodes. Their requests to the store may still land.
func (w *world) cutPower(c *cluster) {
	w.logf("%s loses power", c.name)
	w.reach(startedCold)
	w.coldStarts++
	c.ledger.coldStart = w.coldStarts
	c.ledger.begin()
	for _, n := range c.nodes {
		n.stop(errors.New("no power"))
	}
}

// stopCleanly writes a final record. The shard then stops whether or not that has
// worked, unless another replica comes back just then.
func (w *world) stopCleanly(c *cluster) {
	w.writeFinalRecord(c)
	if w.chance(0.8) {
		w.cutPower(c)
	}
}

func (w *world) writeFinalRecord(c *cluster) {
	n := c.leader()
	if !n.serving || n.stopped {
		return
	}
	w.logf("%s writes a final record", n.name)
	_, err := n.owner.WriteFinalRecord(context.Background(), &api.WriteFinalRecordRequest{})
	w.reachIf(err == nil, stoppedCleanly)
}

// needsOperator names a shard that does not grant or does not delete.
func (w *world) needsOperator() string {
	for _, c := range w.shards {
		state := c.state()
		switch {
		case state.Serving() != nil:
			return fmt.Sprintf("needs an operator: shard %d says that %v", c.id, state.Serving())
		case state.Ownership.Waiting:
			return fmt.Sprintf("needs an operator: shard %d has not written its record since it started", c.id)
		case state.WhyPaused() != "":
			return fmt.Sprintf("needs an operator: shard %d is paused with %q", c.id, state.WhyPaused())
		case state.Losses.Unaccounted > 0:
			return fmt.Sprintf("needs an operator: shard %d has objects that are unaccounted for", c.id)
		}
	}
	return ""
}
