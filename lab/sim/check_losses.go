package sim

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// forced is called when a shard is forced to start. It withdraws the promises that depended on the
// lost commits, and no others.
func (h *recoveryChecker) forced(c *shardHistory, lost version) {
	w := h.w
	was := lost.view(c.id)
	is := h.view(c.id)
	w.reachIf(!h.recovered, forcedWhileRecovering)
	h.states[c.id] = is.State()
	h.forcedAt[c.id] = moment(w.step)
	h.restarts[c.id] = true
	h.recovered = false
	h.previous[c.id] = c.ledger.version
	h.unresumed[c.id] = true
	for id := range h.parents {
		if id.Shard == c.id && stateIn(was, id) != stateIn(is, id) {
			h.changedByForce[id] = true
		}
	}
	for _, r := range h.claims {
		stood := r.stands
		r.stands = h.hasRow(r)
		if r.promised && (!r.stands || h.flaw(r) != "") {
			w.logf("%s is lost", r.name)
			r.promised = false
			r.keptUntilResume = r.chain
		}
		if r.stands && !stood {
			w.logf("%s returns", r.name)
			w.reachIf(h.flaw(r) == "", returnedWhole)
			w.reachIf(h.flaw(r) != "", returnedBroken)
		}
	}
	// An add may have been forwarded to any shard.
	maps.DeleteFunc(h.outcomes, func(r *request, _ string) bool { return r.verb == add || r.layer.id.Shard == c.id })

	h.fences = nil
	for _, other := range w.shards {
		h.fences = append(h.fences, h.view(other.id).Fenced(0, maxSteps)...)
	}
	for _, r := range w.oracle.holders {
		if !slices.Contains(h.fences, r.number()) {
			r.fenced = 0
		}
	}
	h.named = h.names()
	h.countLosses(c.id, was, is)
}

// countLosses records which rare kinds of loss this forced start has caused.
func (h *recoveryChecker) countLosses(shard ids.Shard, was, is *schema.View) {
	w := h.w
	before := was.State()
	after := is.State()
	w.reachIf(len(is.Holds(0, 0, maxSteps)) < len(was.Holds(0, 0, maxSteps)), linkHoldLost)
	w.reachIf(after.Counts.Links != before.Counts.Links, linkForgotten)
	w.reachIf(shard == 0 && after.Shards < before.Shards, listingLost)
	w.reachIf(slices.ContainsFunc(h.fences, func(n uint32) bool { return !slices.Contains(is.Fenced(0, maxSteps), n) }), fenceLost)
	w.reachIf(slices.ContainsFunc(h.named, h.dangles), nameDangled)
	holders, _ := registry.Holders(h.view(0), nil, "", ids.Holder{}, maxSteps)
	w.reachIf(len(holders) < len(w.ownershipChecker.hosts), holderLost)
	for _, c := range h.claims {
		for _, id := range c.chain {
			if c.stands && id.Shard == shard && c.chain[0].Shard != shard {
				w.reachIf(stateIn(is, id) == schema.Open, sealLost)
				w.reachIf(stateIn(is, id) == schema.Deleted, chainLost)
			}
		}
	}
}

func recovering(s schema.State) bool { return s.Recovery.Recovering() }

// stateChanged records that a shard has resumed deletion, and reports any alarm as a violation.
func (h *recoveryChecker) stateChanged(shard ids.Shard, before schema.State) {
	w := h.w
	now := h.states[shard]
	if recovering(now) != recovering(before) {
		w.logf("shard %d is recovering: %v", shard, recovering(now))
		w.reachIf(h.forcedAt[shard] == 0, recoveringByOther)
	}
	switch {
	case now.Losses.Alarms > 0:
		w.breach("alarm raised: shard %d is paused with %q", shard, now.WhyPaused())
	case now.Paused == before.Paused:
	case now.Paused == "":
		// The shard may now delete the layers that it lost, and release their ancestors.
		w.logf("shard %d is resumed", shard)
		h.unresumed[shard] = false
		for _, c := range h.claims {
			if i := slices.IndexFunc(c.keptUntilResume, func(id ids.Layer) bool { return id.Shard == shard }); i >= 0 {
				c.keptUntilResume = c.keptUntilResume[:i]
			}
		}
	case h.recovered && now.Paused != operatorsPause && !recovering(now):
		w.breach("alarm raised: shard %d is paused with %q", shard, now.Paused)
	}
}

// noteRecovery acts when the last shard has recovered. Every reference that then exists must have a
// whole chain, or be marked as missing (I13). Those that are whole are promised from then on, even
// if they had ended or been lost before.
func (h *recoveryChecker) noteRecovery() {
	was := h.recovered
	h.recovered = !slices.Contains(h.restarts[:], true) && !slices.ContainsFunc(h.states[:], recovering)
	if was || !h.recovered {
		return
	}
	h.w.logf("all have recovered")
	h.recoveredAt = moment(h.w.step)
	clear(h.changedByForce)
	for _, c := range h.claims {
		if !c.stands {
			continue
		}
		head := c.chain[0]
		flaw := h.flaw(c)
		marked := !h.view(head.Shard).Whole(&h.states[head.Shard], head)
		switch {
		case !marked && flaw != "":
			h.w.breach("settled broken: %s stands, but %s", c.name, flaw)
		case marked && stateIn(h.view(head.Shard), head) >= schema.Condemned:
			h.w.breach("settled broken: %s stands, and its own layer was dropped", c.name)
		case !marked:
			c.promised = true
		}
	}
}

func (h *recoveryChecker) names() []schema.Name {
	return names.List(h.view(0), ids.Snapshot{}, "", "", len(snapshotNames))
}

func (h *recoveryChecker) dangles(n schema.Name) bool {
	return !h.claimsByName[n.Snapshot.String()].stands
}

func (h *recoveryChecker) checkNames() {
	for _, n := range h.names() {
		if h.dangles(n) {
			h.w.breach("dangling name: %s points to %v, which is gone", n.Name, n.Snapshot)
		}
	}
}

// namesChanged requires that the name of a promised snapshot disappears only if a client has asked
// to remove it.
func (h *recoveryChecker) namesChanged() {
	before := h.named
	h.named = h.names()
	for _, n := range before {
		removes := func(s *naming) bool { return s.req.Name == n.Name && s.req.Snapshot == "" }
		if _, err := names.Get(h.view(0), n.Name); err != nil && h.claimsByName[n.Snapshot.String()].promised && !slices.ContainsFunc(h.w.oracle.namings, removes) {
			h.w.breach("name lost: %s pointed to %v, and nobody has removed it", n.Name, n.Snapshot)
		}
	}
}

// checkLinks requires each link in a promised chain to have a hold on its parent (I10). Without
// this check, a missing hold would show only if the parent also lost all its other references.
func (h *recoveryChecker) checkLinks() {
	type link struct {
		from   ids.Shard
		parent ids.Layer
	}
	held := map[link]bool{}
	for _, c := range h.w.shards {
		for _, hold := range recovery.LinkHolds(h.view(c.id), 0, maxSteps) {
			held[link{hold.Token.Shard(), hold.Parent}] = true
		}
	}
	for _, c := range h.claims {
		for i, parent := range c.chain[1:] {
			if from := c.chain[i].Shard; c.promised && from != parent.Shard && !held[link{from, parent}] {
				h.w.breach("link without a hold: %s needs %v, and shard %d does not hold that", c.name, parent, from)
			}
		}
	}
}

// checkFences requires every shard to have each fence that survived the last forced start, or was
// acknowledged after it.
func (h *recoveryChecker) checkFences() {
	fences := slices.Clip(h.fences)
	for _, r := range h.w.oracle.holders {
		if r.fenced != 0 {
			fences = append(fences, r.number())
		}
	}
	for _, c := range h.w.shards {
		for _, number := range fences {
			if h.states[c.id].Ready && !slices.Equal(h.view(c.id).Fenced(number-1, 1), []uint32{number}) {
				h.w.breach("fence lost: shard %d does not refuse holder number %d", c.id, number)
			}
		}
	}
}
