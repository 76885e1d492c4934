package sim

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// The historian judges schedules with forced starts (I12). What they promise
// depends on what the surviving logs hold, which no client can know. So, unlike
// the oracle, it reads every commit as it lands, and remembers the lost ones.
type historian struct {
	w    *world
	logs [maxShards][]log // every commit of every branch, since the shard was ready

	parents      map[ids.Layer]ids.Layer
	claims       []*claim
	claimsByName map[string]*claim
	outcomes     map[*request]string
	named        []schema.Name

	states      [maxShards]schema.State
	previous    [maxShards]version // the rows before the next commit
	unresumed   [maxShards]bool    // since it was forced
	forcedAt    [maxShards]moment
	restarts    [maxShards]bool // it was forced, and has not committed since
	recovered   bool            // all are
	recoveredAt moment
	shaken      map[ids.Layer]bool // a forced start has changed its state, since all were last recovered
	fences      []uint32           // that some shard still had after the last forced start
}

// A log ends with a commit that wrote some keys.
type log struct {
	version
	keys []string
}

// A claim is a snapshot or a host's hold, as the logs have it.
type claim struct {
	name   string
	holder uint32 // 0 for a snapshot
	serial uint64
	chain  []ids.Layer // head first

	stands   bool // it has a row
	promised bool // P1 and P2 hold for it
	endAsked bool
	shielded []ids.Layer // the bytes that wait for a resume, although it is lost
}

func newHistorian(w *world) *historian {
	return &historian{
		w: w, recovered: true, parents: map[ids.Layer]ids.Layer{}, claimsByName: map[string]*claim{},
		outcomes: map[*request]string{}, shaken: map[ids.Layer]bool{},
	}
}

func (v version) view(shard ids.Shard) *schema.View { return schema.NewView(shard, v) }

func (h *historian) view(shard ids.Shard) *schema.View { return h.w.shards[shard].ledger.view(shard) }

// stateIn returns Deleted for a layer that has no row.
func stateIn(v *schema.View, id ids.Layer) schema.LayerState {
	if l, err := v.Layer(id); err == nil {
		return l.State
	}
	return schema.Deleted
}

func (h *historian) hasRow(c *claim) bool {
	v := h.view(c.chain[0].Shard)
	if c.holder == 0 {
		_, err := v.Snapshot(ids.Snapshot{Shard: c.chain[0].Shard, Serial: c.serial})
		return err == nil
	}
	holds := v.Holds(c.holder, c.serial-1, 1)
	return len(holds) == 1 && holds[0].ID.Serial == c.serial
}

// flaw says why a claim's chain is not whole, or returns "".
func (h *historian) flaw(c *claim) string {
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
func (h *historian) givenUp(c *claim) bool {
	r := h.w.oracle.refNames[c.name]
	return c.endAsked || r != nil && r.endAsked ||
		slices.ContainsFunc(h.w.oracle.holders, func(o *holder) bool { return o.fenceAsked && o.number() == c.holder })
}

func (h *holder) number() uint32 {
	id, _ := ids.ParseHolder(h.name)
	return id.Number
}

// committed takes the keys that a commit has written. catalog/schema/keys.go has their schema.
func (h *historian) committed(c *cluster, keys []string) {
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

// written takes the row of a snapshot or hold, or its removal.
func (h *historian) written(row *claim, head ids.Layer) {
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
		w.breach("dangling name: %s is deleted, and has a name", c.name) // only one that shard 0 has got back could excuse that
	default:
		w.logf("%s ends", c.name)
		c.stands = false
		c.promised = false
	}
}

// granted excuses only a shard that has yet to hear of another's loss.
func (h *historian) granted(c *claim) {
	w := h.w
	shard := c.chain[0].Shard
	flaw := h.flaw(c)
	if h.recovered && slices.ContainsFunc(w.oracle.holders, func(o *holder) bool { return o.fenced != 0 && o.number() == c.holder }) {
		w.breach("granted to the fenced: %s", c.name)
	}
	unaware := slices.Max(h.forcedAt[:]) > max(h.forcedAt[shard], h.recoveredAt)
	if unaware && (flaw != "" || slices.ContainsFunc(c.chain, func(id ids.Layer) bool { return h.shaken[id] })) {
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

func (h *historian) mustBeFree(id ids.Layer, how string) {
	for _, c := range h.claims {
		if c.promised && slices.Contains(c.chain, id) {
			h.w.breach("protected layer condemned: %s keeps %v, but %s", c.name, id, how)
		}
	}
}

func (h *historian) deleteSent(id ids.Layer) {
	h.mustBeFree(id, "a DELETE was sent for it")
	if h.unresumed[id.Shard] {
		h.w.breach("deleted before the resume: a forced shard sent a DELETE for %v", id)
	}
	for _, c := range h.claims {
		if slices.Contains(c.shielded, id) && !h.givenUp(c) {
			h.w.breach("deleted before the resume: a DELETE was sent for %v, which %s kept until a start was forced", id, c.name)
		}
	}
}

// decided requires one outcome of a token, unless its record may have been lost (P3).
func (h *historian) decided(r *request, outcome string, asked moment) {
	h.w.reachIf(r.made != nil && outcome != r.made.name && h.claimsByName[outcome] != nil, executedAgain)
	if earlier, known := h.outcomes[r]; known && earlier != outcome && asked > slices.Max(h.forcedAt[:]) {
		h.w.breach("one token, two results: %v got %s, and then %s", r, earlier, outcome)
	} else if !known && asked > slices.Max(h.forcedAt[:]) {
		h.outcomes[r] = outcome
	}
}

// garbage names an object that no claim keeps.
func (h *historian) garbage() string {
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
