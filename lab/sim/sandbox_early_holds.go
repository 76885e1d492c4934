package sim

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// An earlyOpen is an open whose holder reads under its hold before it has the place (S5). It saves nothing.
type earlyOpen struct {
	w      *world
	holder *holder
	req    *api.PinRequest

	early, final      *api.PinResponse
	earlyRef          *ref
	inFlight, answers int  // copies of the open
	decided           bool // final is the open's outcome, or nil if that is a refusal
	isDeaf            bool // the early answers never arrive
	earlyEnded        bool // no receipt is needed any more
}

// serveEarlyOpen opens the contested sandbox or a fork of it, reads for a while, and closes it.
func (w *world) serveEarlyOpen() {
	seen := w.readAnySandbox()
	h := w.anyHolder()
	if seen == nil || h.ticket == nil {
		return
	}
	o := &earlyOpen{w: w, holder: h, isDeaf: w.chance(0.2), req: &api.PinRequest{Token: w.newToken().String(), Holder: h.name, Ticket: h.ticket}}
	o.req.Target = &api.PinRequest_NewSandbox{NewSandbox: &api.NewSandbox{Name: fmt.Sprint(sandboxNamespace, "/fork", w.rand.Uint32()), Source: seen.Id}}
	if w.chance(0.4) {
		o.req.Target = &api.PinRequest_Sandbox{Sandbox: seen.Id}
		o.req.TakeOver = oneOf(w, 0, seen.Generation)
		w.sandboxChecker.box(seen.Id).mayEnd[o.req.TakeOver] = true
	}
	w.sandboxChecker.earlyOpens = append(w.sandboxChecker.earlyOpens, o)
	w.try(o.askEarly())
	w.sleep(oneOf(w, w.hop(), w.upTo(maxSlow), w.upTo(8*maxSlow)))
	if o.early.GetOpened() != nil {
		w.try(o.confirm())
	}
	if w.chance(0.5) {
		o.end(w.try)
	}
}

// end takes the remaining steps for as long as each is answered.
func (o *earlyOpen) end(call func(clientCall) bool) {
	if !o.decided {
		call(o.repeat())
	}
	if !o.decided {
		return
	}
	if o.early != nil {
		call(o.release(o.early.Hold))
	}
	if o.final != nil {
		call(o.close())
		call(o.release(o.final.Hold))
	}
}

func (o *earlyOpen) send(what string, earlyHold bool, answered func(reply *api.PinResponse, err error, asked moment)) clientCall {
	req := proto.CloneOf(o.req)
	req.EarlyHold = earlyHold
	to := shardOf(req.GetSandbox())
	if name, none := ids.ParseSandboxName(req.GetNewSandbox().GetName()); none == nil {
		to = o.w.anchorOf(name)
	}
	return clientCall{to, saying("%s under %s", what, req.Token), func(n *node, asked moment) (err error) {
		var reply *api.PinResponse
		o.inFlight++
		o.mayBeDecided()
		if req.GetNewSandbox() != nil {
			reply, err = n.OpenNewSandbox(context.Background(), &api.OpenNewSandboxRequest{Request: req, Anchors: o.w.sandboxChecker.anchors})
		} else {
			reply, err = n.Pin(context.Background(), req)
		}
		o.inFlight--
		o.answers++
		if isOutdated := o.holder.learnGroups(reply.GetHold().GetSettlement().GetProgress()); isOutdated { // B10
			return errNoReply
		}
		if !o.decided && !reasonOf(err).Retryable() {
			answered(reply, err, asked)
		}
		return err
	}}
}

func (o *earlyOpen) askEarly() clientCall {
	return o.send("an open with an early hold", true, func(reply *api.PinResponse, err error, asked moment) {
		if err != nil || o.early != nil || reply.Hold.Released || o.isDeaf {
			return
		}
		w := o.w
		w.logf("%s has the early hold %s", o.req.Token, reply.Hold.Id)
		w.reachIf(!isSettled(reply.Hold.Settlement) && shardOf(reply.Hold.Layer) != shardOf(reply.Hold.Id), heldEarlyOnLink)
		o.early = reply
		head, _ := ids.ParseLayer(reply.Hold.Layer)
		o.earlyRef = w.sandboxChecker.guard(reply.Hold.Id, w.oracle.byID[head], false)
		w.oracle.chain(w.oracle.byID[head], reply.Chain, asked)
		w.reachIf(reply.Opened == nil, heldOnTentativeLink)
		if o.inFlight > 0 || o.answers > 1 {
			o.mayBeDecided()
		}
		if reply.Opened != nil && !reply.Opened.Provisional {
			o.placed(reply)
		}
	})
}

// mayBeDecided notes that another copy of the open is under way, whose decision ends an interim hold.
func (o *earlyOpen) mayBeDecided() {
	if o.early != nil && o.early.Opened == nil {
		o.w.oracle.endAsked(o.earlyRef)
	}
}

func (o *earlyOpen) repeat() clientCall {
	return o.send("the repeat of an open", false, func(reply *api.PinResponse, err error, _ moment) {
		o.w.reachIf(o.early != nil && reply.GetHold().GetId() != o.early.Hold.Id, earlyOpenLost)
		o.decided = true
		if err == nil {
			o.placed(reply)
		}
	})
}

// placed checks that the bucket has the open on which its holder now relies.
func (o *earlyOpen) placed(reply *api.PinResponse) {
	o.decided, o.final = true, reply
	id, _ := ids.ParseSandbox(reply.Opened.Id)
	o.w.sandboxChecker.box(reply.Opened.Id).mayEnd[reply.Opened.Generation] = true
	kept, _ := o.w.logOf(id.Shard).checkWhole()
	hold, _ := ids.ParseHold(reply.Hold.Id)
	if !kept.view(id.Shard).HasHold(hold) {
		o.w.breach("acknowledged decision lost: the bucket lacks %s, whose open is answered", reply.Hold.Id)
	}
	if box, found := kept.view(id.Shard).Sandbox(id.Serial); found && box.Generation < reply.Opened.Generation {
		o.w.breach("acknowledged decision lost: the bucket lacks generation %d of %s", reply.Opened.Generation, reply.Opened.Id)
	}
}

func (o *earlyOpen) confirm() clientCall {
	opened := o.early.Opened
	req := &api.ConfirmSandboxRequest{Sandbox: opened.Id, Generation: opened.Generation, Holder: o.holder.name}
	return clientCall{shardOf(opened.Id), saying("ConfirmSandbox %d", opened.Generation), func(n *node, _ moment) error {
		_, err := n.ConfirmSandbox(context.Background(), req)
		if err == nil && !o.decided {
			o.placed(o.early)
		}
		return err
	}}
}

func (o *earlyOpen) close() clientCall {
	opened := o.final.Opened
	req := &api.CloseSandboxRequest{Sandbox: opened.Id, Generation: opened.Generation, Holder: o.holder.name}
	return clientCall{shardOf(opened.Id), saying("CloseSandbox %d", opened.Generation), func(n *node, _ moment) error {
		_, err := n.CloseSandbox(context.Background(), req)
		return err
	}}
}

func (o *earlyOpen) release(hold *api.Hold) clientCall {
	isEarly := hold.Id == o.early.GetHold().GetId()
	if isEarly {
		o.w.oracle.endAsked(o.earlyRef)
	}
	req := &api.ReleaseRequest{Hold: hold.Id, Receipt: hold.Settlement.GetReceipt(), Durable: true}
	return clientCall{shardOf(hold.Id), saying("the end of %s", hold.Id), func(n *node, _ moment) error {
		_, err := n.Release(context.Background(), req)
		o.earlyEnded = o.earlyEnded || isEarly && err == nil
		return err
	}}
}

// settle is what the holder does before it answers a roll call (H3).
func (o *earlyOpen) settle() clientCall {
	hold := o.early.Hold
	if o.earlyRef.endAsked {
		return o.release(hold)
	}
	req := &api.GetHoldRequest{Hold: hold.Id, Receipt: hold.Settlement.GetReceipt(), Durable: true}
	return clientCall{shardOf(hold.Id), saying("the receipt of %s", hold.Id), func(n *node, asked moment) error {
		reply, err := n.GetHold(context.Background(), req)
		if !o.earlyRef.endAsked && o.w.expect("a receipt", err) {
			o.w.oracle.stands(o.earlyRef, !reply.Hold.Released, asked)
			o.w.reachIf(reply.Hold.Token != hold.Token, earlyHoldRestored)
		}
		return err
	}}
}

// settleEarlyOpens is settleAll for a holder's early holds.
func (w *world) settleEarlyOpens(h *holder) bool {
	for _, o := range w.sandboxChecker.earlyOpens {
		if o.holder == h && o.early != nil && !o.earlyEnded && w.once(o.settle()).Retryable() {
			return false
		}
	}
	return true
}

func (w *world) endEarlyOpens() {
	for _, o := range w.sandboxChecker.earlyOpens {
		o.end(func(call clientCall) bool {
			w.retryUntilAnswered(call)
			return true
		})
	}
}
