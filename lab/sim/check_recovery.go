package sim

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// The recoveryChecker checks schedules with forced starts (I12). What is promised after a forced
// start depends on what the surviving logs contain, and no client can know that. So, unlike the
// oracle, it reads every commit as it happens, and remembers the commits that are lost.
type recoveryChecker struct {
	w    *world
	logs [maxShards][]log // every commit of every history, since the shard became ready

	parents      map[ids.Layer]ids.Layer
	claims       []*claim
	claimsByName map[string]*claim
	outcomes     map[*request]string
	named        []schema.Name

	states         [maxShards]schema.State
	previous       [maxShards]version // the rows before the next commit
	unresumed      [maxShards]bool    // deletion has not been resumed since the shard was forced
	forcedAt       [maxShards]moment
	restarts       [maxShards]bool // it was forced, and has not committed since
	recovered      bool            // every shard has recovered
	recoveredAt    moment
	changedByForce map[ids.Layer]bool // layers whose state a forced start has changed since the last full recovery
	fences         []uint32           // the fences that some shard still had after the last forced start
}

// A log is a point to which a forced start can take a shard back: its rows, and the keys that its
// last commit wrote.
type log struct {
	version
	keys []string
}

// A claim is a snapshot or a host's hold, as the commits show it. Unlike a ref, it may be unknown
// to every client.
type claim struct {
	name   string
	holder uint32 // 0 for a snapshot
	serial uint64
	chain  []ids.Layer // head first

	stands          bool // it has a row
	promised        bool // P1 and P2 hold for it
	endAsked        bool
	keptUntilResume []ids.Layer // it was lost, but these objects must stay until deletion is resumed
}

func newRecoveryChecker(w *world) *recoveryChecker {
	return &recoveryChecker{
		w: w, recovered: true, parents: map[ids.Layer]ids.Layer{}, claimsByName: map[string]*claim{},
		outcomes: map[*request]string{}, changedByForce: map[ids.Layer]bool{},
	}
}

func (v version) view(shard ids.Shard) *schema.View { return schema.NewView(shard, v) }

func (h *recoveryChecker) view(shard ids.Shard) *schema.View {
	return h.w.shards[shard].ledger.view(shard)
}

// stateIn returns Deleted for a layer that has no row.
func stateIn(v *schema.View, id ids.Layer) schema.LayerState {
	if l, err := v.Layer(id); err == nil {
		return l.State
	}
	return schema.Deleted
}

func (h *recoveryChecker) hasRow(c *claim) bool {
	v := h.view(c.chain[0].Shard)
	if c.holder == 0 {
		_, err := v.Snapshot(ids.Snapshot{Shard: c.chain[0].Shard, Serial: c.serial})
		return err == nil
	}
	holds := v.Holds(c.holder, c.serial-1, 1)
	return len(holds) == 1 && holds[0].ID.Serial == c.serial
}

// flaw says why a claim's chain is not whole, or returns "" if it is.
func (h *recoveryChecker) flaw(c *claim) string {
	mustBeSealed := c.holder == 0
	for _, id := range c.chain {
		v := h.view(id.Shard)
		mustBeSealed = mustBeSealed || id.Shard != c.chain[0].Shard
		switch state := stateIn(v, id); {
		case state >= schema.Condemned:
			return fmt.Sprintf("%v is condemned or has no row", id)
		case state == schema.Open && mustBeSealed:
			return fmt.Sprintf("%v is not sealed", id)
		case state == schema.Sealed && !h.w.bucket.intact(id):
			return fmt.Sprintf("%v has no bytes", id)
		case h.parents[id].Shard != id.Shard && inspect.CheckRow(v, binary.BigEndian.AppendUint64([]byte{'l'}, id.Serial)) != "":
			return fmt.Sprintf("the link above %v is dead", id)
		}
	}
	return ""
}

// givenUp reports whether anyone has asked for a claim's end.
func (h *recoveryChecker) givenUp(c *claim) bool {
	r := h.w.oracle.refNames[c.name]
	return c.endAsked || r != nil && r.endAsked ||
		slices.ContainsFunc(h.w.oracle.holders, func(o *holder) bool { return o.fenceAsked && o.number() == c.holder })
}

func (h *holder) number() uint32 {
	id, _ := ids.ParseHolder(h.name)
	return id.Number
}

// committed checks a commit, given the keys that it has written. The first byte of a key names its
// table; see internal/catalog/schema/keys.go.
func (h *recoveryChecker) committed(c *shardHistory, keys []string) {
	v := h.view(c.id)
	before := h.states[c.id]
	previous := h.previous[c.id]
	h.states[c.id] = v.State()
	h.previous[c.id] = c.ledger.version
	h.restarts[c.id] = false
	if h.states[c.id].Ready && len(keys) > 0 {
		h.logs[c.id] = append(h.logs[c.id], log{c.ledger.version, keys})
	}
	each := func(table byte, visit func(key []byte, serial uint64)) {
		for _, k := range keys {
			if k[0] == table {
				visit([]byte(k), binary.BigEndian.Uint64([]byte(k[len(k)-8:])))
			}
		}
	}
	each('l', func(_ []byte, serial uint64) {
		if l, err := v.Layer(ids.Layer{Shard: c.id, Serial: serial}); err == nil && l.State < schema.Deleted {
			if _, known := h.parents[l.ID]; !known {
				h.parents[l.ID] = l.Parent
			} else if l.State < schema.Condemned && stateIn(previous.view(c.id), l.ID) >= schema.Condemned {
				h.w.breach("reused ID: %v is made again, or lives again", l.ID)
			}
		}
	})
	// A shard may recover and grant in one commit.
	h.stateChanged(c.id, before)
	each('s', func(_ []byte, serial uint64) {
		s, err := v.Snapshot(ids.Snapshot{Shard: c.id, Serial: serial})
		h.written(&claim{name: ids.Snapshot{Shard: c.id, Serial: serial}.String(), serial: serial, stands: err == nil}, s.Head)
	})
	each('H', func(k []byte, serial uint64) {
		id := ids.Hold{Shard: c.id, Holder: binary.BigEndian.Uint32(k[1:]), Serial: serial}
		hold := append(v.Holds(id.Holder, serial-1, 1), schema.Hold{})[0]
		if id.Holder != 0 {
			h.written(&claim{name: id.String(), holder: id.Holder, serial: serial, stands: hold.ID == id}, hold.Layer)
		}
	})
	each('l', func(_ []byte, serial uint64) {
		if id := (ids.Layer{Shard: c.id, Serial: serial}); stateIn(v, id) >= schema.Condemned {
			h.mustBeFree(id, "it is condemned or dropped")
		}
	})
	h.noteRecovery()
	if h.recovered && len(keys) > 0 {
		h.checkNames()
		h.checkFences()
		h.checkLinks()
	}
	h.namesChanged()
}

// written checks a commit that has written or removed the row of a snapshot or a hold.
func (h *recoveryChecker) written(row *claim, head ids.Layer) {
	w := h.w
	c := h.claimsByName[row.name]
	switch {
	case c == nil && row.stands:
		for id := head; id.Serial != 0; id = h.parents[id] {
			row.chain = append(row.chain, id)
		}
		h.claims = append(h.claims, row)
		h.claimsByName[row.name] = row
		h.granted(row)
	case c == nil || row.stands || !c.stands:
	case c.promised && !h.givenUp(c):
		w.breach("reference lost: %s is gone, and nobody asked for that", c.name)
	case c.promised && h.forcedAt[0] <= h.recoveredAt && slices.ContainsFunc(h.named, func(n schema.Name) bool { return n.Snapshot.String() == c.name }):
		w.breach("dangling name: %s is deleted, and has a name", c.name) // allowed only if a forced start of shard 0 brought the name back
	default:
		w.logf("%s ends", c.name)
		c.stands = false
		c.promised = false
	}
}

// granted requires a new reference to have a whole chain. The only exception is for a shard that
// has not yet heard that another shard lost commits.
func (h *recoveryChecker) granted(c *claim) {
	w := h.w
	shard := c.chain[0].Shard
	flaw := h.flaw(c)
	if h.recovered && slices.ContainsFunc(w.oracle.holders, func(o *holder) bool { return o.fenced != 0 && o.number() == c.holder }) {
		w.breach("granted to the fenced: %s", c.name)
	}
	unaware := slices.Max(h.forcedAt[:]) > max(h.forcedAt[shard], h.recoveredAt)
	if unaware && (flaw != "" || slices.ContainsFunc(c.chain, func(id ids.Layer) bool { return h.changedByForce[id] })) {
		w.logf("%s rests on lost rows", c.name)
		w.reach(grantedOnLoss)
		return
	}
	c.promised = true
	if flaw != "" {
		w.breach("granted broken: %s is granted, but %s", c.name, flaw)
	}
	w.reachIf(h.forcedAt[shard] != 0 && c.chain[len(c.chain)-1].Shard != shard, grantedAfterRecovery)
}

// mustBeFree requires that no promised reference has a layer in its chain.
func (h *recoveryChecker) mustBeFree(id ids.Layer, how string) {
	for _, c := range h.claims {
		if c.promised && slices.Contains(c.chain, id) {
			h.w.breach("protected layer condemned: %s keeps %v, but %s", c.name, id, how)
		}
	}
}

func (h *recoveryChecker) deleteSent(id ids.Layer) {
	h.mustBeFree(id, "a DELETE was sent for it")
	if h.unresumed[id.Shard] {
		h.w.breach("deleted before the resume: a forced shard sent a DELETE for %v", id)
	}
	for _, c := range h.claims {
		if slices.Contains(c.keptUntilResume, id) && !h.givenUp(c) {
			h.w.breach("deleted before the resume: a DELETE was sent for %v, which %s kept until a start was forced", id, c.name)
		}
	}
}

// decided requires that a token has only one outcome, unless a forced start may have lost the
// record of the first (P3).
func (h *recoveryChecker) decided(r *request, outcome string, asked moment) {
	h.w.reachIf(r.made != nil && outcome != r.made.name && h.claimsByName[outcome] != nil, executedAgain)
	if earlier, known := h.outcomes[r]; known && earlier != outcome && asked > slices.Max(h.forcedAt[:]) {
		h.w.breach("one token, two results: %v got %s, and then %s", r, earlier, outcome)
	} else if !known && asked > slices.Max(h.forcedAt[:]) {
		h.outcomes[r] = outcome
	}
}

// garbage describes an object that no claim keeps, or a hold that a fence should have ended. It
// returns "" if there is neither.
func (h *recoveryChecker) garbage() string {
	kept := map[ids.Layer]bool{}
	for _, c := range h.claims {
		for _, id := range c.chain {
			kept[id] = kept[id] || c.stands
		}
		if c.stands && slices.Contains(h.view(0).Fenced(0, maxSteps), c.holder) {
			return fmt.Sprintf("leak: %s stands, and its holder is fenced", c.name)
		}
	}
	for _, o := range h.w.bucket.objects.Items() {
		if !kept[o.ID] {
			return fmt.Sprintf("leak: nothing keeps %v, and it is not deleted", o.ID)
		}
	}
	return ""
}
