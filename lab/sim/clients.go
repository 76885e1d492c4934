package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// An action is one thing that a client, an operator or a fault does. The clients are careless on
// purpose: they use layers that they do not hold, and they carry on after they are fenced.
type action struct {
	name   string
	weight int
	run    func(*world)
}

var actions = []action{
	{"checkpoint", 6, (*world).checkpoint},
	{"add", 4, func(w *world) { w.addTo(pickRecent(w, w.oracle.layers)) }},
	{"fork", 6, (*world).fork},
	{"upload", 3, onLayer(func(w *world, l *layer) { w.upload(l) })},
	{"seal", 2, onLayer(func(w *world, l *layer) { w.try(w.seal(l)) })},
	{"pin", 4, onLayer(func(w *world, l *layer) { w.grant(request{verb: pin, layer: l}) })},
	{"publish", 3, onLayer(func(w *world, l *layer) { w.grant(request{verb: publish, layer: l}) })},
	{"look", 1, onLayer(func(w *world, l *layer) { w.try(w.getLayer(l)) })},
	{"restore", 2, (*world).restore},
	{"end", 8, (*world).endOne},
	{"rename", 3, (*world).rename},
	{"purge", 2, (*world).purge},
	{"retry", 6, (*world).retry},
	{"impostor", 1, (*world).reuseToken},
	{"forge", 1, (*world).releaseLinkHold},
	{"register", 1, (*world).registerNew},
	{"restart", 1, func(w *world) { w.try(w.register(w.anyHolder())) }},
	{"fence", 1, (*world).fenceOne},
	{"pause", 1, func(w *world) { w.try(oneOf(w, w.pauseCollector, w.resumeCollector)(w.anyShard().id)) }},
	{"check", 1, func(w *world) { w.once(w.check(w.anyShard().id)) }},
	{"failover", 2, (*world).failover},
	{"clock", 2, func(w *world) { w.anyShard().skew = oneOf(w, 0, w.skew(w.mix.NodesAhead)) }},
	{"stick", 1, onLayer(func(w *world, l *layer) { w.bucket.stuck = append(w.bucket.stuck, l.id) })},
}

func onLayer(f func(*world, *layer)) func(*world) {
	return func(w *world) {
		if l := pickRecent(w, w.oracle.layers); l != nil {
			f(w, l)
		}
	}
}

// bootstrap starts the shards and registers the first hosts. There are no faults yet.
func (w *world) bootstrap() {
	w.begin()
	for _, c := range w.shards {
		for !c.leader().serving || !c.grants() {
			w.sleep(maxHop)
			if w.now > time.Hour {
				w.breach("needs an operator: shard %d has not been founded", c.id)
			}
		}
	}
	for len(w.oracle.holders) < w.mix.Hosts {
		w.registerNew()
	}
	if w.mix.Template {
		w.makeTemplate()
	}
}

func (w *world) begin() {
	w.logf("%+v", w.mix)
	w.pace = w.mix.Pace
	for range w.mix.Shards {
		w.addShard()
	}
}

func (c *shardHistory) grants() bool {
	state := c.state()
	return !c.gated && state.Serving() == nil
}

// makeTemplate makes a popular parent: a layer with so many children that its shard forwards the
// next ones.
func (w *world) makeTemplate() {
	root := w.grant(request{verb: add, specs: w.specs(1 + w.rand.IntN(2))})
	if root == nil {
		return
	}
	for _, l := range root.layers {
		w.bucket.put(l, true)
	}
	w.template = root.made.layer
	w.try(w.seal(w.template))
	w.addManyChildren()
	for w.busy > 0 {
		w.sleep(maxHop)
	}
}

func (w *world) addManyChildren() {
	const popular = 8
	for range popular {
		w.client(0, func() { w.grant(request{verb: add, layer: w.template, specs: w.specs(1)}) })
	}
}

// work turns the faults on, and runs the clients' actions at random times within the span.
func (w *world) work() {
	w.logf("the faults begin")
	w.faults = w.mix.Faults
	var weighted []action
	for _, a := range actions {
		weighted = append(weighted, slices.Repeat([]action{a}, w.mix.Weights[a.name])...)
	}
	for range w.mix.Actions {
		a := oneOf(w, weighted...)
		w.client(w.upTo(w.mix.Span), func() { a.run(w) })
	}
	if w.mix.Joins {
		w.client(w.upTo(w.mix.Span/2), w.join)
	}
	w.sleep(w.mix.Span)
}

// client starts a client's coroutine. If another client starts it, it uses the same site. Otherwise
// it uses a random one.
func (w *world) client(after time.Duration, run func()) {
	var at *site
	if w.current != nil {
		at = w.current.site
	}
	w.busy++
	w.spawn("client", after, func() {
		if at == nil && len(w.sites) > 0 && w.chance(0.5) {
			at = oneOf(w, w.sites...)
		}
		w.current.site = at
		run()
		w.busy--
	})
}

// join adds a shard, often in a race with a fence.
func (w *world) join() {
	w.addShard()
	if w.trap.left == 0 && w.chance(0.4) {
		w.trap = trap{bait{call: "JoinShard", answer: 0.8}, 1, func(_, _ *shardHistory) {
			w.client(0, w.fenceOne)
			w.sleep(maxSlow / 2)
		}}
	} else if w.chance(0.7) {
		// The shard joins once it has written its ownership record.
		newest := w.shards[len(w.shards)-1].id
		for end := w.now + maxSlow; w.bucket.records[newest][0].Data == nil && w.now < end; {
			w.sleep(maxHop)
		}
		w.sleep(w.upTo(6 * maxHop))
		w.fenceOne()
	}
}

func (w *world) anyShard() *shardHistory { return oneOf(w, w.shards...) }

// anyHolder picks a holder, and prefers those that have not been fenced.
func (w *world) anyHolder() *holder {
	h := oneOf(w, w.oracle.holders...)
	if h.fenceAsked {
		return pickRecent(w, w.oracle.holders)
	}
	return h
}

// grant makes a request under a new token, and returns it if it was granted.
func (w *world) grant(r request) *request {
	if r.holder == nil {
		r.holder = w.anyHolder()
	}
	sent := w.newRequest(r)
	granted := w.try(sent.clientCall(w))
	if granted && sent.made != nil && !sent.lost {
		return sent
	}
	return nil
}

func (w *world) specs(n int) []*api.LayerSpec {
	specs := make([]*api.LayerSpec, n)
	for i := range specs {
		specs[i] = &api.LayerSpec{Kind: "disk", Size: w.rand.Int64N(1000), Sha256: fmt.Sprintf("%064x", w.rand.Uint64())}
	}
	return specs
}

func (w *world) addTo(parent *layer) *request {
	if w.chance(0.004) {
		if deep := w.grant(request{verb: add, layer: parent, specs: w.specs(schema.MaxDepth - w.rand.IntN(2))}); deep != nil {
			parent = deep.layers[len(deep.layers)-1]
			w.upload(deep.layers...)
			w.endLater(deep.made)
		}
	}
	return w.grant(request{verb: add, layer: parent, specs: w.specs(oneOf(w, 1, 1, 1, 2, 3))})
}

// upload stores layers' objects. Sometimes it loses one, stores the wrong bytes, or sends a second
// PUT that arrives late.
func (w *world) upload(layers ...*layer) {
	w.sleep(w.delay())
	for _, l := range layers {
		if !w.chance(w.faults.StoreFails / 4) {
			w.bucket.put(l, !w.chance(w.faults.StoreFails/4))
		}
		if w.chance(w.faults.Repeat) {
			w.after(w.late(), func() { w.bucket.put(l, true) })
		}
	}
}

// checkpoint is what a well-behaved host does: it pins a snapshot, adds layers, uploads them and
// publishes.
func (w *world) checkpoint() {
	var parent *layer
	if from := w.anySnapshot(); from != nil && w.chance(0.7) {
		if pinned := w.grant(request{verb: pin, layer: from.layer, snapshot: from}); pinned != nil {
			parent = from.layer
			defer w.endLater(pinned.made)
		}
	}
	w.saveOn(parent)
}

func (w *world) saveOn(parent *layer) {
	added := w.addTo(parent)
	if added == nil {
		return
	}
	if w.chance(0.8) {
		w.upload(added.layers...)
		// Ending the hold this early makes the seal race with the collector.
		if w.chance(0.15) {
			w.endLater(added.made)
		}
		w.grant(request{verb: publish, layer: added.layers[len(added.layers)-1], holder: added.holder})
	}
	w.endLater(added.made)
}

func (w *world) endLater(r *ref) {
	if w.chance(0.85) {
		w.client(w.stall(), func() { w.try(w.end(r)) })
	}
}

func (w *world) fork() {
	w.saveOn(w.template)
	if w.chance(0.3) {
		w.restore()
	}
}

func (w *world) anySnapshot() *ref {
	return pickRecent(w, slices.DeleteFunc(slices.Clone(w.oracle.refs), func(r *ref) bool { return r.holder != nil }))
}

func (w *world) restore() {
	if s := w.anySnapshot(); s != nil {
		w.try(w.getSnapshot(s))
		w.grant(request{verb: pin, layer: s.layer, snapshot: s})
	}
}

func (w *world) endOne() {
	if r := pickRecent(w, w.oracle.refs); r != nil {
		w.try(w.end(r))
	}
}

// purge ends every reference on one shard, so that only links keep its layers. Often a client forks
// at that very moment.
func (w *world) purge() {
	shard := w.anyShard().id
	if w.template != nil && w.chance(0.7) {
		shard = w.template.id.Shard
		w.client(0, w.fork)
		w.sleep(w.upTo(5 * maxHop))
	}
	for _, r := range w.oracle.refs {
		if r.layer.id.Shard == shard && !r.endAsked {
			w.client(w.hop(), func() { w.try(w.end(r)) })
		}
	}
}

func (w *world) retry() {
	if r := pickRecent(w, w.oracle.requests); r != nil {
		w.try(r.clientCall(w))
	}
}

// reuseToken sends a different request under a token that already has an outcome.
func (w *world) reuseToken() {
	if r := pickRecent(w, w.oracle.requests); r != nil && r.outcome != "" {
		other := request{verb: add, token: r.token, holder: r.holder, layer: r.layer, specs: w.specs(1), reusesToken: true, durable: r.durable, ticket: r.ticket}
		w.try(other.clientCall(w))
	}
}

func (w *world) releaseLinkHold() {
	if len(w.linkHolds) > 0 {
		w.try(w.forgedRelease(oneOf(w, w.linkHolds...)))
	}
}

// fenceOne fences a holder, sometimes along with another. The host registers again as a new holder, while the fenced one goes on
// sending requests.
func (w *world) fenceOne() {
	h := oneOf(w, w.oracle.holders...)
	w.client(0, w.registerNew)
	if w.chance(0.3) {
		w.client(0, w.registerNew)
		w.try(w.fenceRack(oneOf(w, w.oracle.holders...), h))
	} else {
		w.try(w.fence(h))
	}
	for _, wait := range []time.Duration{w.hop(), w.upTo(w.mix.Span / 2)} {
		w.sleep(wait)
		newest := w.shards[len(w.shards)-1].id
		for _, l := range slices.Backward(w.oracle.layers) {
			if l.guards > 0 && (l.id.Shard == newest || w.chance(0.1)) {
				w.grant(request{verb: add, layer: l, holder: h, specs: w.specs(1)})
				break
			}
		}
	}
}

// failover elects a new leader. The old one is killed at once, or runs on for a while without
// knowing that it was deposed.
func (w *world) failover() {
	c := w.anyShard()
	if c.off || c.gated {
		return
	}
	old := c.leader()
	w.elect(c, oneOf(w, w.hop, w.stall, w.delay)())
	old.replica.cutOff = w.chance(0.5)
	w.logf("%s is deposed", old.name)
	if w.chance(0.6) {
		w.sleep(w.late())
	}
	old.stop(errors.New("killed"))
}
