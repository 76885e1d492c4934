package sim

import (
	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// A sandboxChecker checks that each sandbox has one writer and never goes back in time. Like the oracle, it knows only
// what clients asked and were told. It makes the oracle guard the layers of each checkpoint, base and open.
type sandboxChecker struct {
	w          *world
	anchors    uint32
	names      []ids.SandboxName
	calls      []*tokenCall
	boxes      []*boxHistory
	tenures    []*tenure
	earlyOpens []*earlyOpen
	// snapshots has the checkpoints whose snapshots are known, by their IDs.
	snapshots map[string]*boxCheckpoint
}

// A boxHistory is what clients know about one sandbox.
type boxHistory struct {
	id, name    string
	shownLive   moment
	base        *ref // nil if it is unknown
	checkpoints map[uint64]*boxCheckpoint
	openings    []*opening // those that have succeeded

	// These count each request from when it is made, whether or not it arrives.
	mayEnd       map[uint64]bool // the generations that somebody has asked to close or to depose
	highestAsked uint64          // of the sequences
	mayBeDeleted bool
}

// An opening is one open of a sandbox. That of a push has no generation.
type opening struct {
	box                  *boxHistory
	holder               *holder
	takeOver             uint64
	generation, sequence uint64
	hold                 *ref
	done, ended          moment
}

type boxCheckpoint struct {
	token                string
	generation, sequence uint64 // The generation is 0 for a push or a rollback.
	layer                *layer // nil if it is unknown
	ref                  *ref   // nil for a rollback
	done                 moment
}

func newSandboxChecker(w *world) *sandboxChecker {
	return &sandboxChecker{w: w, snapshots: map[string]*boxCheckpoint{}}
}

func (c *sandboxChecker) box(id string) *boxHistory {
	for _, box := range c.boxes {
		if box.id == id {
			return box
		}
	}
	c.boxes = append(c.boxes, &boxHistory{id: id, checkpoints: map[uint64]*boxCheckpoint{}, mayEnd: map[uint64]bool{}})
	return c.boxes[len(c.boxes)-1]
}

func (b *boxHistory) layerAt(sequence uint64) *layer {
	if sequence == 0 && b.base != nil {
		return b.base.layer
	}
	if saved := b.checkpoints[sequence]; saved != nil {
		return saved.layer
	}
	return nil
}

// acknowledged returns the last sequence that was confirmed before a moment.
func (b *boxHistory) acknowledged(before moment) (sequence uint64) {
	for _, saved := range b.checkpoints {
		if saved.done.before(before) {
			sequence = max(sequence, saved.sequence)
		}
	}
	return sequence
}

// mustHavePlace reports whether nobody has asked for anything that would end an opening.
func (o *opening) mustHavePlace() bool {
	return o.generation != 0 && !o.box.mayEnd[o.generation] && !o.holder.fenceAsked
}

// guard has the oracle protect a chain, unless its end was asked for. The ordinary clients do not learn of the reference.
func (c *sandboxChecker) guard(name string, head *layer, endAsked bool) *ref {
	if endAsked {
		return &ref{name: name, layer: head, endAsked: true}
	}
	o := c.w.oracle
	r := o.newRef(name, head, nil)
	o.refs = o.refs[:len(o.refs)-1]
	return r
}

func (c *sandboxChecker) advanceAsked(box *boxHistory, after uint64) {
	box.highestAsked = max(box.highestAsked, after+1)
	if box.base != nil {
		c.w.oracle.endAsked(box.base)
	}
}

func (c *sandboxChecker) deletionAsked(box *boxHistory) {
	box.mayBeDeleted = true
	if box.base != nil {
		c.w.oracle.endAsked(box.base)
	}
	for _, saved := range box.checkpoints {
		if saved.ref != nil {
			c.w.oracle.endAsked(saved.ref)
		}
	}
}

func (c *sandboxChecker) notBehind(box *boxHistory, sequence uint64, asked moment) {
	if confirmed := box.acknowledged(asked); sequence < confirmed {
		c.w.breach("back in time: %s was taken to be at sequence %d, after %d had been confirmed", box.id, sequence, confirmed)
	}
}

// resolved checks that a name leads to the sandbox with an ID, or to none if that is "".
func (c *sandboxChecker) resolved(name, id string, asked moment) {
	for _, other := range c.boxes {
		if other.name == name && other.id != id && other.shownLive.before(asked) && !other.mayBeDeleted {
			c.w.breach("name lost: %s leads to %q, and nobody has deleted %s", name, id, other.id)
		}
	}
}

// shown checks how a reply describes a sandbox.
func (c *sandboxChecker) shown(told *api.Sandbox, asked moment) {
	box := c.box(told.Id)
	if told.ExpiresUnixMs != 0 {
		c.deletionAsked(box)
	}
	if told.Deleted {
		return
	}
	c.resolved(told.Name, told.Id, asked)
	c.notBehind(box, told.Sequence, asked)
	box.name = told.Name
	c.w.note(&box.shownLive)
	for _, o := range box.openings {
		if o.done.before(asked) && o.mustHavePlace() && told.Writer != o.holder.name {
			c.w.breach("writer deposed: %s has the writer %q, and nobody has ended generation %d", box.id, told.Writer, o.generation)
		}
	}
}

func (c *sandboxChecker) created(source string, told *api.Sandbox, asked moment) {
	c.shown(told, asked)
	if !told.Deleted && told.Sequence == 0 {
		c.startedFrom(c.box(told.Id), source, told.Head, asked)
	}
}

// startedFrom notes the head that a sandbox had before its first checkpoint.
func (c *sandboxChecker) startedFrom(box *boxHistory, source, head string, asked moment) {
	if box.base != nil {
		return
	}
	var base *layer
	if template := c.w.oracle.refNames[head]; template != nil {
		base = template.layer
	}
	if forked := c.snapshots[head]; forked != nil {
		base = forked.layer
		c.forkedFrom(c.box(source), forked, asked)
	}
	if base != nil {
		box.base = c.guard(box.id, base, box.mayBeDeleted || box.highestAsked > 0)
	}
}

// forkedFrom checks that a fork is no older than its original was. An
// older checkpoint will do if a rollback may have made its layers the head again.
func (c *sandboxChecker) forkedFrom(original *boxHistory, forked *boxCheckpoint, asked moment) {
	confirmed := original.acknowledged(asked)
	for sequence := confirmed; sequence <= original.highestAsked; sequence++ {
		if head := original.layerAt(sequence); head == nil || head == forked.layer {
			return
		}
	}
	c.w.breach("back in time: a fork of %s starts from %s, after sequence %d had been confirmed", original.id, forked.layer.name, confirmed)
}

// opened checks the reply to an open. Its first copy arrived at one moment, and this copy at the other.
func (c *sandboxChecker) opened(o *opening, reply *api.PinResponse, arrived, asked moment) {
	oracle := c.w.oracle
	id, _ := ids.ParseLayer(reply.Hold.Layer)
	head := oracle.byID[id]
	if o.hold == nil {
		o.generation, o.sequence = reply.Opened.Generation, reply.Opened.Sequence
		o.hold = oracle.newRef(reply.Hold.Id, head, o.holder)
		o.box.openings = append(o.box.openings, o)
		c.w.note(&o.done)
	}
	oracle.stands(o.hold, !reply.Hold.Released, asked)
	if !reply.Hold.Released {
		oracle.chain(head, reply.Chain, asked)
	}
	c.notBehind(o.box, o.sequence, arrived)
	for _, other := range o.box.openings {
		if other.done.before(arrived) && other.generation >= o.generation {
			c.w.breach("generation repeated: %s got %d after %d", o.box.id, o.generation, other.generation)
		}
	}
	c.checkHistory(o.box)
}

// checkHistory compares all that is known of a sandbox's opens and checkpoints, in whatever order it was learnt.
func (c *sandboxChecker) checkHistory(box *boxHistory) {
	for _, o := range box.openings {
		if want := box.layerAt(o.sequence); want != nil && want != o.hold.layer {
			c.w.breach("wrong head: %s was opened at %s, and its sequence %d is %s", box.id, o.hold.layer.name, o.sequence, want.name)
		}
		for _, earlier := range box.openings {
			if earlier.generation < o.generation && earlier.mustHavePlace() {
				c.w.breach("writer deposed: %s was opened as %d, and nobody has ended generation %d", box.id, o.generation, earlier.generation)
			}
		}
		for sequence := o.sequence + 1; sequence <= box.highestAsked; sequence++ {
			if saved := box.checkpoints[sequence]; saved != nil && saved.generation != 0 && saved.generation < o.generation {
				c.w.breach("stale writer accepted: generation %d saved %d of %s, after %d had opened it", saved.generation, sequence, box.id, o.generation)
			}
		}
	}
}

// advanced records a checkpoint, and reports whether it is new.
func (c *sandboxChecker) advanced(box *boxHistory, saved *boxCheckpoint) bool {
	if known := box.checkpoints[saved.sequence]; known != nil {
		if known.token != saved.token {
			c.w.breach("lost write: both %s and %s have replaced sequence %d of %s", known.token, saved.token, saved.sequence-1, box.id)
		}
		return false
	}
	box.checkpoints[saved.sequence] = saved
	c.w.note(&saved.done)
	c.checkHistory(box)
	return true
}

func (c *sandboxChecker) checkpointed(o *opening, saved *boxCheckpoint, told *api.Snapshot, arrived moment) {
	if o.ended.before(arrived) {
		c.w.breach("stale writer accepted: generation %d saved %s after it had ended", o.generation, told.Id)
	}
	if !told.Deleted && (told.Sandbox != o.box.id || told.Sequence != saved.sequence) {
		c.w.breach("lost write: %s was to be checkpoint %d of %s, and is %d of %s", told.Id, saved.sequence, o.box.id, told.Sequence, told.Sandbox)
	}
	for _, writer := range o.box.openings {
		if o.generation == 0 && writer.done.before(arrived) && writer.mustHavePlace() {
			c.w.breach("writer deposed: %s was pushed, and nobody has ended generation %d", told.Id, writer.generation)
		}
	}
	saved.generation = o.generation
	if isNew := c.advanced(o.box, saved); isNew {
		saved.ref = c.guard(told.Id, saved.layer, o.box.mayBeDeleted)
		c.snapshots[told.Id] = saved
	}
}

func (c *sandboxChecker) checkpointRefused(o *opening, err error) {
	lostPlace := reasonOf(err) == api.SandboxTaken || api.UnknownSandbox.In(shard.Explain(err))
	if lostPlace && o.mustHavePlace() {
		c.w.breach("writer deposed: nobody has ended generation %d of %s, and its checkpoint got %v", o.generation, o.box.id, err)
	}
}

// changed checks a rollback or a deletion that has succeeded. It must not have overridden anything that its sender had not seen.
func (c *sandboxChecker) changed(seen *api.Sandbox, arrived moment) {
	box := c.box(seen.Id)
	c.notBehind(box, seen.Sequence, arrived)
	for _, o := range box.openings {
		if o.generation <= seen.Generation {
			c.w.note(&o.ended)
		} else if o.done.before(arrived) {
			c.w.breach("writer deposed: a change of %s that expected generation %d came after %d", box.id, seen.Generation, o.generation)
		}
	}
}
