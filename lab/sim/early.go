package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
)

// earlyGrants is the script of the family EarlyGrants.
func (w *world) earlyGrants() { w.loseUnshippedCommits(false) }

// doubts is the script of the family Doubts.
func (w *world) doubts() { w.loseUnshippedCommits(true) }

func (w *world) loseUnshippedCommits(noOperator bool) {
	w.chooseEngine(1)
	w.expectLosses()
	w.early.noOperator = noOperator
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
	w.recoverAndEmpty()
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
	w.sleep(w.upTo(3 * maxSlow))
	w.recoverAll()
	for range 3 {
		w.client(w.upTo(maxSlow), w.retry)
	}
	w.purge()
	for range w.rand.IntN(3) {
		w.sleep(maxSlow)
		w.vouch(w.anyShard())
	}
}

// stopShipping makes every later request for a history's records fail.
func (w *world) stopShipping(c *shardHistory) {
	w.logf("%s is cut off from the bucket", c.name)
	c.lastPoll = w.poll(c)
	c.noBucket, c.wasCutOff = true, true
}

func (w *world) cutOffFor(c *shardHistory, d time.Duration) {
	w.stopShipping(c)
	w.lastDue = max(w.lastDue, w.now+d)
	w.after(d, func() { c.noBucket = false })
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
	if old != w.shards[old.id] {
		old.noBucket = false
		return
	}
	w.turnOff(old)
	head, _, err := w.logOf(old.id).archive().ReadHead(context.Background())
	switch {
	case err != nil:
		w.recoverShard(old.id)
	case t != nil && t.base != nil:
		w.reachIf(!t.base.log.End().Before(head.End), tailWon)
		c := w.replaceDisksOf(old.id, *t.base)
		for _, batch := range t.batches {
			_ = c.ledger.apply(c.ledger.guard, batch)
		}
	case w.chance(0.5):
		choices := []version{old.ledger.version}
		for c := old.ledger.commit; c != nil && !c.log.End().Before(head.End); c = c.parent {
			choices = append(choices, c.version)
		}
		w.replaceDisksOf(old.id, oneOf(w, choices...))
		w.reach(oldDisksRegrouped)
	default:
		w.recoverShard(old.id)
		w.reach(emptyDisksRegrouped)
	}
}
