package sim

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// recoveries is the script of the family Recoveries. Clients work through two periods of faults, so that
// some of their work meets a catalog that has already recovered.
func (w *world) recoveries() {
	w.chooseEngine(0.7)
	w.expectLosses()
	w.mix.Joins = w.chance(0.3)
	if w.chance(0.7) {
		w.baitTrap()
	}
	w.bootstrap()
	for range w.trap.left {
		lure := w.trap.lure
		w.client(w.upTo(w.mix.Span/4), func() { lure(w) })
	}
	for range 2 {
		if w.trap.left == 0 || w.chance(0.3) {
			w.client(w.upTo(w.mix.Span), oneOf(w, w.destroySomeDisks, w.destroySomeDisks, w.rollBack))
		}
		if w.chance(0.5) {
			w.client(w.upTo(w.mix.Span/2), w.changeTemplate)
		}
		w.work()
		w.mix.Joins = false
	}
	w.recoverAndEmpty()
}

// expectLosses sets up a schedule in which shards have several histories.
func (w *world) expectLosses() {
	w.ownershipChecker = newOwnershipChecker(w)
	w.early.noOperator = w.chance(0.5)
	w.freshLoads = true
	w.mix.favourLosses(w)
	w.mix.Joins = false
	w.mix.Weights["pause"] = 0
	w.bucket.count = oneOf(w, 1, maxBuckets)
}

// changeTemplate makes a newer layer the popular one, so that chains cross several shards.
func (w *world) changeTemplate() {
	if s := w.anySnapshot(); s != nil {
		w.template = s.layer
		w.addManyChildren()
	}
}

func (w *world) oneShardOrAll() []*shardHistory {
	return oneOf(w, slices.Clone(w.shards), []*shardHistory{w.anyShard()})
}

func (w *world) destroySomeDisks() {
	for _, c := range w.oneShardOrAll() {
		w.recoverShard(c.id)
	}
}

// wakings is the script of the family Wakings.
func (w *world) wakings() {
	w.chooseEngine(0.85)
	w.expectLosses()
	w.mix.Weights["restore"] = 10
	if w.chance(0.3) { // Nothing then excuses a stale answer from a cluster that has only stood still (G19).
		w.mix.Faults = faults{Repeat: w.mix.Faults.Repeat}
		w.mix.Weights["failover"] = 0
		w.punctual = true
	}
	w.bootstrap()
	if w.chance(0.3) {
		w.leaveIdleClusterBehind()
	}
	w.client(w.upTo(w.mix.Span), w.recoverByMistake)
	w.work()
	if w.chance(0.3) {
		w.client(w.upTo(w.mix.Span), oneOf(w, w.recoverByMistake, w.loseGrants))
	}
	w.work()
	w.recoverAndEmpty()
}

// recoverByMistake recovers some shards whose old nodes are not gone. They stand still, or are cut off from the
// bucket, and come back during the recovery or after it. Some clients and shards still reach them.
func (w *world) recoverByMistake() {
	absence := oneOf(w, w.upTo(6*w.period()), 6*w.period()+w.upTo(w.mix.Span), 6*w.period()+w.mix.Span)
	w.recoverWhileAbsent(w.oneShardOrAll(), absence, oneOf(w, w.freeze, w.freeze, w.cutOffFor, w.cutOffFor, w.cutOffFor))
	for range 12 {
		w.client(w.upTo(absence+maxSlow), oneOf(w, w.pinTemplate, w.keepFork, w.restore, w.restore, w.endOne, w.rename, w.checkpoint))
	}
	w.sleep(w.upTo(absence))
	w.afterLoss()
}

// recoverWhileAbsent returns the site that has the old nodes.
func (w *world) recoverWhileAbsent(shards []*shardHistory, absence time.Duration, remove func(*shardHistory, time.Duration)) *site {
	old := &site{partial: len(shards) < len(w.shards)}
	w.sites = append(w.sites, old)
	for _, c := range shards {
		c.site, old.shards[c.id] = old, c
		remove(c, absence)
		w.shards[c.id] = w.startCopy(c, nil, newLedger().version, w.stall())
		w.shards[c.id].loads = true
	}
	w.current.site = nil
	return old
}

// leaveIdleClusterBehind asks a deposed shard for changes that need no write there, since it does not know their subjects. It
// gets no call until then, because after its first write all such answers would wait, whether or not their code says so.
func (w *world) leaveIdleClusterBehind() {
	c := oneOf(w, w.shards[0], w.anyShard())
	w.try(w.pauseCollector(c.id))
	old := w.recoverWhileAbsent([]*shardHistory{c}, maxLate, w.cutOffFor)
	w.sites = nil
	c.idle = true
	for c.deposed == 0 {
		w.sleep(time.Second)
	}
	w.try(w.resumeCollector(c.id))
	known := len(w.oracle.refs)
	w.forkAround()
	name, named := oneOf(w, snapshotNames...), w.anySnapshot()
	if named != nil {
		w.try(w.setName(w.newNaming(name, named)))
	}
	old.everybody = true
	w.sites = []*site{old}
	if r := pickRecent(w, w.oracle.refs[known:]); r != nil && w.chance(0.8) {
		w.once(w.end(oneOf(w, r, cmp.Or(named, r))))
	}
	w.once(w.pauseCollector(c.id))
	old.everybody, c.idle = false, false
	w.try(w.getName(name))
	if w.oracle.pauses[c.id].since != 0 {
		w.breach("acknowledged decision lost: %s has confirmed a pause", c.name)
	}
}

// freeze stops a history's processes for a while. Its leader then looks at its head before it answers again (G19).
func (w *world) freeze(c *shardHistory, d time.Duration) {
	w.logf("%s stands still for %v", c.name, d)
	c.frozenUntil = w.now + d
	w.lastDue = max(w.lastDue, c.frozenUntil)
	n := c.leader()
	if !n.serving {
		return
	}
	n.missedPoll = true
	w.spawn(n.name, d, func() {
		w.reachIf(c.deposed != 0, wokeDeposed)
		w.reachIf(c.deposed == 0, wokeDuringRecovery)
		n.owner.Recheck(context.Background())
		n.missedPoll = false
	})
}

func (n *node) awaitPoll(context.Context) error {
	for n.missedPoll {
		n.w.sleep(maxHop)
	}
	return nil
}
