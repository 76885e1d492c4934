package sim

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

type verb string

const (
	pin     verb = "Pin"
	add     verb = "AddLayers"
	publish verb = "Publish"
)

// A request is a Pin, AddLayers or Publish under one token, with all its retries and its outcome.
type request struct {
	verb        verb
	token       ids.Token
	holder      *holder
	layer       *layer // the target, the parent or the head; nil for a root
	snapshot    *ref   // set if the request names its target by a snapshot
	follows     *ref   // the snapshot that a publish must be dated after, if any
	copyOf      *ref   // the snapshot that a publish copies, if any
	beside      string // the sandbox beside which layers are added, if any
	specs       []*api.LayerSpec
	reusesToken bool // the token is that of another request, already decided
	durable     bool
	ticket      []byte

	copies   int    // how many copies have arrived
	arrived  moment // when the first copy arrived
	sealable bool   // whether its chain had all its objects at that moment
	outcome  string // the name of what it made, or the reason that it did not
	expired  moment
	made     *ref
	layers   []*layer
	marks    []*api.Mark // from the reply to a pin

	// These are for early grants.
	settlement    *api.Settlement
	settled, lost bool
	linkLost      bool     // the hold of its layers' link was lost
	again         *request // what its receipt has added in the place of its layers
}

func (r *request) String() string {
	target := "a new chain"
	if r.snapshot != nil {
		target = r.snapshot.name
	} else if r.layer != nil {
		target = r.layer.name
	}
	return fmt.Sprintf("%s %v by %s on %s", r.verb, r.token, r.holder.name, target)
}

// clientShard is the shard number in the clients' tokens. No link's token has it.
const clientShard = ids.MaxShards - 1

func (w *world) newToken() ids.Token {
	return ids.TokenAt(startTime.Add(w.now).UnixMilli(), clientShard, w.rand.Uint64()>>2)
}

func (w *world) newRequest(r request) *request {
	at := w.now
	if w.chance(w.faults.WildToken) {
		at += w.skew(w.mix.ClientsAhead)
	}
	r.token = ids.TokenAt(startTime.Add(at).UnixMilli(), clientShard, w.rand.Uint64()>>2)
	if r.mayNameShard() && r.token.Serial()%3 == 0 {
		r.token = r.token.For(ids.Shard(r.token.Serial() / 3 % uint64(w.mix.Shards)))
	}
	w.early.prepare(&r)
	w.oracle.requests = append(w.oracle.requests, &r)
	return &r
}

// mayNameShard reports whether an SDK might choose the shard for a request.
func (r *request) mayNameShard() bool {
	if r.verb == pin {
		return r.snapshot != nil
	}
	return r.verb == add && r.beside == "" && (r.layer == nil || r.layer.sealed != 0)
}

func (r *request) clientCall(w *world) clientCall {
	to := shardOf(r.holder.name)
	if r.layer != nil {
		to = r.layer.id.Shard
	}
	if r.beside != "" {
		to = shardOf(r.beside)
	}
	if shard, named := r.token.NamedShard(); named {
		w.reachIf(r.layer != nil && shard != to, childNamedShard)
		to = shard
	}
	return clientCall{to, r.String, func(n *node, asked moment) error {
		if r.arrived == 0 {
			r.arrived = asked
			r.sealable = w.oracle.uploaded(r.layer)
		}
		r.copies++
		began := w.now
		honest := w.oracle.age(r) >= 0
		w.oracle.sawFuture = w.oracle.sawFuture || !honest
		err := r.serve(n, asked)
		if reason := reasonOf(err); err != nil && !reason.Retryable() && !w.early.ignores(r) {
			w.oracle.refused(r, reason, asked)
		}
		if honest && r.copies == 1 && r.outcome != "" && !r.reusesToken {
			n.witnessed = max(n.witnessed, began)
		}
		return err
	}}
}

func reasonOf(err error) api.Reason { return api.ReasonOf(shard.Explain(err)) }

// serve makes the call on a node, and passes any grant to the oracle.
func (r *request) serve(n *node, asked moment) error {
	o := n.w.oracle
	ctx := context.Background()
	token := r.token.String()
	target := ""
	if r.layer != nil {
		target = r.layer.name
	}
	switch r.verb {
	case pin:
		req := &api.PinRequest{Token: token, Holder: r.holder.name, Target: &api.PinRequest_Layer{Layer: target}}
		if r.snapshot != nil {
			req.Target = &api.PinRequest_Snapshot{Snapshot: r.snapshot.name}
		}
		req.Durable, req.Ticket = r.durable, r.ticket
		reply, err := n.Pin(ctx, req)
		if err != nil || !n.w.early.accepts(r, reply.Hold, asked) {
			return err
		}
		consistent := o.granted(r, reply.Hold.Id, asked)
		if consistent {
			o.pinned(r, reply, asked)
			n.w.early.accepted(r, reply.Hold)
		}
		return nil
	case add:
		reply, err := n.AddLayers(ctx, r.addRequest())
		if err != nil || !n.w.early.accepts(r, reply.Hold, asked) {
			return err
		}
		consistent := o.granted(r, reply.Hold.Id, asked)
		if consistent {
			o.added(r, reply, asked)
			n.w.early.accepted(r, reply.Hold)
		}
		return nil
	}
	req := &api.PublishRequest{Token: token, Holder: r.holder.name, Head: target, Labels: r.labels()}
	if r.follows != nil {
		req.Follows = r.follows.name
	}
	if r.copyOf != nil {
		req.CopyOf = r.copyOf.name
	}
	reply, err := n.Publish(ctx, req)
	if err != nil {
		return err
	}
	consistent := o.granted(r, reply.Snapshot.Id, asked)
	if consistent {
		o.made(r, r.layer, nil, !reply.Snapshot.Deleted, asked)
		o.sealed(r.layer)
		r.made.labels = req.Labels
		if n.w.ageChecker != nil {
			n.w.ageChecker.published(r, reply.Snapshot)
		}
	}
	return nil
}

func (r *request) addRequest() *api.AddLayersRequest {
	req := &api.AddLayersRequest{Token: r.token.String(), Holder: r.holder.name, Beside: r.beside, Layers: r.specs, Durable: r.durable, Ticket: r.ticket}
	if r.layer != nil {
		req.Parent = r.layer.name
	}
	return req
}

func (r *request) labels() map[string]string {
	if r.copyOf != nil {
		return r.copyOf.labels
	}
	return map[string]string{"layers": fmt.Sprint(r.layer.depth)}
}

// decided records a token's outcome, of which there may be only one (P3). It reports whether the
// schedule is still free of violations.
func (o *oracle) decided(r *request, outcome string, asked moment) bool {
	switch {
	case r.reusesToken:
		o.w.breach("one token, two requests: %v got %s", r, outcome)
	case r.outcome != "" && outcome != r.outcome:
		o.w.breach("one token, two results: %v got %s, and then %s", r, r.outcome, outcome)
	case r.expired.before(asked):
		o.w.breach("one token, two results: %v got token_expired, and then %s", r, outcome)
	}
	r.outcome = outcome
	return o.w.violation == ""
}

// granted checks that a request could rightly be granted. It reports whether the schedule is still
// free of violations.
func (o *oracle) granted(r *request, name string, asked moment) bool {
	o.w.logf("grants %s to %v", name, r.token)
	switch {
	case r.made != nil && name != r.made.name:
		o.w.breach("executed twice: %v made %s, and then %s", r, r.made.name, name)
	case r.holder.fenced.before(r.arrived):
		o.w.breach("grant after FenceHost replied: %v", r)
	case r.layer != nil && r.layer.doomed.before(r.arrived):
		o.w.breach("condemned layer lives again: %v was granted, but earlier %s", r, r.layer.condemnedHow)
	case r.snapshot != nil && r.snapshot.ended.before(r.arrived):
		o.w.breach("ended reference lives again: %v was granted", r)
	case r.depth() > schema.MaxDepth:
		o.w.breach("chain too deep: %v was granted", r)
	}
	return o.decided(r, name, asked)
}

func (r *request) depth() int {
	if r.layer == nil {
		return len(r.specs)
	}
	return r.layer.depth + len(r.specs)
}

func (o *oracle) made(r *request, head *layer, h *holder, stands bool, asked moment) {
	if r.made == nil {
		r.made = o.newRef(r.outcome, head, h)
	} else {
		o.w.reachIf(!stands, replayedAfterEnd)
		o.w.reachIf(stands && o.age(r) > 2*o.w.mix.Window, replayedBelowHorizon)
	}
	o.stands(r.made, stands, asked)
}

func (o *oracle) pinned(r *request, reply *api.PinResponse, asked moment) {
	o.made(r, r.layer, r.holder, !reply.Hold.Released, asked)
	r.marks = reply.Marks
	o.sealed(r.layer)
	if !reply.Hold.Released {
		o.chain(r.layer, reply.Chain, asked)
	}
}

func (o *oracle) added(r *request, reply *api.AddLayersResponse, asked moment) {
	if len(reply.Layers) != len(r.specs) || reply.Hold.Layer != reply.Layers[len(r.specs)-1].Id {
		o.w.breach("wrong layer: %v got %v", r, reply)
		return
	}
	top := r.layer
	for i, told := range reply.Layers {
		if i == len(r.layers) {
			o.w.logf("adds %s", told.Id)
			r.layers = append(r.layers, o.newLayer(told.Id, r.specs[i], top))
		}
		top = r.layers[i]
		o.described(top, told, asked)
	}
	o.made(r, top, r.holder, !reply.Hold.Released, asked)
}

// refused requires each refusal to have a true cause.
func (o *oracle) refused(r *request, reason api.Reason, asked moment) {
	w := o.w
	rightly := false
	switch gone := reason == api.NotFound; {
	case reason == api.TokenExpired:
		o.tokenExpired(r)
		return
	case reason == api.TokenMismatch && r.reusesToken:
		w.reach(refusedMismatch)
		return
	case reason == api.HolderFenced:
		rightly = r.holder.fenceAsked
		w.reachIf(rightly, refusedFenced)
	case reason == api.ChainTooDeep:
		rightly = r.depth() > schema.MaxDepth
		w.reachIf(rightly, refusedTooDeep)
	case r.copyOf != nil && r.copyOf.endAsked && (gone || reason == api.SnapshotDeleted):
		o.decided(r, string(reason), asked)
		return
	case r.snapshot != nil:
		rightly = (gone || reason == api.SnapshotDeleted) && r.snapshot.endAsked
	case r.layer == nil:
	case gone || reason == api.LayerCondemned:
		rightly = r.layer.guards == 0
		w.reachIf(gone, refusedForgotten)
		w.reachIf(!gone, refusedCondemned)
	case reason == api.LayerNotSealed && r.verb == pin:
		rightly = !r.layer.sealed.before(r.arrived)
		w.reachIf(rightly, refusedUnsealed)
	case reason == api.LayerNotSealed && r.verb == publish:
		rightly = !r.sealable
	}
	consistent := o.decided(r, string(reason), asked)
	if consistent && !rightly {
		w.breach("wrongful refusal: %v got %s", r, reason)
	}
	if r.snapshot == nil && r.layer != nil && (reason == api.LayerCondemned || reason == api.NotFound) {
		o.condemned(r.layer, "a request got "+string(reason))
	}
}
