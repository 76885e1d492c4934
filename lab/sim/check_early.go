package sim

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// The earlyChecker keeps the oracle on while shards lose what they have not shipped. It tells the oracle which
// early grants and releases are gone, and excuses nothing else. Even a lost grant goes on protecting its chain,
// until its holder has had it made again or, if that has no ticket, until an operator gives it up.
type earlyChecker struct {
	w *world
	// noOperator says that every caller has a ticket or sets durable, and that no operator helps.
	noOperator bool
	// forgotten has the tokens whose records were lost. A late copy of such a request is decided
	// anew, and its sender takes no notice of the reply.
	forgotten map[ids.Token]bool
	hasLost   [maxShards]bool
}

func newEarlyChecker(w *world) *earlyChecker {
	return &earlyChecker{w: w, forgotten: map[ids.Token]bool{}}
}

// prepare decides how early a new request may be answered.
func (e *earlyChecker) prepare(r *request) {
	if e == nil {
		return
	}
	r.ticket = r.holder.ticket
	r.durable = e.w.chance(0.1) || e.noOperator && r.ticket == nil
}

// ignores reports whether the sender of a request takes no notice of a node's reply. One from
// a group that has been replaced counts as none (B10).
func (e *earlyChecker) ignores(r *request, n *node) bool {
	if e == nil || r.verb == publish {
		return false
	}
	if n.shardHistory.off && r.outcome == "" {
		e.forgotten[r.token] = true
	}
	return e.forgotten[r.token]
}

func (e *earlyChecker) hasForgotten(token ids.Token) bool { return e != nil && e.forgotten[token] }

// mayOutlive reports whether a child may be deleted after its parent, because the hold of its tentative link was lost.
func (e *earlyChecker) mayOutlive(child *layer) bool {
	if e == nil || child.sealed != 0 {
		return false
	}
	return child.id.Shard != child.parent.id.Shard && e.hasLost[child.parent.id.Shard]
}

// commitsLost is told that a history has been replaced by another, which has its commits only up to kept.
func (e *earlyChecker) commitsLost(old *shardHistory, kept version, next *shardHistory) {
	w := e.w
	e.hasLost[old.id] = true
	lost := map[ids.Token]bool{}
	for c := old.ledger.commit; c != kept.commit; c = c.parent {
		for _, key := range c.keys {
			_, had := kept.rows.Get(key)
			if _, has := c.rows.Get(key); key[0] == schema.TableToken && has && !had {
				lost[schema.Key(key).TokenAt(1)] = true
			}
		}
	}
	firstLost := kept.view(old.id).State().Serials.Next
	for _, r := range w.oracle.requests {
		if lost[r.token] && !e.forgotten[r.token] {
			e.tokenLost(r)
		}
		if r.made == nil || r.verb == publish {
			continue
		}
		if hold, _ := ids.ParseHold(r.made.name); hold.Shard == old.id && hold.Serial >= firstLost && !r.lost {
			e.grantLost(r, next)
		}
	}
	for _, r := range w.oracle.refs {
		if r.holder != nil && shardOf(r.name) == old.id && !r.endShipped {
			r.ended = 0 // A release is early too.
		}
	}
}

func (e *earlyChecker) tokenLost(r *request) {
	wasEarly := r.made != nil && r.verb != publish && !r.durable
	if r.outcome != "" && !wasEarly {
		e.w.breach("acknowledged decision lost: %v got %s", r, r.outcome)
	}
	e.forgotten[r.token] = true
}

func (e *earlyChecker) grantLost(r *request, next *shardHistory) {
	w := e.w
	w.logf("%s is lost", r.made.name)
	r.lost = true
	if r.durable || r.settled {
		w.breach("acknowledged decision lost: %s was settled", r.made.name)
	}
	if l := r.layer; l != nil && l.id.Shard == next.id && !r.made.endAsked {
		if stateIn(next.ledger.view(next.id), l.id) != schema.Sealed {
			w.breach("lost grant cannot be made again: %s needs %s, which is not sealed", r.made.name, l.name)
		}
	}
	w.reachIf(r.verb == pin, pinLost)
	if r.verb != add {
		return
	}
	w.reach(addLost)
	for _, l := range r.layers {
		if l.sealed != 0 {
			w.breach("seal lost: %s is gone", l.name)
		}
		l.guards = 0
		l.deleteConfirmed = true // It has no row, so only its object is left to delete.
	}
	// The hold now protects only the parent.
	r.made.layer = &layer{id: r.made.layer.id, name: r.made.layer.name, parent: r.layer}
}

// atRiskOn returns the references of callers with no ticket that a shard may have lost, or whose links' holds it may have lost.
func (e *earlyChecker) atRiskOn(shard ids.Shard) (refs []*ref) {
	for _, r := range e.w.oracle.requests {
		if r.made == nil || r.made.endAsked || r.verb == publish {
			continue
		}
		if r.durable || r.ticket != nil {
			continue
		}
		linked := r.layer != nil && r.layer.id.Shard == shard && shardOf(r.made.name) != shard
		if r.lost || linked && e.w.doubting {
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
