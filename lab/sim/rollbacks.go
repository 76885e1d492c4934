package sim

import "github.com/tidemark/tidemark/internal/ids"

// rollbacks is the script of the family Rollbacks.
func (w *world) rollbacks() {
	w.chooseEngine(0)
	w.workWithSecondHistories()
}

// replicatedRollbacks is the script of the family ReplicatedRollbacks.
func (w *world) replicatedRollbacks() {
	w.chooseEngine(1)
	for range oneOf(w, 0, 6) {
		w.client(w.upTo(w.mix.Span), func() { w.replicated = !w.replicated })
	}
	w.workWithSecondHistories()
}

func (w *world) workWithSecondHistories() {
	w.expectLosses()
	w.mix.Faults.RecordLost = oneOf(w, 0, 0.1, 0.4)
	w.bootstrap()
	for range 1 + w.rand.IntN(4) {
		w.client(w.upTo(w.mix.Span), oneOf(w, w.runCopy, w.runCopy, w.rollBack, w.rollBack, w.restartSome))
	}
	if w.vouched != nil {
		for range 4 {
			w.client(w.upTo(w.mix.Span), w.restartSome)
		}
	}
	w.work()
	w.recoverAndEmpty()
}

// rollBack gives old or empty disks to one shard or to all. An operator who is told so runs recover.
func (w *world) rollBack() {
	age := oneOf(w, 2, 2, 4, 10, 100, maxSteps)
	blank := w.chance(0.15)
	for _, old := range w.oneShardOrAll() {
		log := w.olderLog(old, age)
		if blank {
			log = newLedger().version
			w.reach(allDisksBlank)
		}
		w.replaceDisksOf(old.id, log)
	}
	w.current.site = nil
	w.sleep(w.upTo(8 * w.period()))
	w.recoverAll()
	w.purge()
}

// replaceDisksOf turns a shard off, and starts it on other disks.
func (w *world) replaceDisksOf(id ids.Shard, log version) *shardHistory {
	w.turnOff(w.shards[id])
	w.shards[id] = w.startCopy(w.shards[id], nil, log, w.stall())
	return w.shards[id]
}
