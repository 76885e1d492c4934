package client

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// Nodes that cannot reach the bucket answer no pin, not even a repeat. But they still renew URLs on a hold's proof, and
// the host may well reach the bucket. So the journal keeps each hold's reply. If a repeat gets no answer, the next
// process goes on from that reply, as the last one would have.

// replied records the reply from which a Hold is made, with its proof and without its URLs.
func (n *note) replied(resp *api.PinResponse) {
	if n == nil || len(resp.GetRenewal().GetProof()) == 0 {
		return
	}
	reply := &api.PinResponse{Hold: resp.Hold, EncryptionKey: resp.EncryptionKey, Opened: resp.Opened, Marks: resp.Marks}
	for _, l := range resp.Chain {
		l = proto.CloneOf(l)
		l.Transfer = nil
		reply.Chain = append(reply.Chain, l)
	}
	data, _ := proto.Marshal(reply) // it has just been decoded
	n.update(func(e *entry) {
		e.Hold = resp.Hold.GetId()
		e.Proof = resp.Renewal.Proof
		e.Reply = data
	})
}

// unconfirmed returns the entry's hold as it was last granted, or nil if its owner may need more than that.
func (n *note) unconfirmed() *Kept {
	e := n.entry
	// A Draft has a reply once it has been opened, but only its owner knows whether it has finished with the Draft itself.
	mayNeedDraft := e.Pin == nil && (n.j.isPublishing == nil || n.j.isPublishing(e.Owner))
	if e.Reply == nil || !e.Granted || n.foreign() || mayNeedDraft {
		return nil
	}
	pin, add, reply := &api.PinRequest{}, &api.AddLayersRequest{}, &api.PinResponse{}
	if errors.Join(proto.Unmarshal(e.Pin, pin), proto.Unmarshal(e.AddLayers, add), proto.Unmarshal(e.Reply, reply)) != nil {
		return nil
	}
	if e.Pin == nil {
		pin = nil
	}
	h := n.j.c.describeHold(n, pin, reply)
	h.holder = cmp.Or(h.holder, add.Holder)
	h.urls = urls{renewal: &api.Renewal{Proof: e.Proof, AfterMs: reconfirmEvery.Milliseconds()}, unconfirmed: true}
	h.startRenewing()
	return &Kept{Owner: e.Owner, Hold: h}
}
