package sim

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// operatorsPause is the reason that the simulated operator gives for a pause. A pause for any other
// reason is an alarm.
const operatorsPause = "paused by an operator"

// A clientCall is a call from a client. Its serve function runs on the node and passes the reply to
// the oracle. The argument asked is the moment at which this copy of the request arrived.
// For a stale answer it is when the history was deposed, so the answer must have been right at some time since.
type clientCall struct {
	to    ids.Shard
	what  func() string
	serve func(n *node, asked moment) error
}

// once sends a client call once. It returns the reason for its failure, or "" if it succeeded.
func (w *world) once(e clientCall) api.Reason {
	_, err := message[bool]{to: e.to, site: w.current.site, what: e.what, client: true, serve: func(n *node) (bool, error) {
		return true, e.serve(n, moment(w.step))
	}}.send(w)
	return api.ReasonOf(err)
}

// try sends a client call up to four times, and reports whether it succeeded.
func (w *world) try(e clientCall) bool {
	for tries := 1; ; tries++ {
		if reason := w.once(e); !reason.Retryable() || tries == 4 || w.chance(w.faults.GiveUp) {
			return reason == ""
		}
		w.sleep(w.upTo(maxSlow / 2))
	}
}

// expect is for calls that must never be refused. It reports a violation if this one was, and
// returns whether it succeeded.
func (w *world) expect(call string, err error) bool {
	if err != nil && !reasonOf(err).Retryable() {
		w.breach("wrongful refusal: %s got %v", call, err)
	}
	return err == nil
}

func (w *world) registerNew() { w.try(w.register(&holder{host: fmt.Sprint("host", w.rand.Uint32())})) }

func (w *world) register(h *holder) clientCall {
	return clientCall{0, saying("RegisterHost %s", h.host), func(n *node, _ moment) error {
		reply, err := n.RegisterHost(context.Background(), &api.RegisterHostRequest{Host: h.host, BootId: "boot"})
		switch {
		case !w.expect("RegisterHost", err):
		case h.name == "":
			h.name = reply.Holder
			w.oracle.holders = append(w.oracle.holders, h)
			w.note(&h.born)
			w.offerTicket(h)
		case h.name != reply.Holder:
			w.breach("executed twice: %s was registered as %s, and then as %s", h.host, h.name, reply.Holder)
		}
		return err
	}}
}

func (w *world) fence(h *holder) clientCall {
	w.oracle.fenceAsked(h)
	return clientCall{0, saying("FenceHost %s", h.name), func(n *node, _ moment) error {
		_, err := n.FenceHost(context.Background(), &api.FenceHostRequest{Holder: h.name})
		if w.expect("FenceHost", err) {
			w.note(&h.fenced)
		}
		return err
	}}
}

func (w *world) fenceRack(rack ...*holder) clientCall {
	req := &api.FenceHostsRequest{}
	for _, h := range rack {
		w.oracle.fenceAsked(h)
		req.Holders = append(req.Holders, h.name)
	}
	return clientCall{0, saying("FenceHosts %v", req.Holders), func(n *node, _ moment) error {
		_, err := n.FenceHosts(context.Background(), req, func([]ids.Holder) error { return nil })
		if w.expect("FenceHosts", err) {
			for _, h := range rack {
				w.note(&h.fenced)
			}
		}
		return err
	}}
}

// end returns the call that releases a hold or deletes a snapshot.
func (w *world) end(r *ref) clientCall {
	w.oracle.endAsked(r)
	if w.ownershipChecker != nil {
		w.ownershipChecker.endAsked[r.name] = true
	}
	release := &api.ReleaseRequest{Hold: r.name, Receipt: r.receipt, Durable: w.chance(0.2)}
	if r.holder != nil {
		release.Ticket = r.holder.ticket
	}
	waits := release.Durable || release.Ticket == nil
	return clientCall{shardOf(r.name), saying("the end of %s", r.name), func(n *node, _ moment) (err error) {
		if r.holder != nil {
			_, err = n.Release(context.Background(), release)
			r.endShipped = r.endShipped || err == nil && waits
		} else {
			_, err = n.DeleteSnapshot(context.Background(), &api.DeleteSnapshotRequest{Snapshot: r.name})
		}
		isEarly := w.answersEarly && r.holder != nil && !waits
		isLost := isEarly && n.shardHistory.deposed != 0
		if reasonOf(err) == api.SnapshotNamed && r.nameAsked {
			w.reach(refusedNamed)
		} else if w.expect("the end of a reference", err) && !isLost {
			w.note(&r.ended)
		}
		return err
	}}
}

// forgedRelease tries to release a link's hold through the public API, which must leave that hold
// alone. If the release worked, the oracle would later see the link's parent deleted too early.
func (w *world) forgedRelease(hold string) clientCall {
	return clientCall{shardOf(hold), saying("a forged Release of %s", hold), func(n *node, _ moment) error {
		_, err := n.Release(context.Background(), &api.ReleaseRequest{Hold: hold})
		return err
	}}
}

func (w *world) seal(l *layer) clientCall {
	return clientCall{l.id.Shard, saying("Seal %s", l.name), func(n *node, asked moment) error {
		uploaded := w.oracle.uploaded(l)
		_, err := n.Seal(context.Background(), &api.SealRequest{Layer: l.name})
		switch reason := reasonOf(err); {
		case err == nil:
			w.oracle.inState(l, api.LayerState_LAYER_STATE_SEALED, asked)
		case reason == api.LayerCondemned || reason == api.NotFound:
			w.oracle.condemned(l, "Seal got "+string(reason))
		case reason != api.LayerNotSealed || uploaded:
			w.expect("Seal", err)
		}
		return err
	}}
}

func (w *world) getLayer(l *layer) clientCall {
	return clientCall{l.id.Shard, saying("GetLayer %s", l.name), func(n *node, asked moment) error {
		reply, err := n.GetLayer(context.Background(), &api.GetLayerRequest{Layer: l.name})
		if reasonOf(err) == api.NotFound {
			w.oracle.condemned(l, "GetLayer got not_found")
		} else if w.expect("GetLayer", err) {
			w.oracle.inState(l, reply.Layer.State, asked)
		}
		return err
	}}
}

func (w *world) getSnapshot(r *ref) clientCall {
	return clientCall{shardOf(r.name), saying("GetSnapshot %s", r.name), func(n *node, asked moment) error {
		reply, err := n.GetSnapshot(context.Background(), &api.GetSnapshotRequest{Snapshot: r.name})
		if reason := reasonOf(err); reason == api.NotFound || reason == api.SnapshotDeleted {
			w.oracle.stands(r, false, asked)
		} else if w.expect("GetSnapshot", err) {
			w.oracle.stands(r, true, asked)
			w.oracle.chain(r.layer, reply.Chain, asked)
		}
		return err
	}}
}

func (w *world) pauseCollector(shard ids.Shard) clientCall {
	return clientCall{shard, saying("PauseCollector"), func(n *node, _ moment) error {
		asked := moment(w.step) // A pause is a decision, so no stale answer is excused.
		_, err := n.PauseCollector(context.Background(), &api.PauseCollectorRequest{Reason: operatorsPause})
		if b := &w.oracle.pauses[shard]; err == nil && b.resuming == 0 && b.resumed < asked {
			w.note(&b.since)
		}
		return err
	}}
}

func (n *node) pauseVersion() uint64 { return n.Arbiter.Committed().State().Pauses.Version }

func (w *world) resumeCollector(shard ids.Shard) clientCall {
	return clientCall{shard, saying("ResumeCollector"), func(n *node, _ moment) error {
		b := &w.oracle.pauses[shard]
		b.resuming++
		b.since = 0
		resume := func() error {
			_, err := n.ResumeCollector(context.Background(), &api.ResumeCollectorRequest{Alarm: true, PauseVersion: n.pauseVersion()})
			return err
		}
		err := resume()
		if reasonOf(err) == api.InvalidArgument { // The refusal says to vouch for an unclean stop first.
			w.vouch(n.shardHistory)
			err = resume()
		}
		if err == nil {
			b.resuming--
			b.resumed = moment(w.step)
		}
		return err
	}}
}

// check returns the call behind fsck, which must find no problem however busy the shard is.
func (w *world) check(shard ids.Shard) clientCall {
	return clientCall{shard, saying("Check"), func(n *node, _ moment) error {
		report, err := n.collector.Check(context.Background())
		if int(report.GetProblemCount()) > w.countNeverFound(report.GetProblems()) && !w.bucket.lied {
			w.breach("alarm raised: Check found %q", report.Problems)
		}
		return err
	}}
}
