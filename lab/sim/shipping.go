package sim

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/shipper"
)

// shipping is the script of the family Shipping. In the end every disk is destroyed, and the shards
// start from the bucket alone. They must know of everything that any client was told.
func (w *world) shipping() {
	w.ownershipChecker = newOwnershipChecker(w)
	w.freshLoads = true
	w.shrinkLogs()
	w.mix.favourLosses(w)
	w.mix.Joins = false
	w.mix.Weights["pause"] = 0
	w.mix.Weights["failover"] = oneOf(w, 0, 5, 20)
	w.mix.Faults.RecordLost = oneOf(w, 0, 0.1, 0.4)
	w.bucket.count = oneOf(w, 1, maxBuckets)
	w.bootstrap()
	if w.chance(0.2) {
		w.upgrade(w.anyShard())
	}
	for range 1 + w.rand.IntN(5) {
		w.client(w.upTo(w.mix.Span), oneOf(w, w.forceHole, w.forceHole, w.destroySomeDisks, w.restartSome))
	}
	w.work()
	w.endFaults()
	w.sleep(maxSlow)
	for _, c := range w.shards {
		w.destroyDisks(c)
	}
	w.eventually(w.needsOperator)
	w.resolveOpenCalls()
	w.empty()
}

// shippingCopies is the script of the family ShippingCopies.
func (w *world) shippingCopies() {
	w.shrinkLogs()
	w.copies()
}

// trimmingCopies is the script of the family TrimmingCopies.
func (w *world) trimmingCopies() {
	w.shrinkLogs()
	w.logSettings.BaseEvery = time.Second
	w.logSettings.Keep = 0
	w.withCopies(func() {
		w.mix.Span = 40 * time.Second
		w.mix.Pace = time.Second
		w.mix.Faults.RecordLost = oneOf(w, 0.2, 0.4)
		w.rivals()
	})
}

// shrinkLogs makes a schedule long enough for many segments and bases, and for trimming.
func (w *world) shrinkLogs() {
	segment := oneOf(w, 500, 2000, 8000)
	w.logSettings = logSettings{
		Sizes:     shipper.Sizes{Segment: segment, MaxTail: 3 * segment, MaxSegment: 8 * segment, Part: oneOf(w, 1500, 5000, 1<<20), LeastLog: oneOf(w, 10_000, 1<<20)},
		BaseEvery: oneOf[time.Duration](w, 10, 30, 3600) * time.Second,
		Keep:      oneOf[time.Duration](w, 0, 0, 20) * time.Second,
	}
}

// forceHole drops all of a shard's entries, shipped or not, as full disks would.
func (w *world) forceHole() {
	c := w.anyShard()
	w.logf("%s drops its log up to %v", c.name, c.ledger.log.End())
	w.reach(holeForced)
	c.ledger.log = memory.HistoryFrom(engine.Point{At: c.ledger.log.End(), Guard: c.ledger.guard})
}

// upgrade leaves a shard as an earlier version would have: with a record, and no log. A new leader takes it over.
func (w *world) upgrade(c *shardHistory) {
	w.logf("%s is upgraded", c.name)
	w.upgraded[c.id] = true
	w.turnOff(c)
	w.sleep(maxSlow) // There are no faults yet, so nothing is on its way after this.
	log := w.logOf(c.id)
	clear(log.heads)
	clear(log.objects)
	w.shards[c.id] = w.startCopy(c, nil, c.ledger.version, 0)
}

func (w *world) destroySomeDisks() {
	for _, c := range oneOf(w, slices.Clone(w.shards), []*shardHistory{w.anyShard()}) {
		w.destroyDisks(c)
	}
}

// destroyDisks replaces a history by the rows that the bucket gives. A recovery's claim would
// make the old history's late writes fail, and here they are simply refused.
func (w *world) destroyDisks(old *shardHistory) {
	if old.off {
		return
	}
	w.turnOff(old)
	w.sleep(w.stall())
	w.logOf(old.id).fenced = append(w.logOf(old.id).fenced, old)
	rows, recoverable := w.logOf(old.id).checkWhole()
	if !recoverable {
		rows = old.ledger.version
	}
	w.reachIf(recoverable, loadedFromBucket)
	w.shards[old.id] = w.startCopy(old, nil, rows, w.stall())
}
