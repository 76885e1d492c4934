package sim

import (
	"time"

	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/shipper"
)

// shipping is the script of the family Shipping. In the end every disk is destroyed, and the shards
// start from the bucket alone. They must know of everything that any client was told.
func (w *world) shipping() {
	w.chooseEngine(0.5)
	w.expectLosses()
	w.shrinkLogs()
	w.mix.Weights["failover"] = oneOf(w, 0, 5, 20)
	w.mix.Faults.RecordLost = oneOf(w, 0, 0.1, 0.4)
	w.bootstrap()
	for range 1 + w.rand.IntN(5) {
		w.client(w.upTo(w.mix.Span), oneOf(w, w.forceHole, w.forceHole, w.destroySomeDisks, w.restartSome))
	}
	w.work()
	w.endFaults()
	for _, c := range w.shards {
		w.recoverShard(c.id)
	}
	w.recoverAndEmpty()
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
	c.ledger.log = memory.HistoryFrom(c.ledger.point())
}
