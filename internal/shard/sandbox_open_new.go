package shard

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/ids"
)

// OpenNewSandbox creates a sandbox and opens it, on this shard or on the one that the catalog has chosen.
func (sb Sandboxes) OpenNewSandbox(ctx context.Context, placed *api.OpenNewSandboxRequest) (*api.PinResponse, error) {
	return run[*api.PinResponse](ctx, sb.s, sb.s.NewCall(placed))
}

type openNewCall struct {
	s       *Shard
	req     *api.PinRequest
	anchors uint32

	creation  sandbox.Creation
	source    sourceID
	mayRead   func(namespace string) bool
	earlyHold bool
	turn      turns
	decided   func() // from limitHolds
	opened    sandbox.Opened

	sourceGroup uint64
}

func (c *openNewCall) Prepare(ctx context.Context) (err error) {
	s, req := c.s, c.req
	c.creation, c.source, err = s.Sandboxes().parseOpenNew(req, c.anchors)
	if err != nil {
		return err
	}
	if err := holdersOf(s).checkNumber(ctx, c.creation.Holder); err != nil {
		return err
	}
	permit, mayRead, denied := s.Grants.OpenNewSandbox(req, c.creation.Name.Namespace)
	c.mayRead = mayRead
	c.earlyHold = s.Sandboxes().mayHoldEarly(req)
	applyPermit(&c.creation.Request, permit, denied)
	c.turn, err = s.Admission.admit(ctx, req.Caller, permit, denied)
	if err != nil {
		return err
	}
	c.decided = s.limitHolds(ctx, req.Caller, &c.creation.Request)
	return nil
}

// Gather reads the source. A failure only denies the request, since a retry gets its first answer, whatever has become of the source (I8).
func (c *openNewCall) Gather(ctx context.Context) error {
	if c.creation.Denied == nil {
		c.takeSource(c.s.Sandboxes().lookUpSource(ctx, c.req.GetNewSandbox().Source, c.mayRead))
	}
	return nil
}

func (c *openNewCall) StartGather(b *batch.Batch, next batch.Step) bool {
	if c.creation.Denied != nil {
		return false
	}
	if leased := c.s.Borrower.Find(c.req.GetNewSandbox().Source); leased != nil {
		c.takeSource(leased, nil)
		next.Continue(b, nil)
		return true
	}
	go func() {
		var b batch.Batch
		next.Continue(&b, c.gatherApart())
		b.End()
	}()
	return true
}

// gatherApart is Gather for a call that has no context.
func (c *openNewCall) gatherApart() (err error) {
	defer panics.Recover("reading a source", &err)
	return c.Gather(context.Background())
}

// AskedGroup implements Asker.
func (c *openNewCall) AskedGroup() (ids.Shard, uint64) { return c.source.shard(), c.sourceGroup }

func (c *openNewCall) takeSource(found *api.SandboxSource, err error) {
	c.creation.Denied, c.sourceGroup = err, found.GetGroup()
	if err == nil {
		c.creation.Source, c.creation.Denied = parseFoundSource(found, c.creation.IsFork(), c.mayRead)
	}
	noteGoneSource(&c.creation, c.source)
}

func (c *openNewCall) Decide(tx *catalog.Tx) error { return beginLinking(tx, c.decide) }

func (c *openNewCall) decide(tx *catalog.Tx) (err error) {
	c.opened, err = sandbox.OpenNew(tx, c.creation, c.earlyHold, tx.LinkAnswer)
	return err
}

func (c *openNewCall) Reply(ctx context.Context, decided error) (proto.Message, error) {
	linksFor := firm
	if c.earlyHold {
		linksFor = c.creation.Caller
	}
	err := c.s.Links().finishLinking(ctx, linksFor, c.decide, decided)
	if to, elsewhere := errors.AsType[sandbox.Elsewhere](err); elsewhere {
		if batch.WouldWait(ctx) {
			return nil, ctx.Err()
		}
		c.turn.end() // the request takes a new turn on the other shard
		return c.s.Peers.OpenNewSandbox(ctx, &api.OpenNewSandboxRequest{Shard: uint32(to.Shard), Request: c.req, Anchors: c.anchors})
	}
	if err != nil {
		return nil, err
	}
	reply, err := c.s.pinReply(ctx, c.req, c.opened.Hold, nil)
	if err != nil {
		return nil, err
	}
	if c.opened.EarlyLink != nil {
		awaitLink(reply.Hold, c.opened.Hold.Linked, c.opened.EarlyLink)
		return reply, nil
	}
	reply.Opened = c.s.Sandboxes().openedReply(c.req, c.opened)
	reply.Opened.Anchors = c.anchors
	return reply, nil
}

func (c *openNewCall) End() {
	if c.decided != nil {
		c.decided()
	}
	c.turn.end()
}

func (sb Sandboxes) parseOpenNew(req *api.PinRequest, anchors uint32) (creation sandbox.Creation, source sourceID, err error) {
	f := newForm("open new")
	asked := req.GetNewSandbox()
	creation.Name = field(f, "new_sandbox.name", asked.GetName(), ids.ParseSandboxName)
	source = field(f, "new_sandbox.source", asked.GetSource(), parseSource)
	creation.From.Sandbox = source.sandbox
	creation.TTL = f.lifetime("new_sandbox.ttl_ms", asked.GetTtlMs())
	creation.Anchors = f.anchors(anchors)
	if req.GetTakeOver() != 0 {
		f.reject("take_over", "a new sandbox has no writer; to depose one, give the sandbox's ID")
	}
	creation.Request = f.request(req.GetToken(), req.GetHolder())
	if f.err != nil {
		return creation, source, f.err
	}
	creation.SameMachine = sb.s.sameMachineAs(creation.Holder, req.Grant)
	creation.Caller, err = ticketsOf(sb.s).callerOf(creation.Holder.Number, req)
	return creation, source, err
}
