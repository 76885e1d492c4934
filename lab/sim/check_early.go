package sim

import (
	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// The earlyChecker tells the oracle which early grants and releases a shard has lost. Even a lost grant goes on protecting
// its chain, until its holder has had it made again or, if that has no ticket, until an operator gives it up.
// Only one other thing is excused, and only if the nodes never wait: a deposed history that could not reach the bucket
// gives stale reads, and its grants do not protect callers with no ticket.
type earlyChecker struct {
	w *world
	// noOperator says that no operator vouches.
	noOperator bool
	// forgotten has the tokens whose records were lost. A late copy of such a request is decided
	// anew, and its sender acts only on the first outcome.
	forgotten map[ids.Token]bool
	hasLost   [maxShards]bool
}

func newEarlyChecker(w *world) *earlyChecker {
	return &earlyChecker{w: w, forgotten: map[ids.Token]bool{}}
}

// prepare decides how early a new request may be answered.
func (e *earlyChecker) prepare(r *request) {
	r.ticket = r.holder.ticket
	r.durable = e.w.chance(0.1)
}

// deposedSource returns when the first of the histories that have answered the present call was deposed, or 0.
func (w *world) deposedSource() (first moment) {
	for _, c := range w.current.sources {
		if first == 0 || c.deposed.before(first) {
			first = c.deposed
		}
	}
	return first
}

// ignores reports whether the sender of a request takes no notice of a reply, because it has acted on another.
func (e *earlyChecker) ignores(r *request) bool {
	isOver := r.outcome != "" || r.expired != 0 || r.reusesToken
	if !isOver || !e.w.answersEarly {
		return false
	}
	if r.verb == publish {
		return false
	}
	return e.forgotten[r.token] || e.w.deposedSource() != 0
}

// accepts reports whether the sender of a request acts on a grant, and is promised its protection.
func (e *earlyChecker) accepts(r *request, hold *api.Hold, asked moment) bool {
	w := e.w
	for _, c := range w.current.sources {
		if c.deposed.before(asked) {
			w.breach("answered after its deposition: %s has helped to grant %v", c.name, r)
		}
	}
	if isOutdated := r.holder.learnGroups(hold.Settlement.GetProgress()); isOutdated {
		w.reach(oldGroupRejected)
		return false
	}
	if e.ignores(r) {
		return false
	}
	deposed := w.deposedSource()
	if deposed == 0 || !w.answersEarly {
		return true
	}
	r.arrived = min(r.arrived, deposed)
	if !e.mayBeEarly(r) {
		return true
	}
	e.forgotten[r.token] = true
	return r.ticket != nil
}

// accepted follows the oracle's note of a grant, which may have been lost before its reply was sent.
func (e *earlyChecker) accepted(r *request, hold *api.Hold) {
	w := e.w
	w.noteSettlement(r, hold.Settlement)
	if r.made != nil && w.deposedSource() != 0 {
		e.checkGrant(r, w.ownershipChecker.owners[shardOf(hold.Id)])
		w.reachIf(r.lost, grantedByDeposed)
	}
}

// mayOutlive reports whether a child may be deleted after its parent, because the hold of its tentative link was lost.
func (e *earlyChecker) mayOutlive(child *layer) bool {
	if child.sealed != 0 {
		return false
	}
	return child.id.Shard != child.parent.id.Shard && e.hasLost[child.parent.id.Shard]
}

// commitsLost is told that one history has written the head after another. All that only the old one has is lost from then on.
func (e *earlyChecker) commitsLost(old, next *shardHistory) {
	w := e.w
	e.hasLost[old.id] = w.answersEarly
	lost := lostTokens(old.ledger.commit, next.ledger.commit)
	for _, r := range w.oracle.requests {
		if lost[r.token] && !e.forgotten[r.token] {
			e.tokenLost(r)
		}
		switch {
		case r.made == nil, r.verb == publish:
		case shardOf(r.made.name) == next.id:
			e.checkGrant(r, next)
		case r.layer != nil && r.layer.id.Shard == next.id:
			r.linkLost = r.linkLost || !w.ownershipChecker.hasLinkHold(next, shardOf(r.made.name), r.layer.id)
		}
	}
	for _, r := range w.oracle.refs {
		if r.holder != nil && shardOf(r.name) == next.id {
			e.checkRelease(r, next)
		}
	}
}

// lostTokens returns the tokens that one line of commits has recorded since it parted from another.
func lostTokens(last, kept *commit) map[ids.Token]bool {
	lost := map[ids.Token]bool{}
	for c := last; c != nil && c.parent != nil && !kept.contains(c); c = c.parent {
		for _, key := range c.keys {
			_, had := c.parent.rows.Get(key)
			if _, has := c.rows.Get(key); key[0] == schema.TableToken && has && !had {
				lost[schema.Key(key).TokenAt(1)] = true
			}
		}
	}
	return lost
}

// mayBeEarly reports whether a request's success may leave before it is shipped.
func (e *earlyChecker) mayBeEarly(r *request) bool {
	if r.ticket == nil {
		return false
	}
	return e.w.answersEarly && r.verb != publish && !r.durable
}

func (e *earlyChecker) tokenLost(r *request) {
	wasEarly := r.made != nil && e.mayBeEarly(r)
	if r.outcome != "" && !wasEarly {
		e.w.breach("acknowledged decision lost: %v got %s", r, r.outcome)
	}
	e.forget(r.token)
}

func (e *earlyChecker) forget(token ids.Token) { e.forgotten[token] = e.w.answersEarly }

// checkRelease notes that an early release has been lost, if so.
func (e *earlyChecker) checkRelease(r *ref, owner *shardHistory) {
	id, _ := ids.ParseHold(r.name)
	_, live := owner.ledger.view(owner.id).LiveHold(id)
	wasEarly := e.w.answersEarly && !r.endShipped
	switch {
	case r.ended == 0:
	case live && !wasEarly:
		e.w.breach("acknowledged decision lost: %s was released", r.name)
	case live, wasEarly && !e.w.ownershipChecker.hasGranted(owner, id):
		r.ended = 0
	}
}

// checkGrant notes that a request's hold has been lost, if so.
func (e *earlyChecker) checkGrant(r *request, owner *shardHistory) {
	w := e.w
	id, _ := ids.ParseHold(r.made.name)
	if r.again != nil || w.ownershipChecker.hasGranted(owner, id) {
		return
	}
	if r.settled || !e.mayBeEarly(r) {
		w.breach("acknowledged decision lost: %s was settled", r.made.name)
	}
	if l := r.layer; l != nil && l.id.Shard == owner.id && !r.made.endAsked {
		if stateIn(owner.ledger.view(owner.id), l.id) != schema.Sealed {
			w.breach("lost grant cannot be made again: %s needs %s, which is not sealed", r.made.name, l.name)
		}
	}
	if r.lost {
		return
	}
	w.logf("%s is lost", r.made.name)
	r.lost = true
	w.reachIf(r.verb == pin, pinLost)
	if r.verb == add {
		e.layersLost(r)
	}
}

func (e *earlyChecker) layersLost(r *request) {
	e.w.reach(addLost)
	for _, l := range r.layers {
		if l.sealed != 0 {
			e.w.breach("seal lost: %s is gone", l.name)
		}
		l.guards = 0
		l.deleteConfirmed = true // It has no row, so only its object is left to delete.
	}
	// The hold now protects only the parent.
	r.made.layer = &layer{id: r.made.layer.id, name: r.made.layer.name, parent: r.layer}
}

// lostByOthersOn returns the holds of callers with no ticket that a shard has lost, or whose links' holds it has lost.
func (e *earlyChecker) lostByOthersOn(shard ids.Shard) (refs []*ref) {
	for _, r := range e.w.oracle.requests {
		if r.made == nil || r.made.endAsked {
			continue
		}
		if r.ticket != nil || !e.mayBeEarly(r) {
			continue
		}
		lostHold := r.lost && shardOf(r.made.name) == shard
		lostLink := r.linkLost && r.layer.id.Shard == shard
		if lostHold || lostLink {
			refs = append(refs, r.made)
		}
	}
	return refs
}

// checkHoldsExist requires that every hold in force has its row, once all shards have recovered.
func (e *earlyChecker) checkHoldsExist() {
	for _, r := range e.w.oracle.refs {
		id, err := ids.ParseHold(r.name)
		if err != nil || r.endAsked {
			continue
		}
		if _, live := e.w.shards[id.Shard].ledger.view(id.Shard).LiveHold(id); !live {
			e.w.breach("reference lost: %s has not been restored", r.name)
		}
	}
}
