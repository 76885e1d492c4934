package sim

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// forced is the script of the family Forced. Clients work through two periods of faults, so that
// some of their work meets a catalog that has already recovered.
func (w *world) forced() {
	w.replicated = w.chance(0.7)
	w.mix.favourLosses(w)
	w.recoveryChecker = newRecoveryChecker(w)
	w.ownershipChecker = newOwnershipChecker(w)
	w.freshLoads = true
	if w.chance(0.6) {
		w.baitTrap()
	}
	w.bootstrap()
	for range w.trap.left {
		lure := w.trap.lure
		w.client(w.upTo(w.mix.Span/4), func() { lure(w) })
	}
	w.faultPeriod(w.trap.left == 0 || w.chance(0.3))
	w.mix.Joins = false
	if w.chance(0.7) {
		w.quietPeriod()
	}
	w.faultPeriod(w.chance(0.4))
	w.trap = trap{}
	w.endFaults()
	w.bucket.stuck = nil
	w.repair()
	w.dropAll()
}

// faultPeriod runs the clients' actions under faults. If forces is set, starts are forced
// meanwhile.
func (w *world) faultPeriod(forces bool) {
	if forces {
		w.client(w.mix.Span/4+w.upTo(w.mix.Span*3/4), w.forceStarts)
	}
	for range w.rand.IntN(3) {
		w.client(w.upTo(w.mix.Span/2), w.changeTemplate)
	}
	w.work()
}

// quietPeriod pauses the faults, so that the shards recover while messages from before the loss are
// still on their way.
func (w *world) quietPeriod() {
	w.logf("the faults pause")
	w.faults = faults{}
	w.setClocks()
	w.awaitRecovery()
	if w.chance(0.7) {
		w.acceptAll()
		w.awaitRecovery()
		w.resumeAll()
	}
}

// awaitRecovery waits until every shard has recovered. It gives up after a while, because a fault
// may be preventing that.
func (w *world) awaitRecovery() {
	for end := w.now + maxLate; !w.recoveryChecker.recovered && w.now < end; {
		w.sleep(5 * maxHop)
	}
}

// changeTemplate makes a newer layer the popular one, so that chains cross several shards.
func (w *world) changeTemplate() {
	if s := w.anySnapshot(); s != nil {
		w.template = s.layer
		w.addManyChildren()
	}
}

// forceStarts forces one or more starts, together or one after another.
func (w *world) forceStarts() {
	for more := true; more; more = w.chance(0.5) {
		c := w.anyShard()
		if w.chance(0.2) {
			c = w.shards[w.template.id.Shard]
		}
		w.force(c, anyTable(w))
		if w.chance(0.6) {
			w.sleep(w.upTo(oneOf(w, 10*maxHop, maxSlow, w.mix.Span/2)))
		}
	}
}

// anyTable picks the kind of change that a forced start will undo, as the first byte of a table's
// keys. Most commits write the state, 'm'. No commit writes table 0, so that stands for a log of
// any age.
func anyTable(w *world) byte { return oneOf(w, []byte("\x00mmmEHNfiksl")...) }

// earlierLog picks a log that ends shortly before a recent write to a table, in any of the shard's
// histories. If there was no such write, it picks a log of any age, and often a very old one.
func (w *world) earlierLog(logs []log, table byte) version {
	skip := w.rand.IntN(oneOf(w, 1, 1, 3, 10))
	for i, l := range slices.Backward(logs) {
		if slices.ContainsFunc(l.keys, func(k string) bool { return k[0] == table }) {
			skip--
			if skip < 0 {
				return logs[max(i-1-w.rand.IntN(oneOf(w, 1, 1, 10)), 0)].version
			}
		}
	}
	return logs[w.rand.IntN(min(len(logs), oneOf(w, 8, len(logs))))].version
}

// force turns a shard's nodes off, and starts it from an earlier log.
func (w *world) force(c *shardHistory, table byte) {
	logs := w.recoveryChecker.logs[c.id]
	lost := c.ledger.version
	if len(logs) == 0 {
		return // it has never been ready
	}
	log := w.earlierLog(logs, table)
	w.logf("shard %d is forced from commit %d back to commit %d", c.id, lost.index, log.index)
	w.reachIf(log.era != lost.era, otherBranch)

	if w.chance(0.25) { // the uniqueness of IDs must not depend on the clock (I14)
		c.skew = w.skew(false)
	}
	if l := pickRecent(w, w.oracle.layers); l != nil && l.deleteConfirmed && w.chance(0.3) {
		w.bucket.put(l, false) // a late upload of wrong bytes, for a layer that the old log may have as sealed
	}
	// The nodes that knew of a later era than the log's may all be gone.
	c.ledger.version = version{log.rows, lost.index + 1, log.log, oneOf(w, log.era, max(log.era, lost.era)) + 1, log.commit}
	w.coldStarts++
	c.ledger.coldStart = w.coldStarts
	c.mayPause = w.replicated
	c.mustNotGrant = w.ownershipChecker.lacksRecord(c) && !w.operator.hasTakenOver(c)
	c.ledger.begin()
	for _, n := range c.nodes {
		n.replica.off = true
		n.replica.cutOff = true
		n.stop(errors.New("turned off"))
	}
	w.misled = true
	w.recoveryChecker.forced(c, lost)
	w.client(w.upTo(maxSlow), w.operate)
	w.client(w.upTo(10*maxHop), func() { w.takeOverSoon(c.id) })
}

// operate does some or all of what an operator and the hosts do after a forced start. Meanwhile a
// user tries to delete a snapshot that has a name.
func (w *world) operate() {
	if w.chance(0.5) {
		w.client(0, w.registerNew)
		w.client(0, func() { w.try(w.register(w.anyHolder())) })
	}
	if s := w.oracle.lastNamed[oneOf(w, snapshotNames...)]; s != nil {
		w.client(0, func() { w.try(w.end(s)) })
	}
	for range w.rand.IntN(4) {
		w.client(w.upTo(w.mix.Span), w.retry)
	}
	if w.chance(0.5) {
		w.pinAgain()
	}
	if w.chance(0.6) {
		for range 1 + w.rand.IntN(4) {
			w.sleep(w.upTo(w.mix.Span / 4))
			if w.chance(0.6) {
				w.acceptAll()
			}
			w.resumeAll()
		}
	}
}

func (w *world) resumeAll() {
	for _, c := range w.shards {
		w.client(0, func() { w.try(w.resumeCollector(c.id)) })
	}
}

func (w *world) pinAgain() {
	for _, r := range w.oracle.refs {
		if r.holder != nil && !r.endAsked && r.layer.sealed != 0 {
			w.client(w.upTo(maxSlow), func() { w.grant(request{verb: pin, layer: r.layer, holder: r.holder}) })
		}
	}
}

// repair orders the shards to take over the bucket, and waits until they have recovered by
// themselves. The operator then accepts their losses. After that, a new host must be able to pin
// every snapshot (P1), and once deletion is resumed only the reachable objects may remain (P4).
func (w *world) repair() {
	h := w.recoveryChecker
	w.eventually(func() string {
		if !h.recovered {
			w.takeOverAll()
			return "no progress: the shards have not recovered"
		}
		return ""
	})
	w.eventually(func() string {
		if !h.recovered || slices.ContainsFunc(h.states[:], func(s schema.State) bool { return s.Losses.Missing > 0 }) {
			w.acceptAll()
			return "no progress: the missing layers have not been given up"
		}
		return ""
	})
	host := &holder{host: "newcomer"}
	w.retryUntilAnswered(w.register(host))
	var pins []clientCall
	for _, c := range h.claims {
		if c.stands && c.holder == 0 {
			pins = append(pins, w.pinClaim(c, host))
		}
	}
	w.retryUntilAnswered(pins...)
	// The recovery checker reports a violation if one of these deletions succeeds and leaves its
	// name dangling.
	for _, n := range h.names() {
		w.retryUntilAnswered(w.endClaim(h.claimsByName[n.Snapshot.String()]))
	}
	w.onEachShard(w.resumeCollector)
	w.eventually(func() string {
		w.acceptAll() // gives up the objects that the lost commits had made
		return h.garbage()
	})
	w.removeNames()
}

// dropAll ends the references one shard at a time, so that for a while only links keep some
// parents. In the end nothing may be left.
func (w *world) dropAll() {
	h := w.recoveryChecker
	for _, shard := range w.rand.Perm(len(w.shards)) {
		var clientCalls []clientCall
		for _, c := range h.claims {
			if c.stands && c.chain[0].Shard == ids.Shard(shard) {
				clientCalls = append(clientCalls, w.endClaim(c))
			}
		}
		w.retryUntilAnswered(clientCalls...)
		w.eventually(h.garbage)
	}
	for _, c := range h.claims {
		c.endAsked = h.givenUp(c) // The new oracle does not know what was asked of the old one.
	}
	w.oracle = newOracle(w) // a new oracle is reliable again, because nothing exists that it does not know of
	w.misled = false
	w.eventually(w.leftovers)
	w.onEachShard(w.check)
	w.onEachShard(w.countsAreZero)
}

func (w *world) pinClaim(c *claim, host *holder) clientCall {
	req := &api.PinRequest{Holder: host.name, Target: &api.PinRequest_Snapshot{Snapshot: c.name}}
	return clientCall{c.chain[0].Shard, saying("Pin %s", c.name), func(n *node, _ moment) error {
		// A wrong clock may have moved the horizon too far ahead, so each attempt uses a new token.
		req.Token = ids.TokenAt(startTime.Add(w.now).UnixMilli(), clientShard, w.rand.Uint64()>>2).String()
		reply, err := n.Pin(context.Background(), req)
		chain := reply.GetChain()
		slices.Reverse(chain)
		if reason := reasonOf(err); reason == api.TokenExpired {
			return errNoReply
		} else if !reason.Retryable() && !slices.EqualFunc(chain, c.chain, func(l *api.Layer, id ids.Layer) bool { return l.Id == id.String() }) {
			w.breach("wrong chain: %s stands, and its pin got %v, %v", c.name, chain, err)
		}
		return err
	}}
}

// endClaim returns the call that ends a reference, even if no client was ever told about that
// reference.
func (w *world) endClaim(c *claim) clientCall {
	if r := w.oracle.refNames[c.name]; r != nil {
		return w.end(r)
	}
	c.endAsked = true
	r := &ref{name: c.name, endAsked: true}
	if c.holder != 0 {
		r.holder = &holder{}
	}
	return w.end(r)
}
