package server

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// This file takes the busiest calls on a trunk through the parts of a shard.Call, in batches. It
// covers only the usual case. Any other call is repeated in a goroutine, which every call allows.

// errRepeat sends a call to a goroutine.
var errRepeat = errors.New("the call must wait for something unusual")

// A wait is what a batched call waits for.
type wait int

const (
	forGathering wait = iota
	forCommit         // and then perhaps for the bucket
)

// A batched is a call to a shard that this node leads. It is an arbiter.Request.
type batched struct {
	*mux.Call
	request  proto.Message // as its shard gets it
	router   *Router
	admitter *admitter
	local    *Local
	class    class

	parts   shard.Call
	awaits  wait
	outcome ownership.Outcome
	// hasSubmitted says that any gathering is over.
	hasSubmitted bool
}

// starter returns the mux.Starter of this node.
func (r *Router) starter(d *admitter) mux.Starter {
	return func(b *batch.Batch, call *mux.Call) {
		if probe, ok := call.Request().(*api.GetTopologyRequest); ok { // A fleet sends many of these just when the node is slow.
			reply, err := calls{Router: r}.GetTopology(&call.Hurry, probe)
			d.observe(call.Procedure(), err, time.Since(call.Began()))
			call.Answer(&call.Hurry, b, " ", reply, err)
			return
		}
		request := r.forShard(call.Request())
		local := r.localFor(request)
		if local == nil {
			r.startRelay(b, d, call)
			return
		}
		c := &batched{Call: call, request: request, router: r, admitter: d, local: local, class: classOf(call.Procedure())}
		r.noteCalled()
		inNode := d.inProgress[c.class].Add(1)
		inShard := r.inProgress[local.ID][c.class].Add(1)
		switch limit := nodeLimits[c.class]; {
		case inNode > limit:
			c.end(&c.Hurry, b, nil, c.class.overloaded("this node"))
		case inShard > limit/shardShare:
			c.end(&c.Hurry, b, nil, c.class.overloaded("the shard"))
		default:
			c.begin(b)
		}
	}
}

// localFor returns the shard of a request that may be batched, if this node leads it.
func (r *Router) localFor(request proto.Message) *Local {
	to, err := shardOf(request)
	if err != nil || int(to) >= len(r.local) {
		return nil
	}
	return r.local[to].Load()
}

func (c *batched) begin(b *batch.Batch) {
	reply, err := c.prepare()
	if c.Hurry.Err() != nil {
		err = errRepeat
	}
	if err != nil || c.parts == nil {
		c.end(&c.Hurry, b, reply, err)
		return
	}
	gatherer, gathers := c.parts.(shard.Gatherer)
	if !gathers {
		c.submit(b)
		return
	}
	c.await(forGathering)
	if err := c.startGather(b, gatherer); err != nil {
		c.Continue(b, err)
	}
}

// prepare returns a reply at once for the calls that usually need no commit.
func (c *batched) prepare() (reply proto.Message, err error) {
	defer panics.Recover(c.Procedure(), &err)
	switch req := c.request.(type) {
	case *api.HeartbeatRequest:
		return c.local.Heartbeat(&c.Hurry, req)
	case *api.AnswerRollCallRequest:
		return c.local.AnswerRollCall(&c.Hurry, req)
	}
	c.parts = c.local.NewCall(c.request)
	if c.parts == nil {
		return nil, errRepeat
	}
	return nil, c.parts.Prepare(&c.Hurry)
}

func (c *batched) startGather(b *batch.Batch, gatherer shard.Gatherer) (err error) {
	defer panics.Recover(c.Procedure(), &err)
	if started := gatherer.StartGather(b, c.Call); !started {
		return errRepeat
	}
	return nil
}

func (c *batched) await(what wait) {
	c.awaits = what
	c.Await((*afterWait)(c))
}

func (c *batched) submit(b *batch.Batch) {
	if err := c.local.Owner.MayAnswer(&c.Hurry); err != nil || c.Hurry.Err() != nil {
		c.end(&c.Hurry, b, nil, errRepeat)
		return
	}
	c.hasSubmitted = true
	c.await(forCommit)
	if c.Rides() {
		c.local.Loop.SubmitUnhurried(b, c)
	} else {
		c.local.Loop.Submit(b, c)
	}
}

// Decide implements arbiter.Request.
func (c *batched) Decide(tx *catalog.Tx) { c.outcome = c.local.Owner.Decide(tx, c.parts.Decide) }

// An afterWait is the step that follows each of a call's waits.
type afterWait batched

func (a *afterWait) Continue(b *batch.Batch, err error) {
	c := (*batched)(a)
	switch {
	case c.awaits == forGathering && err != nil:
		c.end(&c.Hurry, b, nil, err)
	case c.awaits == forGathering:
		c.submit(b)
	case err != nil:
		c.answer(b, err)
	default:
		c.answerOnceShipped(b)
	}
}

// answerOnceShipped follows the call's commit, and each write to the bucket for which it has waited.
func (c *batched) answerOnceShipped(b *batch.Batch) {
	owner := c.local.Owner
	attempt := owner.Awaits(c.outcome)
	if attempt == nil {
		c.answer(b, c.outcome.Err())
		return
	}
	c.await(forCommit)
	c.local.shipping.Join(attempt, c.Call, func() error { return owner.AwaitAttempt(context.Background(), attempt) })
}

func (c *batched) answer(b *batch.Batch, decided error) {
	reply, err := c.reply(&c.Hurry, decided)
	if c.Hurry.Err() == nil {
		c.end(&c.Hurry, b, reply, err)
		return
	}
	go func() {
		var b batch.Batch
		defer b.End()
		ctx := &origin{Context: c.Context(), class: c.class}
		reply, err := c.reply(ctx, decided)
		c.end(ctx, &b, reply, err)
	}()
}

func (c *batched) reply(ctx context.Context, decided error) (reply proto.Message, err error) {
	defer panics.Recover(c.Procedure(), &err)
	return c.parts.Reply(ctx, decided)
}

// end frees what the call has taken, and then answers or repeats it.
func (c *batched) end(ctx context.Context, b *batch.Batch, reply proto.Message, err error) {
	if c.parts != nil {
		c.parts.End()
	}
	c.router.inProgress[c.local.ID][c.class].Add(-1)
	c.admitter.inProgress[c.class].Add(-1)
	if err != nil {
		if err == errRepeat || shard.Transient(err) {
			c.Repeat()
			return
		}
		err = shard.Explain(err)
	}
	route := c.local.route()
	if o, waited := ctx.(*origin); waited { // Other shards may have answered too.
		c.local.noteGroup(o)
		route = " " + o.groups.String()
	}
	if asker, asks := c.parts.(shard.Asker); asks && c.hasSubmitted {
		route = withGroup(route, asker)
	}
	c.admitter.observe(c.Procedure(), err, time.Since(c.Began()))
	c.Answer(ctx, b, route, reply, err)
}
