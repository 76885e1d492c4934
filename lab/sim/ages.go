package sim

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/shard"
)

// An ageChecker checks the dates of snapshots, on which retention rests. It is there only in the
// families Ages and Retention, whose shards answer each other's questions about ages.
type ageChecker struct {
	w          *world
	told       map[*ref]*api.Snapshot // the first description of each snapshot
	unanswered map[string]bool        // the IDs for which a question has failed
	popular    *ref                   // a snapshot whose children are forwarded, or nil
	basedOn    map[*request]writer
}

// A writer is a host that builds on a snapshot while it holds that.
type writer struct {
	hold  *ref
	began time.Time // the true time at which its pin was answered
}

func newAgeChecker(w *world) *ageChecker {
	return &ageChecker{w: w, told: map[*ref]*api.Snapshot{}, unanswered: map[string]bool{}, basedOn: map[*request]writer{}}
}

// ages is the script of the family Ages.
func (w *world) ages() {
	w.ageChecker = newAgeChecker(w)
	w.mix.favourLinks(w)
	w.mix.Weights["fork"] = 10
	w.freshLoads = true
	w.chooseEngine(0.7)
	w.bootstrap()
	if w.template != nil {
		w.grant(request{verb: publish, layer: w.template})
		w.ageChecker.popular = w.anySnapshot()
	}
	for range 4 + w.rand.IntN(12) {
		w.client(w.upTo(w.mix.Span), oneOf(w, w.merge, w.squash, w.publishLate, w.publishLate))
	}
	w.work()
	w.heal()
	w.empty()
}

// build adds a layer for a host, and uploads it. It returns nil if that fails.
func (w *world) build(h *holder, parent *layer) *layer {
	added := w.grant(request{verb: add, layer: parent, holder: h, specs: w.specs(1)})
	if added == nil {
		return nil
	}
	w.upload(added.layers...)
	return added.made.layer
}

// merge publishes a new root that follows an earlier snapshot.
func (w *world) merge() {
	earlier := w.anySnapshot()
	h := w.anyHolder()
	if head := w.build(h, nil); head != nil && earlier != nil {
		w.grant(request{verb: publish, layer: head, holder: h, follows: earlier})
	}
}

// squash publishes a new root as the copy of a snapshot.
func (w *world) squash() {
	original := w.anySnapshot()
	h := w.anyHolder()
	if head := w.build(h, nil); head != nil && original != nil {
		w.grant(request{verb: publish, layer: head, holder: h, copyOf: original})
	}
}

// publishLate pins a snapshot, and only much later publishes a child of it.
func (w *world) publishLate() {
	from := oneOf(w, w.anySnapshot(), w.ageChecker.popular)
	if from == nil {
		return
	}
	pinned := w.grant(request{verb: pin, layer: from.layer, snapshot: from})
	if pinned == nil {
		return
	}
	began := startTime.Add(w.now)
	w.sleep(w.upTo(w.mix.Span / 2))
	head := w.build(pinned.holder, from.layer)
	if head == nil {
		return
	}
	r := w.newRequest(request{verb: publish, layer: head, holder: pinned.holder})
	w.ageChecker.basedOn[r] = writer{hold: pinned.made, began: began}
	w.try(r.clientCall(w))
}

// LookUpAge is answered only where there is an ageChecker. Elsewhere, a publish must put up with that.
func (p peers) LookUpAge(_ context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	w := p.n.w
	if w.ageChecker == nil {
		return nil, api.Errorf(api.Unavailable, "ages are not simulated")
	}
	asked := moment(w.step)
	reply, err := relay(p, shardOf(req.Id), of((*shard.Shard).Jobs, shard.Jobs.LookUpAge), req, saying("LookUpAge %s", req.Id))
	if err != nil {
		w.ageChecker.unanswered[req.Id] = true
	}
	if snapshot := w.oracle.refNames[req.Id]; snapshot != nil && (err == nil || api.ReasonOf(err) == api.NotFound) {
		w.oracle.stands(snapshot, err == nil && !reply.Deleted, asked)
	}
	return reply, err
}

// published checks the dates in the answer to a publish.
func (c *ageChecker) published(r *request, s *api.Snapshot) {
	w := c.w
	if first := c.told[r.made]; first != nil {
		if !s.Deleted && (s.CreatedUnixMs != first.CreatedUnixMs || s.BeganUnixMs != first.BeganUnixMs) {
			w.breach("wrong age: %s was %v, and is now %v", s.Id, first, s)
		}
		return
	}
	if s.Deleted {
		return
	}
	c.told[r.made] = s
	if original := c.told[r.copyOf]; original != nil {
		w.reachIf(shardOf(original.Id) != shardOf(s.Id), copiedAcrossShards)
		if s.CreatedUnixMs != original.CreatedUnixMs || s.BeganUnixMs != original.BeganUnixMs {
			w.breach("wrong age: %v is a copy of %v", s, original)
		}
	}
	if earlier := c.told[r.follows]; earlier != nil && !c.unanswered[earlier.Id] {
		w.reachIf(shardOf(earlier.Id) != shardOf(s.Id), followedAcrossShards)
		if s.CreatedUnixMs <= earlier.CreatedUnixMs {
			w.breach("wrong age: %v follows %v", s, earlier)
		}
	}
	// Under a rule, a snapshot displaces all that were published before its writer began.
	if writer, found := c.basedOn[r]; found && !writer.hold.endAsked && !w.oracle.sawFuture {
		w.reachIf(writer.hold.layer.id.Shard != shardOf(s.Id) && s.BeganUnixMs > policy.LongAgo, datedByForeignHold)
		if s.BeganUnixMs > writer.began.UnixMilli() {
			w.breach("a late publish displaces newer snapshots: the writer of %v has held its parent since %d", s, writer.began.UnixMilli())
		}
	}
}
