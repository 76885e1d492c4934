package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/engine"
)

// earlyGrants is the script of the family EarlyGrants.
func (w *world) earlyGrants() {
	w.early = newEarlyChecker(w)
	w.loseUnshippedCommits()
}

// doubts is the script of the family Doubts.
func (w *world) doubts() {
	w.early = newEarlyChecker(w)
	w.doubting = true
	w.early.noOperator = w.chance(0.7)
	w.loseUnshippedCommits()
}

func (w *world) loseUnshippedCommits() {
	w.replicated = true
	w.ownershipChecker = newOwnershipChecker(w)
	w.freshLoads = true
	w.mix.favourLosses(w)
	w.mix.Joins = false
	w.mix.Weights["pause"] = 0
	w.mix.Weights["restore"] = 10
	w.mix.Faults = oneOf(w, w.mix.Faults, faults{Repeat: w.mix.Faults.Repeat})
	w.bucket.count = oneOf(w, 1, 1, maxBuckets)
	w.bootstrap()
	for range 2 {
		for range 1 + w.rand.IntN(2) {
			w.client(w.upTo(w.mix.Span), oneOf(w, w.loseGrants, w.loseGrants, w.loseGrants, w.forkLog, w.forkLog, w.cutSomePower))
		}
		w.work()
	}
	w.endFaults()
	w.eventually(w.stillRecovering)
	w.early.checkHoldsExist()

	// A token whose record was lost may have made a second hold, of which no client knows. Only a fence ends that.
	var fences []clientCall
	for _, h := range w.oracle.holders {
		fences = append(fences, w.fence(h))
	}
	w.retryUntilAnswered(fences...)
	w.resolveOpenCalls()
	w.empty()
}

// stillRecovering is needsOperator for a cluster that has lost commits. If it may need an operator, it gets one.
func (w *world) stillRecovering() string {
	for _, c := range w.shards {
		w.vouch(c)
	}
	for _, c := range w.shards {
		if state := c.state(); state.InDoubt() || state.Ownership.ColdStart != c.ledger.coldStart {
			return fmt.Sprintf("no progress: shard %d is still in doubt", c.id)
		}
	}
	return w.needsOperator()
}

// vouch is an operator who stops whatever runs under the early grants of callers with no ticket, and then resumes
// deletion. The call does not cross the network, where a late copy of it could end a later pause too.
func (w *world) vouch(c *shardHistory) {
	n := c.leader()
	state := c.state()
	needed := state.Doubt.NeedsOperator
	if w.early.noOperator || !needed || !n.serving {
		return
	}
	for _, r := range w.early.atRiskOn(c.id) {
		end := w.end(r)
		w.client(0, func() { w.try(end) })
	}
	_, _ = n.ResumeCollector(context.Background(), &api.ResumeCollectorRequest{UncleanStop: true})
}

func (w *world) cutSomePower() {
	if c := w.anyShard(); !c.off {
		oneOf(w, w.cutPower, w.stopCleanly)(c)
	}
}

// loseGrants has one shard or all lose some of what they have not shipped, often after an outage of their bucket.
func (w *world) loseGrants() {
	losers := oneOf(w, slices.Clone(w.shards), []*shardHistory{w.anyShard()}, []*shardHistory{w.anyShard()})
	if w.chance(0.8) {
		for _, c := range losers {
			w.stopShipping(c)
		}
	}
	for range 6 {
		w.client(w.upTo(maxSlow/5), oneOf(w, w.fork, w.keepFork, w.keepFork, w.pinTemplate, w.restore, w.checkpoint, w.endOne, w.rename, w.stackDrafts))
	}
	w.sleep(w.upTo(maxSlow))
	for _, c := range losers {
		w.regroup(c, nil)
	}
	w.afterLoss()
}

func (w *world) pinTemplate() { w.grant(request{verb: pin, layer: w.template}) }

// keepFork adds a layer to the popular parent, and keeps its hold.
func (w *world) keepFork() {
	if added := w.addTo(w.template); added != nil {
		w.upload(added.layers...)
	}
}

// stackDrafts adds a layer to one that is still open.
func (w *world) stackDrafts() {
	if added := w.addTo(w.template); added != nil {
		w.addTo(added.layers[0])
	}
}

func (w *world) afterLoss() {
	w.sleep(w.upTo(2 * maxSlow))
	for range 3 {
		w.client(w.upTo(maxSlow), w.retry)
	}
	w.purge()
	for range w.rand.IntN(3) {
		w.sleep(maxSlow)
		w.vouch(w.anyShard())
	}
}

// stopShipping makes every later write of a history's head fail.
func (w *world) stopShipping(c *shardHistory) {
	log := w.logOf(c.id)
	log.fenced = append(log.fenced, c)
}

// A tail is the commits that a deposed leader has in its log, and that no other replica has.
type tail struct {
	bait    byte // it begins with the first commit that writes to this table
	base    *version
	batches []*engine.Batch
}

// strands reports whether a commit goes to the replica's tail, and so never reaches the others.
func (r *replica) strands(guard engine.Guard, batch *engine.Batch) bool {
	t := r.tail
	if t == nil {
		return false
	}
	if len(t.batches) == 0 {
		baited := false
		_ = batch.Each(func(_ engine.Op, key, _ []byte) error {
			baited = baited || key[0] == t.bait
			return nil
		})
		if !baited {
			return false
		}
		r.w.after(r.landed-r.w.now, func() {
			if r.ledger.guard == guard {
				t.base = new(r.ledger.version)
			}
		})
	}
	t.batches = append(t.batches, batch)
	return true
}

// forkLog deposes a leader that has uncommitted decisions. The next grants without shipping
// anything, and then loses its disks. The log of the first one wins the regrouping.
func (w *world) forkLog() {
	c := w.anyShard()
	old := c.leader()
	t := &tail{bait: oneOf[byte](w, 'd', 'd', 'H', 's')}
	old.replica.tail = t
	var sealed []*layer
	for _, r := range w.oracle.refs {
		if r.layer.id.Shard == c.id && r.layer.sealed != 0 && !r.endAsked {
			sealed = append(sealed, r.layer)
			w.client(w.hop(), func() { w.try(w.end(r)) })
		}
	}
	w.client(0, w.restore)
	for end := w.now + 4*w.pace; t.base == nil && w.now < end; {
		w.sleep(maxHop)
	}
	if c.off || old != c.leader() {
		return
	}
	w.stopShipping(c)
	w.sleep(w.upTo(5 * maxHop))
	old.stop(errors.New("cut off"))
	for _, l := range sealed {
		w.client(w.upTo(maxSlow/2), func() { w.grant(request{verb: pin, layer: l}) })
	}
	w.sleep(maxSlow)
	w.regroup(c, t)
	w.afterLoss()
}

// regroup replaces a history with one that has all that it has shipped, and perhaps no more.
func (w *world) regroup(old *shardHistory, t *tail) {
	if old.off {
		return
	}
	w.turnOff(old)
	w.stopShipping(old)
	kept, _ := w.logOf(old.id).checkWhole()
	shipped := kept.log.End()
	tailWins := t != nil && t.base != nil && !t.base.log.End().Before(shipped)
	switch {
	case tailWins:
		kept = *t.base
	case w.chance(0.5):
		choices := []version{old.ledger.version}
		for c := old.ledger.commit; c != nil && !c.log.End().Before(shipped); c = c.parent {
			choices = append(choices, c.version)
		}
		kept = oneOf(w, choices...)
		w.reach(oldDisksRegrouped)
	default:
		w.reach(emptyDisksRegrouped)
	}
	c := w.startCopy(old, nil, kept, w.stall())
	w.shards[old.id] = c
	if tailWins {
		w.reach(tailWon)
		c.ledger.begin()
		for _, batch := range t.batches {
			_ = c.ledger.apply(c.ledger.guard, batch)
		}
	}
	w.early.commitsLost(old, kept, c)
}
