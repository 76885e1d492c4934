package shard

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/ids"
)

// OpenNewSandbox creates a sandbox and opens it, on this shard or on the one that the catalog has chosen.
func (s *Shard) OpenNewSandbox(ctx context.Context, placed *api.OpenNewSandboxRequest) (*api.PinResponse, error) {
	req := placed.GetRequest()
	opened, err := s.decideOpenNew(ctx, req, placed.Anchors)
	if to, elsewhere := errors.AsType[sandbox.Elsewhere](err); elsewhere {
		return s.Peers.OpenNewSandbox(ctx, &api.OpenNewSandboxRequest{Shard: uint32(to.Shard), Request: req, Anchors: placed.Anchors})
	}
	if err != nil {
		return nil, err
	}
	reply, err := s.pinReply(ctx, req, opened.Hold, nil)
	if err != nil {
		return nil, err
	}
	if opened.EarlyLink != nil {
		awaitLink(reply.Hold, opened.Hold.Linked, opened.EarlyLink)
		return reply, nil
	}
	reply.Opened = s.openedReply(req, opened)
	reply.Opened.Anchors = placed.Anchors
	return reply, nil
}

func (s *Shard) decideOpenNew(ctx context.Context, req *api.PinRequest, anchors uint32) (none sandbox.Opened, _ error) {
	creation, source, err := s.parseOpenNew(req, anchors)
	if err != nil {
		return none, err
	}
	if err := s.checkNumber(ctx, creation.Holder); err != nil {
		return none, err
	}
	permit, mayRead, denied := s.Grants.OpenNewSandbox(req, creation.Name.Namespace)
	applyPermit(&creation.Request, permit, denied)
	turn, err := s.Admission.admit(ctx, req.Caller, permit, denied)
	if err != nil {
		return none, err
	}
	defer turn.end()
	decided := s.limitHolds(ctx, req.Caller, &creation.Request)
	defer decided()
	if creation.Denied == nil { // A retry gets its first answer, whatever has become of the source (I8).
		creation.Source, creation.Denied = s.askForSource(ctx, req.GetNewSandbox().Source, creation.IsFork(), mayRead)
		noteGoneSource(&creation, source)
	}
	earlyHold, linksFor := s.mayHoldEarly(req), firm
	if earlyHold {
		linksFor = creation.Caller
	}
	return linking(ctx, s, linksFor, func(tx *catalog.Tx) (sandbox.Opened, error) {
		return sandbox.OpenNew(tx, creation, earlyHold, tx.LinkAnswer)
	})
}

func (s *Shard) parseOpenNew(req *api.PinRequest, anchors uint32) (creation sandbox.Creation, source sourceID, err error) {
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
	creation.SameMachine = s.sameMachineAs(creation.Holder, req.Grant)
	creation.Caller, err = s.callerOf(creation.Holder.Number, req)
	return creation, source, err
}
