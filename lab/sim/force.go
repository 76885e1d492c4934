package sim

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// forced is the script of a schedule with forced starts. Clients work through
// two spells of faults, so that some of their work meets a recovered catalog.
func (w *world) forced() {
	w.mix.favourLosses(w)
	w.historian = newHistorian(w)
	w.referee = newReferee(w)
	w.freshLoads = true
	if w.chance(0.6) {
		w.baitTrap()
	}
	w.found()
	for range w.trap.left {
		lure := w.trap.lure
		w.client(w.upTo(w.mix.Span/4), func() { lure(w) })
	}
	w.spell(w.trap.left == 0 || w.chance(0.3))
	w.mix.Joins = false
	if w.chance(0.7) {
		w.lull()
	}
	w.spell(w.chance(0.4))
	w.trap = trap{}
	w.calm()
	w.bucket.stuck = nil
	w.repair()
	w.dropAll()
}

func (w *world) spell(forces bool) {
	if forces {
		w.client(w.mix.Span/4+w.upTo(w.mix.Span*3/4), w.disaster)
	}
	for range w.rand.IntN(3) {
		w.client(w.upTo(w.mix.Span/2), w.moveCrowd)
	}
	w.work()
}

// lull lets the shards recover while the messages from before are still on their way.
func (w *world) lull() {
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

// awaitRecovery gives up after a while, since a fault may stand in the way.
func (w *world) awaitRecovery() {
	for end := w.now + maxLate; !w.historian.recovered && w.now < end; {
		w.sleep(5 * maxHop)
	}
}

// moveCrowd makes a newer layer the popular one, so that chains cross several shards.
func (w *world) moveCrowd() {
	if s := w.anySnapshot(); s != nil {
		w.template = s.layer
		w.crowd()
	}
}

// disaster forces one or more starts, together or one after another.
func (w *world) disaster() {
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

// anyTable picks the kind of change that a forced start undoes. Most commits
// write 'm', and none writes 0.
func anyTable(w *world) byte { return oneOf(w, []byte("\x00mmmEHNfiksl")...) }

// earlierLog returns a log that ends shortly before a recent write to a table, on
// any branch. If there was no such write, the log is of any age, and often very old.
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
func (w *world) force(c *cluster, table byte) {
	logs := w.historian.logs[c.id]
	lost := c.ledger.version
	if len(logs) == 0 {
		return // it has never been ready
	}
	log := w.earlierLog(logs, table)
	w.logf("shard %d is forced from commit %d back to commit %d", c.id, lost.index, log.index)
	w.reachIf(log.era != lost.era, otherBranch)

	if w.chance(0.25) { // no ID may rest on the clock (I14)
		c.skew = w.skew(false)
	}
	if l := lately(w, w.oracle.layers); l != nil && l.deleteConfirmed && w.chance(0.3) {
		w.bucket.put(l, false) // a late upload of the wrong bytes, which the log may take for sealed
	}
	// The nodes that knew of a later era than the log's may all be gone.
	c.ledger.version = version{log.rows, lost.index + 1, oneOf(w, log.era, max(log.era, lost.era)) + 1, log.commit}
	w.coldStarts++
	c.ledger.coldStart = w.coldStarts
	c.barred = w.referee.lacksRecord(c) && !w.operator.hasTakenOver(c)
	c.ledger.begin()
	for _, n := range c.nodes {
		n.replica.off = true
		n.replica.cutOff = true
		n.stop(errors.New("turned off"))
	}
	w.misled = true
	w.historian.forced(c, lost)
	w.client(w.upTo(maxSlow), w.operate)
	w.client(w.upTo(10*maxHop), func() { w.takeOverSoon(c.id) })
}

// operate is what an operator and the hosts do after a forced start, or some of it.
// Meanwhile a user tries to delete a snapshot that has a name.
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

// repair has the shards take over the bucket, and waits for them to recover by themselves.
// Once the operator has accepted what they have lost, a new host must be able to pin
// every snapshot (P1), and a resume must leave only what is reachable (P4).
func (w *world) repair() {
	h := w.historian
	w.eventually(func() string {
		if !h.recovered {
			w.takeOverAll()
			return "no progress: the shards have not settled"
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
	w.insist(w.register(host))
	var pins []clientCall
	for _, c := range h.claims {
		if c.stands && c.holder == 0 {
			pins = append(pins, w.pinClaim(c, host))
		}
	}
	w.insist(pins...)
	// The historian objects if one of these deletions leaves its name behind.
	for _, n := range h.names() {
		w.insist(w.endClaim(h.claimsByName[n.Snapshot.String()]))
	}
	w.onEachShard(w.resumeCollector)
	w.eventually(func() string {
		w.acceptAll() // the objects of the lost commits
		return h.garbage()
	})
	w.removeNames()
}

// dropAll ends one shard's references after another's, which leaves parents to
// their links. In the end nothing may be left.
func (w *world) dropAll() {
	h := w.historian
	for _, shard := range w.rand.Perm(len(w.shards)) {
		var clientCalls []clientCall
		for _, c := range h.claims {
			if c.stands && c.chain[0].Shard == ids.Shard(shard) {
				clientCalls = append(clientCalls, w.endClaim(c))
			}
		}
		w.insist(clientCalls...)
		w.eventually(h.garbage)
	}
	w.oracle = newOracle(w) // it can be believed again, now that it knows of nothing
	w.misled = false
	w.eventually(w.leftovers)
	w.onEachShard(w.check)
	w.onEachShard(w.countsAreZero)
}

func (w *world) pinClaim(c *claim, host *holder) clientCall {
	req := &api.PinRequest{Holder: host.name, Target: &api.PinRequest_Snapshot{Snapshot: c.name}}
	return clientCall{c.chain[0].Shard, saying("Pin %s", c.name), func(n *node, _ moment) error {
		// A wild clock may have left the horizon ahead, so each try has a new token.
		req.Token = ids.TokenAt(dawn.Add(w.now).UnixMilli(), clientShard, w.rand.Uint64()>>2).String()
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

// endClaim ends a reference that no client may have been told of.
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
