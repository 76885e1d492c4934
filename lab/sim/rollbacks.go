package sim

import "slices"

// rollbacks is the script of the family Rollbacks. In the end the operator starts, for each shard,
// the history that has its record. That must know of everything that any client was told.
func (w *world) rollbacks() {
	w.workWithSecondHistories()
	w.eventually(w.needsOperator)
	w.resolveOpenCalls()
	w.empty()
}

// replicatedRollbacks is the script of the family ReplicatedRollbacks. Nobody resumes deletion.
func (w *world) replicatedRollbacks() {
	w.replicated = true
	w.misled = true
	w.keepsConfirmed = true
	for range oneOf(w, 0, 6) {
		w.client(w.upTo(w.mix.Span), func() { w.replicated = !w.replicated })
	}
	w.workWithSecondHistories()
	w.purge()
	w.sleep(10 * w.pace)
}

func (w *world) workWithSecondHistories() {
	w.ownershipChecker = newOwnershipChecker(w)
	w.freshLoads = true
	w.mix.favourLosses(w)
	w.mix.Joins = false
	w.mix.Weights["pause"] = 0
	w.mix.Faults.RecordLost = oneOf(w, 0, 0.1, 0.4)
	w.bucket.count = oneOf(w, 1, maxBuckets)
	w.bootstrap()
	for range 1 + w.rand.IntN(4) {
		w.client(w.upTo(w.mix.Span), oneOf(w, w.useCopy, w.useCopy, w.rollBack, w.rollBack, w.restartSome))
	}
	if w.vouched != nil {
		for range 4 {
			w.client(w.upTo(w.mix.Span), w.restartSome)
		}
	}
	w.work()
	w.endFaults()

	for _, c := range w.histories {
		w.turnOff(c)
	}
	w.sleep(maxSlow)
	w.endFaults()
	w.sites = nil
	for _, c := range w.shards {
		w.startOwner(c)
	}
}

// useCopy starts a copy of one shard or of all beside the original, and some clients use it.
// Sometimes one of the original's shards is down meanwhile.
func (w *world) useCopy() {
	place := &site{partial: w.chance(0.5)}
	originals := w.shards
	if place.partial {
		originals = []*shardHistory{w.anyShard()}
	}
	if w.chance(0.2) {
		w.turnOff(oneOf(w, originals...))
	}
	age := oneOf(w, 1, 1, 10, 100)
	for _, c := range originals {
		w.startCopy(c, place, w.olderLog(c, age), w.stall())
	}
	w.current.site = place
	w.sleep(w.upTo(8 * w.period()))
	w.purge()
}

// rollBack gives old disks to one shard or to all. An operator who is told so goes back to the
// right disks.
func (w *world) rollBack() {
	age := oneOf(w, 2, 4, 10, 100)
	for _, old := range oneOf(w, slices.Clone(w.shards), []*shardHistory{w.anyShard()}) {
		log := w.olderLog(old, age)
		w.turnOff(old)
		w.shards[old.id] = w.startCopy(old, nil, log, w.stall())
	}
	w.current.site = nil
	w.sleep(w.upTo(8 * w.period()))
	for _, c := range w.shards {
		if c.state().Ownership.Foreign {
			w.startOwner(c)
		}
	}
	w.purge()
}

// startOwner replaces a history with the latest one that has the shard's record.
func (w *world) startOwner(old *shardHistory) {
	for _, c := range slices.Backward(w.histories) {
		if c.id == old.id && !c.state().Ownership.Foreign && !w.ownershipChecker.lacksRecord(c) {
			w.turnOff(old)
			w.turnOff(c)
			w.shards[c.id] = w.startCopy(c, nil, c.ledger.version, 0)
			return
		}
	}
	w.breach("no owner: no history of shard %d has its record", old.id)
}
