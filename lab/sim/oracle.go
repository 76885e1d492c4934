package sim

import (
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// The oracle checks the promises from the clients' point of view. It knows only what clients asked,
// what they were told, and what the store saw. It learns each reply at the moment that the shard
// sends it, even if the network then loses it, because the reply could equally have arrived at
// once.
type oracle struct {
	w        *world
	holders  []*holder
	layers   []*layer
	byID     map[ids.Layer]*layer
	unnamed  map[ids.Layer]bool // layers that were deleted before any reply named them
	refs     []*ref
	refNames map[string]*ref
	requests []*request
	pauses   [maxShards]pauseState
	removed  *layer // the layer whose object an intruder has removed, if any
	alarmed  bool

	namings   []*naming
	lastNamed map[string]*ref // what each name was last asked to point to

	sawFuture bool // a token has arrived whose time was in the future
	misled    bool // young tokens may now expire; see deciding
}

// A moment is a step of the schedule, or 0 for never.
type moment int64

// before reports whether m has happened, and was earlier than another moment.
func (m moment) before(other moment) bool { return m != 0 && m < other }

// note sets a moment to the present step, unless it is set already.
func (w *world) note(m *moment) {
	if *m == 0 {
		*m = moment(w.step)
	}
}

type holder struct {
	name, host string
	fenceAsked bool
	retired    bool   // a salvage has voided its ID
	fenced     moment // when FenceHost replied
	born       moment
	ticket     []byte
	groups     [maxShards]uint64 // the latest of each shard that it has heard of
}

// A pauseState is what an operator can know about whether a shard's collector is paused.
type pauseState struct {
	resuming int    // calls to resume that may yet take effect
	resumed  moment // when the last finished call to resume was answered
	since    moment // from when it has certainly been paused
}

// A layer is what clients know about one layer.
type layer struct {
	id       ids.Layer
	name     string
	spec     *api.LayerSpec
	parent   *layer
	children []*layer
	depth    int
	born     moment

	guards          int    // references in force on it or on its descendants
	dropped         moment // when it last lost one of those references
	condemnedHow    string // how it is known to be condemned
	doomed, sealed  moment
	deletedBy       []*shardHistory // the histories that have sent a DELETE for it
	deleteConfirmed bool
}

// A ref is a hold or a snapshot. It is in force from its grant until somebody asks for its end,
// whether or not that request arrives.
type ref struct {
	name        string
	layer       *layer
	holder      *holder // nil for a snapshot
	labels      map[string]string
	nameAsked   bool
	endAsked    bool
	born, ended moment
	endShipped  bool // a durable release has been answered
	receipt     []byte
}

func newOracle(w *world) *oracle {
	return &oracle{w: w, byID: map[ids.Layer]*layer{}, unnamed: map[ids.Layer]bool{}, refNames: map[string]*ref{}, lastNamed: map[string]*ref{}}
}

func (o *oracle) newLayer(name string, spec *api.LayerSpec, parent *layer) *layer {
	id, err := ids.ParseLayer(name)
	if err != nil || o.byID[id] != nil {
		o.w.breach("reused ID: %q is not a new layer", name)
	}
	l := &layer{id: id, name: name, spec: spec, parent: parent, depth: 1, born: moment(o.w.step), deleteConfirmed: o.unnamed[id]}
	if parent != nil {
		l.depth = parent.depth + 1
		parent.children = append(parent.children, l)
	}
	o.layers = append(o.layers, l)
	o.byID[id] = l
	return l
}

func (o *oracle) newRef(name string, head *layer, h *holder) *ref {
	if o.refNames[name] != nil {
		o.w.breach("reused ID: %s was granted to two tokens", name)
	}
	r := &ref{name: name, layer: head, holder: h, born: moment(o.w.step), endAsked: h != nil && h.fenceAsked}
	o.refs = append(o.refs, r)
	o.refNames[name] = r
	for l := head; l != nil && !r.endAsked; l = l.parent {
		l.guards++
		if l.doomed != 0 {
			o.w.breach("protected layer condemned: %s keeps %s, but %s", name, l.name, l.condemnedHow)
		}
	}
	return r
}

func (o *oracle) endAsked(r *ref) {
	for l := r.layer; l != nil && !r.endAsked; l = l.parent {
		l.guards--
		l.dropped = moment(o.w.step)
	}
	r.endAsked = true
}

func (o *oracle) fenceAsked(h *holder) {
	h.fenceAsked = true
	for _, r := range o.refs {
		if r.holder == h {
			o.endAsked(r)
		}
	}
}

// condemned records any evidence that a layer is condemned. Condemnation is final, so no reference
// to the layer may be in force, now or later (P1, P2, P3).
func (o *oracle) condemned(l *layer, how string) {
	if l.guards > 0 {
		o.w.breach("protected layer condemned: %s is held or published, but %s", l.name, how)
	}
	if o.pauses[l.id.Shard].since.before(l.dropped) {
		o.w.breach("collected while paused: %s was protected after the pause began, but %s", l.name, how)
	}
	if l.doomed == 0 {
		l.condemnedHow = how
		o.w.note(&l.doomed)
	}
}

// sealed records any evidence that a chain is sealed. Its objects must then be in the bucket,
// unless their layers have been condemned.
func (o *oracle) sealed(head *layer) {
	for l := head; l != nil && l.sealed == 0; l = l.parent {
		o.w.note(&l.sealed)
		if l.doomed == 0 && !o.w.bucket.intact(l.id) {
			o.w.breach("protected bytes missing: %s is sealed, and its object is missing or wrong", l.name)
		}
	}
}

// uploaded reports whether every layer of a chain has its object, so that the chain can be sealed.
func (o *oracle) uploaded(head *layer) bool {
	for l := head; l != nil; l = l.parent {
		if !o.w.bucket.intact(l.id) {
			return false
		}
	}
	return true
}

// deleteSent checks a DELETE at the moment that it is sent, because it may take effect at any time
// after that.
func (o *oracle) deleteSent(from *shardHistory, id ids.Layer) {
	l := o.byID[id]
	if l == nil {
		return // no reply ever named it
	}
	l.deletedBy = append(l.deletedBy, from)
	o.condemned(l, "a DELETE was sent for it")
	for _, child := range l.children {
		if !child.deleteConfirmed && !o.w.early.mayOutlive(child) {
			o.w.breach("not leaves first: a DELETE was sent for %s before the store confirmed that of its child %s", l.name, child.name)
		}
	}
}

func (o *oracle) deleteConfirmed(id ids.Layer) {
	if l := o.byID[id]; l != nil {
		l.deleteConfirmed = true
	} else {
		o.unnamed[id] = true
	}
}

// alarm checks a shard's alarm. The only valid causes are an object that an intruder has removed,
// and a false answer from the store.
func (o *oracle) alarm(shard ids.Shard, why string) {
	if o.w.bucket.lied {
		return // the alarm must end by itself once the store answers truthfully again
	}
	if l := o.removed; l == nil || l.id.Shard != shard || !strings.Contains(why, l.name) {
		o.w.breach("alarm raised: shard %d is paused with %q", shard, why)
	}
	o.alarmed = true
	o.w.reach(lossNoticed)
}

// described checks how a reply describes a layer. The call arrived at the moment asked.
func (o *oracle) described(l *layer, told *api.Layer, asked moment) {
	parent := ""
	if l.parent != nil {
		parent = l.parent.name
	}
	if s := told.Spec; told.Id != l.name || told.Parent != parent || s.Kind != l.spec.Kind || s.Size != l.spec.Size || s.Sha256 != l.spec.Sha256 {
		o.w.breach("wrong layer: %s, child of %q, was described as %v", l.name, parent, told)
	}
	o.inState(l, told.State, asked)
}

func (o *oracle) inState(l *layer, state api.LayerState, asked moment) {
	switch {
	case state >= api.LayerState_LAYER_STATE_CONDEMNED:
		o.condemned(l, "a reply called it condemned or deleted")
	case l.doomed.before(asked):
		o.w.breach("condemned layer lives again: %s is %v, but earlier %s", l.name, state, l.condemnedHow)
	case state == api.LayerState_LAYER_STATE_SEALED:
		o.sealed(l)
	case l.sealed.before(asked):
		o.w.breach("seal lost: %s is open again", l.name)
	}
}

func (o *oracle) chain(head *layer, told []*api.Layer, asked moment) {
	if len(told) != head.depth {
		o.w.breach("wrong chain: %s has %d layers, and the reply has %d", head.name, head.depth, len(told))
		return
	}
	for l := head; l != nil; l = l.parent {
		o.described(l, told[l.depth-1], asked)
		o.w.reachIf(l.id.Shard != head.id.Shard, pinnedUnderLink)
	}
}

// stands checks what a reply says about whether a hold or a snapshot still exists.
func (o *oracle) stands(r *ref, stands bool, asked moment) {
	switch {
	case stands && r.ended.before(asked):
		o.w.breach("ended reference lives again: %s", r.name)
	case !stands && !r.endAsked:
		o.w.breach("reference lost: %s is gone, and nobody asked for that", r.name)
	case !stands:
		o.w.note(&r.ended)
	}
}
