package sim

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// A tokenCall is a call about a sandbox under one token, with all its retries.
type tokenCall struct {
	clientCall
	arrived moment // when its first copy arrived
	outcome string
}

// underToken makes a call whose token may have only one outcome. The function serve describes a success,
// and is given the moment at which the first copy arrived, since the decision may be any copy's.
func (w *world) underToken(to ids.Shard, token *string, what string, serve func(n *node, arrived moment) (outcome string, err error)) clientCall {
	*token = w.newToken().String()
	call := &tokenCall{}
	call.clientCall = clientCall{to, saying("%s, under %s", what, *token), func(n *node, _ moment) error {
		w.note(&call.arrived)
		outcome, err := serve(n, call.arrived)
		if reason := reasonOf(err); reason.Retryable() || reason == api.TokenExpired {
			return err
		} else if err != nil {
			outcome = string(reason)
		}
		if call.outcome != "" && call.outcome != outcome {
			w.breach("one token, two results: %s got %s, and then %s", call.what(), call.outcome, outcome)
		}
		call.outcome = outcome
		w.logf("decides %s: %s", *token, outcome)
		return err
	}}
	w.sandboxChecker.calls = append(w.sandboxChecker.calls, call)
	return call.clientCall
}

func (w *world) countAnchors() clientCall {
	return clientCall{0, saying("CountAnchors"), func(n *node, _ moment) error {
		reply, err := n.CountAnchors(context.Background(), &api.CountAnchorsRequest{})
		w.sandboxChecker.anchors = reply.GetShards()
		return err
	}}
}

func (w *world) create(req *api.CreateSandboxRequest) clientCall {
	c := w.sandboxChecker
	name, _ := ids.ParseSandboxName(req.Name)
	return w.underToken(w.anchorOf(name), &req.Token, fmt.Sprintf("the creation of %s from %q", req.Name, req.Source), func(n *node, arrived moment) (string, error) {
		reply, err := n.PlaceSandbox(context.Background(), &api.PlaceSandboxRequest{Request: req, Anchors: c.anchors})
		if err == nil {
			c.created(req.Source, reply.Sandbox, arrived)
		}
		return reply.GetSandbox().GetId(), err
	})
}

func (w *world) findSandbox(name ids.SandboxName, found func(*api.Sandbox)) clientCall {
	return clientCall{w.anchorOf(name), saying("FindSandbox %v", name), func(n *node, asked moment) error {
		reply, err := n.FindSandbox(context.Background(), &api.FindSandboxRequest{Request: &api.GetSandboxRequest{Sandbox: name.String()}})
		if reasonOf(err) == api.NotFound {
			w.sandboxChecker.resolved(name.String(), "", asked)
		} else if w.expect("FindSandbox", err) {
			w.sandboxChecker.shown(reply.Sandbox, asked)
			found(reply.Sandbox)
		}
		return err
	}}
}

func (w *world) listSandboxes(shard ids.Shard, all *[]*api.Sandbox) clientCall {
	return clientCall{shard, saying("ListSandboxes"), func(n *node, asked moment) error {
		for _, deleted := range []bool{false, true} {
			req := &api.ListSandboxesRequest{Namespace: sandboxNamespace, Deleted: deleted}
			reply, err := n.ListShardSandboxes(context.Background(), &api.ListShardSandboxesRequest{Request: req})
			if err != nil {
				return err
			}
			for _, box := range reply.Sandboxes {
				w.sandboxChecker.shown(box, asked)
			}
			*all = append(*all, reply.Sandboxes...)
		}
		return nil
	}}
}

func (w *world) open(o *opening) clientCall {
	o.box.mayEnd[o.takeOver] = true
	req := &api.PinRequest{Holder: o.holder.name, Target: &api.PinRequest_Sandbox{Sandbox: o.box.id}, TakeOver: o.takeOver}
	return w.underToken(shardOf(o.box.id), &req.Token, fmt.Sprintf("an open of %s over %d", o.box.id, o.takeOver), func(n *node, arrived moment) (string, error) {
		asked := moment(w.step)
		reply, err := n.Pin(context.Background(), req)
		if err != nil {
			return "", err
		}
		w.sandboxChecker.opened(o, reply, arrived, asked)
		return fmt.Sprintf("%s, generation %d, sequence %d", reply.Hold.Id, reply.Opened.Generation, reply.Opened.Sequence), nil
	})
}

func (w *world) openNew(o *opening, box *api.NewSandbox) clientCall {
	c := w.sandboxChecker
	name, _ := ids.ParseSandboxName(box.Name)
	req := &api.PinRequest{Holder: o.holder.name, Target: &api.PinRequest_NewSandbox{NewSandbox: box}}
	what := fmt.Sprintf("the creation and open of %s from %s", box.Name, box.Source)
	return w.underToken(w.anchorOf(name), &req.Token, what, func(n *node, arrived moment) (string, error) {
		asked := moment(w.step)
		reply, err := n.OpenNewSandbox(context.Background(), &api.OpenNewSandboxRequest{Request: req, Anchors: c.anchors})
		if err != nil {
			return "", err
		}
		o.box = c.box(reply.Opened.Id)
		if box.TtlMs != 0 {
			c.deletionAsked(o.box)
		}
		if o.hold == nil {
			c.resolved(box.Name, o.box.id, arrived)
			c.startedFrom(o.box, box.Source, reply.Opened.Head, arrived)
		}
		c.opened(o, reply, arrived, asked)
		return fmt.Sprintf("%s, %s, generation %d", reply.Opened.Id, reply.Hold.Id, reply.Opened.Generation), nil
	})
}

func (w *world) closeSandbox(o *opening) clientCall {
	o.box.mayEnd[o.generation] = true
	return clientCall{shardOf(o.box.id), saying("CloseSandbox %s %d", o.box.id, o.generation), func(n *node, _ moment) error {
		_, err := n.CloseSandbox(context.Background(), &api.CloseSandboxRequest{Sandbox: o.box.id, Generation: o.generation, Holder: o.holder.name})
		if w.expect("CloseSandbox", err) {
			w.note(&o.ended)
		}
		return err
	}}
}

func (w *world) publishCheckpoint(o *opening, sequence uint64, head *layer) clientCall {
	c := w.sandboxChecker
	c.advanceAsked(o.box, sequence)
	req := &api.PublishRequest{
		Holder: o.holder.name, Head: head.name, Namespace: sandboxNamespace, Uploaded: true,
		Checkpoint: &api.SandboxCheckpoint{Sandbox: o.box.id, Generation: o.generation, ExpectedSequence: sequence},
	}
	what := fmt.Sprintf("a checkpoint of %s after %d, by generation %d", o.box.id, sequence, o.generation)
	return w.underToken(head.id.Shard, &req.Token, what, func(n *node, arrived moment) (string, error) {
		reply, err := n.Publish(context.Background(), req)
		if err == nil {
			w.checkAnsweredCheckpoint(reply.Snapshot, head)
			c.checkpointed(o, &boxCheckpoint{token: req.Token, sequence: sequence + 1, layer: head}, reply.Snapshot, arrived)
		} else {
			c.checkpointRefused(o, err)
		}
		return reply.GetSnapshot().GetId(), err
	})
}

func (w *world) rollBackSandbox(seen *api.Sandbox) clientCall {
	c := w.sandboxChecker
	box := c.box(seen.Id)
	box.mayEnd[seen.Generation] = true
	c.advanceAsked(box, seen.Sequence)
	req := &api.RollBackSandboxRequest{
		Sandbox: seen.Id, ExpectedGeneration: seen.Generation, ExpectedSequence: seen.Sequence, ToSequence: 1 + w.rand.Uint64N(max(seen.Sequence, 1)),
	}
	return w.underToken(shardOf(seen.Id), &req.Token, fmt.Sprintf("a rollback of %s after %d", seen.Id, seen.Sequence), func(n *node, arrived moment) (string, error) {
		_, err := n.RollBackSandbox(context.Background(), req)
		if err == nil {
			c.changed(seen, arrived)
			c.advanced(box, &boxCheckpoint{token: req.Token, sequence: seen.Sequence + 1, layer: box.layerAt(req.ToSequence)})
		}
		return "done", err
	})
}

func (w *world) deleteSandbox(seen *api.Sandbox, req *api.DeleteSandboxRequest, deleted func(*api.Sandbox)) clientCall {
	c := w.sandboxChecker
	c.box(seen.Id).mayEnd[seen.Generation] = true
	c.deletionAsked(c.box(seen.Id))
	req.Sandbox, req.ExpectedGeneration, req.ExpectedSequence = seen.Id, seen.Generation, seen.Sequence
	req.Undeletions = seen.Undeletions
	return w.underToken(shardOf(seen.Id), &req.Token, "the deletion of "+seen.Id, func(n *node, arrived moment) (string, error) {
		reply, err := n.DeleteSandbox(context.Background(), req)
		if err == nil {
			c.changed(seen, arrived)
			deleted(reply.Sandbox)
		}
		return "done", err
	})
}

func (w *world) undeleteSandbox(deleted *api.Sandbox) clientCall {
	req := &api.UndeleteSandboxRequest{Sandbox: deleted.Id, ExpectedGeneration: deleted.Generation}
	return w.underToken(shardOf(deleted.Id), &req.Token, "the undeletion of "+deleted.Id, func(n *node, arrived moment) (string, error) {
		reply, err := n.UndeleteSandbox(context.Background(), req)
		if err == nil {
			w.sandboxChecker.shown(reply.Sandbox, arrived)
		}
		return "done", err
	})
}

func (w *world) removeCheckpoint(box *boxHistory, doomed *boxCheckpoint) clientCall {
	w.oracle.endAsked(doomed.ref)
	return clientCall{shardOf(box.id), saying("the deletion of checkpoint %s", doomed.ref.name), func(n *node, _ moment) error {
		_, err := n.DeleteSnapshot(context.Background(), &api.DeleteSnapshotRequest{Snapshot: doomed.ref.name})
		if err == nil && !box.mayBeDeleted && box.highestAsked <= doomed.sequence {
			w.breach("head deleted: %s was the last checkpoint of %s", doomed.ref.name, box.id)
		}
		return err
	}}
}
