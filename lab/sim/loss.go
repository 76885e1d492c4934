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

// forced takes back those promises that rested on a shard's lost commits, and no others.
func (h *historian) forced(c *cluster, lost version) {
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
			h.shaken[id] = true
		}
	}
	for _, r := range h.claims {
		stood := r.stands
		r.stands = h.hasRow(r)
		if r.promised && (!r.stands || h.flaw(r) != "") {
			w.logf("%s is lost", r.name)
			r.promised = false
			r.shielded = r.chain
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

func (h *historian) countLosses(shard ids.Shard, was, is *schema.View) {
	w := h.w
	before := was.State()
	after := is.State()
	w.reachIf(len(is.Holds(0, 0, maxSteps)) < len(was.Holds(0, 0, maxSteps)), linkHoldLost)
	w.reachIf(after.Counts.Links != before.Counts.Links, linkForgotten)
	w.reachIf(shard == 0 && after.Shards < before.Shards, listingLost)
	w.reachIf(slices.ContainsFunc(h.fences, func(n uint32) bool { return !slices.Contains(is.Fenced(0, maxSteps), n) }), fenceLost)
	w.reachIf(slices.ContainsFunc(h.named, h.dangles), nameDangled)
	holders, _ := registry.Holders(h.view(0), nil, "", ids.Holder{}, maxSteps)
	w.reachIf(len(holders) < len(w.referee.hosts), holderLost)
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

// stateChanged notes a resume, and objects to an alarm on a recovered shard.
func (h *historian) stateChanged(shard ids.Shard, before schema.State) {
	w := h.w
	now := h.states[shard]
	if recovering(now) != recovering(before) {
		w.logf("shard %d is unsettled: %v", shard, recovering(now))
		w.reachIf(h.forcedAt[shard] == 0, recoveringByOther)
	}
	switch {
	case now.Losses.Alarms > 0:
		w.breach("alarm raised: shard %d is paused with %q", shard, now.WhyPaused())
	case now.Paused == before.Paused:
	case now.Paused == "":
		// It may now delete what it lost, and let go of what is above that.
		w.logf("shard %d is resumed", shard)
		h.unresumed[shard] = false
		for _, c := range h.claims {
			if i := slices.IndexFunc(c.shielded, func(id ids.Layer) bool { return id.Shard == shard }); i >= 0 {
				c.shielded = c.shielded[:i]
			}
		}
	case h.recovered && now.Paused != operatorsPause && !recovering(now):
		w.breach("alarm raised: shard %d is paused with %q", shard, now.Paused)
	}
}

// noteRecovery requires, once all are recovered, that whatever stands is whole, or
// is marked as missing (I13). What is whole is promised from then on, even if it
// had ended or been lost.
func (h *historian) noteRecovery() {
	was := h.recovered
	h.recovered = !slices.Contains(h.restarts[:], true) && !slices.ContainsFunc(h.states[:], recovering)
	if was || !h.recovered {
		return
	}
	h.w.logf("all are settled")
	h.recoveredAt = moment(h.w.step)
	clear(h.shaken)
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

func (h *historian) names() []schema.Name {
	return names.List(h.view(0), ids.Snapshot{}, "", "", len(snapshotNames))
}

func (h *historian) dangles(n schema.Name) bool { return !h.claimsByName[n.Snapshot.String()].stands }

func (h *historian) checkNames() {
	for _, n := range h.names() {
		if h.dangles(n) {
			h.w.breach("dangling name: %s points to %v, which is gone", n.Name, n.Snapshot)
		}
	}
}

// namesChanged lets only a client remove the name of a promised snapshot.
func (h *historian) namesChanged() {
	before := h.named
	h.named = h.names()
	for _, n := range before {
		removes := func(s *naming) bool { return s.req.Name == n.Name && s.req.Snapshot == "" }
		if _, err := names.Get(h.view(0), n.Name); err != nil && h.claimsByName[n.Snapshot.String()].promised && !slices.ContainsFunc(h.w.oracle.namings, removes) {
			h.w.breach("name lost: %s pointed to %v, and nobody has removed it", n.Name, n.Snapshot)
		}
	}
}

// checkLinks requires a hold above each link of a promised chain (I10). Its lack
// would otherwise show only if the parent lost all its other references.
func (h *historian) checkLinks() {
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

// checkFences requires of every shard each fence that survived, or was acknowledged since.
func (h *historian) checkFences() {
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
