package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// Trash schedules are ordinary ones in which a few named snapshots are also deleted, undeleted and purged, by requests
// that arrive late and often (I17), sometimes across a recovery.
// The oracle does not know these snapshots, only that something keeps their layers.
var Trash = Family{script: (*world).trash}

const (
	trashNamespace = "trash"
	// outlastsSchedule is a stay in the trash that no schedule sees the end of.
	outlastsSchedule = 366 * 24 * time.Hour
)

// A recycled is what clients know about one such snapshot. Its stage is twice its count of undeletions, and one more while it is deleted.
type recycled struct {
	id, name string
	head     *layer
	// successor, if set, is the snapshot in whose favour it is always deleted. Such a deletion may be refused half way.
	successor *recycled

	reached, allowed uint64          // the latest stage that a reply has shown, and that a request has asked for
	mayEnd           map[uint64]bool // by count of undeletions: the trash may have been emptied
	guard            *ref            // stands for it in the oracle
	sent             []clientCall
}

// loseDisksUnderResumes sends each shard a resume that arrives only after the loss, and so must vouch for nothing.
func (w *world) loseDisksUnderResumes() {
	var resumes []clientCall
	for _, c := range w.shards {
		req := &api.ResumeCollectorRequest{UncleanStop: true, PauseVersion: c.state().Pauses.Version}
		resumes = append(resumes, clientCall{c.id, saying("a late ResumeCollector"), func(n *node, _ moment) error {
			_, err := n.ResumeCollector(context.Background(), req)
			return err
		}})
	}
	w.destroySomeDisks()
	for _, resume := range resumes {
		w.client(w.late(), func() { w.try(resume) })
	}
}

func (w *world) trash() {
	w.chooseEngine(0.7)
	w.mix.Weights["clock"] = 0 // The store's clock, which makes up for a slow node, is not simulated.
	w.mix.Actions /= 3
	losesDisks := w.chance(0.3)
	if losesDisks {
		w.ownershipChecker = newOwnershipChecker(w)
		w.mix.Joins = false
		w.mix.Weights["pause"] = 0 // A resume that has seen the doubt vouches for the callers with no ticket.
	}
	w.bootstrap()
	var all []*recycled
	for i := range 1 + w.rand.IntN(3) {
		s := w.newRecycled(fmt.Sprintf("trash/image:%d", i))
		if s == nil {
			continue
		}
		if len(all) > 0 && w.chance(0.6) {
			s.successor = all[0]
		}
		all = append(all, s)
	}
	for _, s := range all {
		for range 2 + w.rand.IntN(12) {
			w.client(w.upTo(w.mix.Span), func() { w.recycle(s) })
		}
	}
	if losesDisks {
		w.client(w.upTo(w.mix.Span), w.loseDisksUnderResumes)
	}
	w.work()
	w.endFaults()
	if losesDisks {
		w.keepOneCluster()
		w.fenceUnknownHolds()
	}
	for _, s := range all {
		w.eventually(func() string { return w.checkNameOf(s) })
	}
	for _, s := range all {
		s.successor = nil
		w.retryUntilAnswered(w.deleteRecycled(s, 0))
	}
	w.heal()
	w.finish()
}

// newRecycled publishes and names a snapshot, before the faults begin. It returns nil if a token has expired on its way.
func (w *world) newRecycled(name string) *recycled {
	added := w.grant(request{verb: add, layer: oneOf(w, nil, w.template), specs: w.specs(1)})
	if added == nil {
		return nil
	}
	s := &recycled{head: added.made.layer, mayEnd: map[uint64]bool{}, guard: &ref{endAsked: true}}
	w.bucket.put(s.head, true)
	newToken := func() string {
		return w.newToken().String()
	}
	publish := &api.PublishRequest{Token: newToken(), Holder: added.holder.name, Head: s.head.name, Namespace: trashNamespace, Labels: map[string]string{"of": name}}
	w.untilAnswered(clientCall{s.head.id.Shard, saying("Publish of %s", name), func(n *node, _ moment) error {
		reply, err := n.Publish(context.Background(), publish)
		s.id = reply.GetSnapshot().GetId()
		return err
	}})
	if s.id == "" {
		return nil
	}
	if w.ownershipChecker != nil {
		w.ownershipChecker.endAsked[s.id] = true // sawStage checks that.
	}
	w.updateGuard(s)
	w.untilAnswered(w.end(added.made))
	naming := &api.SetNameRequest{Token: newToken(), Name: name, Snapshot: s.id, Expected: new("")}
	w.untilAnswered(clientCall{0, saying("SetName %s", name), func(n *node, _ moment) error {
		_, err := n.SetName(context.Background(), naming)
		if err == nil {
			s.name = name
		}
		return err
	}})
	return s
}

// untilAnswered is retryUntilAnswered for one call, and leaves the pace of the background tasks as it is.
func (w *world) untilAnswered(call clientCall) {
	pace := w.pace
	w.retryUntilAnswered(call)
	w.pace = pace
}

// recycle takes a few steps with a snapshot, and repeats some earlier request after each.
func (w *world) recycle(s *recycled) {
	for range 1 + w.rand.IntN(3) {
		var call clientCall
		switch {
		case s.reached%2 == 1 && w.chance(0.8):
			call = w.undeleteRecycled(s)
		case w.chance(0.2):
			call = w.deleteRecycled(s, oneOf(w, 0, w.upTo(w.mix.Span)))
		default:
			call = w.deleteRecycled(s, outlastsSchedule)
		}
		s.sent = append(s.sent, call)
		if w.chance(0.8) { // or else even its first try is late
			w.try(call)
		}
		w.once(oneOf(w, s.sent...))
		w.try(w.getRecycled(s))
	}
}

// deleteRecycled returns a deletion that states the last count which anybody has seen. With no stay it is a purge.
func (w *world) deleteRecycled(s *recycled, stay time.Duration) clientCall {
	count := s.reached / 2
	s.allowed = max(s.allowed, 2*count+1)
	req := &api.DeleteSnapshotRequest{Snapshot: s.id, Undeletions: &count, TrashForMs: stay.Milliseconds()}
	if s.name != "" {
		req.Names = []string{s.name}
	}
	if s.successor != nil {
		req.InFavourOf = []string{s.successor.id}
	}
	allowEnd := func() {
		s.mayEnd[count] = true
		w.updateGuard(s)
	}
	if req.TrashForMs == 0 {
		req.TrashMode = api.TrashMode_TRASH_MODE_PURGE
		allowEnd()
	} else if stay < outlastsSchedule {
		w.after(stay.Truncate(time.Millisecond), allowEnd)
	}
	return clientCall{s.head.id.Shard, saying("DeleteSnapshot %s at %d for %v", s.id, count, stay), func(n *node, _ moment) error {
		reply, err := n.DeleteSnapshot(context.Background(), req)
		switch {
		case reasonOf(err) == api.SnapshotUndeleted:
			w.sawStage(s, 2*count+2)
		case w.expect("DeleteSnapshot", err) && !reply.Spared:
			w.sawStage(s, 2*count+1)
		}
		return err
	}}
}

func (w *world) undeleteRecycled(s *recycled) clientCall {
	count := s.reached / 2
	s.allowed = max(s.allowed, 2*count+2)
	return clientCall{s.head.id.Shard, saying("UndeleteSnapshot %s at %d", s.id, count), func(n *node, _ moment) error {
		_, err := n.UndeleteSnapshot(context.Background(), &api.UndeleteSnapshotRequest{Snapshot: s.id, Undeletions: count})
		switch reason := reasonOf(err); {
		case reason == api.SnapshotUndeleted:
			w.sawStage(s, 2*count+3)
		case reason == api.SnapshotDeleted || reason == api.NotFound:
			w.sawGone(s)
		case w.expect("UndeleteSnapshot", err):
			w.sawStage(s, 2*count+2)
		}
		return err
	}}
}

func (w *world) getRecycled(s *recycled) clientCall {
	return clientCall{s.head.id.Shard, saying("GetSnapshot %s", s.id), func(n *node, _ moment) error {
		before := s.reached
		reply, err := n.GetSnapshot(context.Background(), &api.GetSnapshotRequest{Snapshot: s.id, OrTrashed: true})
		if reason := reasonOf(err); reason == api.SnapshotDeleted || reason == api.NotFound {
			w.sawGone(s)
			return err
		}
		if !w.expect("GetSnapshot", err) {
			return err
		}
		stage := 2 * reply.Snapshot.Undeletions
		if reply.Snapshot.Deleted {
			stage++
		}
		if stage < before || len(reply.Snapshot.Labels) != 1 {
			w.breach("wrong snapshot: %s had reached stage %d, and is now %v", s.id, before, reply.Snapshot)
		}
		w.sawStage(s, stage)
		return nil
	}}
}

// sawStage records evidence that a snapshot has reached a stage, or a later one.
func (w *world) sawStage(s *recycled, stage uint64) {
	if stage > s.allowed {
		w.breach("undone by a late request: %s has reached stage %d, and nobody has asked for more than %d", s.id, stage, s.allowed)
	}
	s.reached = max(s.reached, stage)
	w.updateGuard(s)
}

func (w *world) sawGone(s *recycled) {
	if !s.mayEnd[s.reached/2] {
		w.breach("emptied early: %s is gone for good", s.id)
	}
	s.reached |= 1
}

// updateGuard tells the oracle whether the snapshot's layers must stay.
func (w *world) updateGuard(s *recycled) {
	if s.mayEnd[s.reached/2] {
		w.oracle.endAsked(s.guard)
		return
	}
	if !s.guard.endAsked {
		return
	}
	s.guard = &ref{name: s.id, layer: s.head}
	for l := s.head; l != nil; l = l.parent {
		l.guards++
		if l.doomed != 0 {
			w.breach("protected layer condemned: %s is back and keeps %s, but %s", s.id, l.name, l.condemnedHow)
		}
	}
}

// checkNameOf requires that a snapshot has no name while it is deleted, and has its name if it never was. One that was
// undeleted may have it too, because shard 0 puts it back if the undeletion comes before it has heard of the deletion.
func (w *world) checkNameOf(s *recycled) string {
	if len(w.shards[0].ledger.view(0).Unnamings(1)) > 0 {
		return "no progress: a deletion with names is not finished"
	}
	w.retryUntilAnswered(w.getRecycled(s))
	if s.name == "" {
		return ""
	}
	w.retryUntilAnswered(clientCall{0, saying("ListNames of %s", s.id), func(n *node, _ moment) error {
		reply, err := n.ListNames(context.Background(), &api.ListNamesRequest{Snapshot: s.id})
		switch named := len(reply.GetNames()) > 0; {
		case err != nil:
		case named && s.reached%2 == 1:
			w.breach("dangling name: %s points to %s, which was deleted with it", s.name, s.id)
		case !named && s.reached == 0:
			w.breach("name lost: %s is gone, and %s was never deleted", s.name, s.id)
		}
		return err
	}})
	return ""
}

func (p peers) DeleteNamedSnapshot(_ context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	return relay(p, 0, of((*shard.Shard).Deletions, shard.Deletions.DeleteNamedSnapshot), req, saying("DeleteNamedSnapshot %s", req.Snapshot))
}

func (p peers) DeleteUnnamedSnapshot(_ context.Context, req *api.DeleteUnnamedSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	id := req.Request.Snapshot
	return relay(p, shardOf(id), of((*shard.Shard).Deletions, shard.Deletions.DeleteUnnamedSnapshot), req, saying("DeleteUnnamedSnapshot %s under %d", id, req.Unnaming))
}

func (p peers) ConfirmSuccessors(_ context.Context, req *api.ConfirmSuccessorsRequest) (*api.ConfirmSuccessorsResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Jobs, shard.Jobs.ConfirmSuccessors), req, saying("ConfirmSuccessors %v", req.Snapshots))
}
