package server

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// A batchedRelay is the first try of a call to a shard that another node leads. Unless that shard answers,
// the call is repeated in a goroutine, which can wait for a leader.
type batchedRelay struct {
	relay    mux.Relay
	call     *mux.Call
	router   *Router
	admitter *admitter
	class    class
	to       destination
	unlist   func()
}

// isRelayedAsItIs reports whether a relay has nothing to do for a request but to send it to the shard that shardOf names.
// The guard does not see the fields of these replies.
func isRelayedAsItIs(request proto.Message) bool {
	switch request.(type) {
	case *api.PinRequest, *api.AddLayersRequest, *api.ReleaseRequest, *api.SealRequest, *api.PublishRequest,
		*api.GetSandboxRequest, *api.ConfirmSandboxRequest, *api.CloseSandboxRequest, *api.DeleteSandboxRequest:
		return true
	}
	return false
}

// destinationOf returns where to relay a call in a batch, if that is possible.
func (r *Router) destinationOf(call *mux.Call) (_ destination, found bool) {
	if call.FromNode() || call.Err() != nil || !isRelayedAsItIs(call.Request()) {
		return destination{}, false
	}
	to, err := shardOf(call.Request())
	if err != nil || to >= ids.MaxShards {
		return destination{}, false
	}
	leader := r.engine.Leader(ids.Shard(to))
	return destination{ids.Shard(to), leader}, leader != "" && leader != r.config.URL
}

func (r *Router) startRelay(b *batch.Batch, d *admitter, call *mux.Call) {
	to, found := r.destinationOf(call)
	if !found {
		call.Repeat()
		return
	}
	c := &batchedRelay{call: call, router: r, admitter: d, class: classOf(call.Procedure()), to: to}
	r.noteCalled()
	inNode, inShard := c.count(1)
	if limit := nodeLimits[c.class]; inNode > limit || inShard > limit/shardShare {
		c.count(-1)
		call.Repeat() // That refuses it.
		return
	}
	c.relay.Start(b, call, r.peer(to.leader).Client, c)
}

func (c *batchedRelay) count(calls int64) (inNode, inShard int64) {
	return c.admitter.inProgress[c.class].Add(calls), c.router.inProgress[c.to.shard][c.class].Add(calls)
}

// Sending implements mux.Relayer.
func (c *batchedRelay) Sending() {
	c.unlist = c.router.relaying.add(c.to, func() { go c.relay.GiveUp() })
}

// Relayed implements mux.Relayer.
func (c *batchedRelay) Relayed(b *batch.Batch, groups string, reply proto.Message, err error) {
	c.unlist()
	c.count(-1)
	if !fromShard(err) {
		c.call.Repeat()
		return
	}
	c.admitter.observe(c.call.Procedure(), err, time.Since(c.call.Began()))
	c.call.Answer(&c.call.Hurry, b, c.to.leader+" "+groups, reply, err)
}
