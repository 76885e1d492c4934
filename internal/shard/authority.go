package shard

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// A request is authorised outside the arbiter's order, before it is decided. The result goes into
// the decision, which looks the token up first. So a retry gets its first answer even without its
// grant, and a denial becomes the token's outcome like any other refusal (I8).

// applyPermit puts the result of authorisation into a request for the catalog.
func applyPermit(req *catalog.Request, permit grants.Permit, err error) {
	req.Terms = toStore(permit.Terms)
	req.Denied = err
	if refusal, final := finalDenials[api.ReasonOf(err)]; final {
		req.Denied = errors.Join(refusal, err) // the caller is told err, and a retry is told the refusal
	}
}

// sameMachineAs returns catalog.Request.SameMachine for a holder's request, which is nil if that has no grant.
func (s *Shard) sameMachineAs(holder ids.Holder, grant string) func(uint32) (bool, error) {
	if grant == "" || s.KnownHosts == nil {
		return nil
	}
	return func(other uint32) (bool, error) {
		if other == schema.LinkHolder { // a call that has no holder
			return false, nil
		}
		if _, known := s.KnownHosts.Known(max(holder.Number, other)); !known {
			return false, errors.New("another holder has sent the grant's token, and this node has yet to hear of both")
		}
		// A holder that a salvage has forgotten may be anybody's.
		machine := s.machineOf(other)
		return machine == "" || machine == s.machineOf(holder.Number), nil
	}
}

// finalDenials are recorded under their token. Any other error leaves it undecided.
var finalDenials = map[api.Reason]schema.Refusal{
	api.NotGranted:  schema.NotGranted,
	api.GrantLapsed: schema.GrantLapsed,
	api.NotFound:    schema.UnknownSnapshot,
}

// replacesLostHold reports whether a pin proves that its caller held the layer, by a hold that this shard may
// have lost. The guard has checked that the hold was the caller's. A hold is on the shard of its layer.
func (s *Shard) replacesLostHold(ctx context.Context, req *api.PinRequest, layer ids.Layer) (bool, error) {
	hold, err := ids.ParseHold(req.LostHold)
	isProven := layer.Serial != 0 && ProvenLayer(s.Proofs, req.LostHold, req.LostProof) == layer
	mayBeLost := err == nil && isProven && s.Arbiter.Committed().MayHaveLost(hold, layer)
	if !mayBeLost {
		return false, nil
	}
	withdrawn, err := s.isWithdrawn(ctx, hold)
	return !withdrawn, err
}

// forwardPermit sends the result of authorisation along with a forwarded request.
func forwardPermit(forward *api.AddForwardedRequest, permit grants.Permit, err error) {
	forward.Terms = permit.Terms
	forward.Namespace = permit.Namespace
	forward.Refusal, forward.RefusalMessage = describeDenial(err)
}

// describeDenial splits an error, which may be nil, for a message to another shard.
func describeDenial(err error) (reason, message string) {
	if err == nil {
		return "", ""
	}
	reason = string(api.ReasonOf(err))
	if stated, ok := errors.AsType[*connect.Error](err); ok {
		return reason, strings.TrimPrefix(stated.Message(), reason+": ")
	}
	return reason, err.Error()
}

// forwardedPermit undoes forwardPermit. It checks the terms again, by this node's clock and revocations.
func (s *Shard) forwardedPermit(forward *api.AddForwardedRequest) (grants.Permit, error) {
	permit := grants.Permit{Terms: forward.Terms, Namespace: forward.Namespace}
	if forward.Refusal != "" {
		return permit, api.Errorf(api.Reason(forward.Refusal), "%s", forward.RefusalMessage)
	}
	return permit, s.Grants.CheckWriting(permit.Terms)
}

// lookUps gives package grants its view of the catalog. This shard's own rows are read with no
// commit, since the commit of the decision that follows proves that they were current (I2).
type lookUps struct {
	*Shard
	limit time.Duration // for each question to another shard
}

// authorise runs one of the checks of package grants. At first it waits only briefly for each other shard,
// since another cited hold may serve as well. If none does, it checks again and waits for longer.
func authorise[Req any](ctx context.Context, s *Shard, check func(context.Context, grants.Catalog, Req) (grants.Permit, error), req Req) (grants.Permit, error) {
	permit, err := check(ctx, lookUps{s, lookUpTimeout}, req)
	if !errors.Is(err, errLookUpLate) {
		return permit, err
	}
	ctx, cancel := context.WithTimeout(ctx, neededLookUpTimeout)
	defer cancel()
	return check(ctx, lookUps{s, neededLookUpTimeout}, req)
}

func (l lookUps) LookUpHold(ctx context.Context, req *api.LookUpHoldRequest) (*api.LookUpHoldResponse, error) {
	if id, err := ids.ParseHold(req.Hold); err == nil && id.Shard == l.ID {
		return readCited(l.committed(ctx), req)
	}
	return lookUp(ctx, l.limit, l.Peers.LookUpHold, req)
}

func (l lookUps) LookUpAge(ctx context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	id, err := ids.ParseSnapshot(req.Id)
	if err != nil || id.Shard != l.ID {
		return lookUp(ctx, l.limit, l.Peers.LookUpAge, req)
	}
	view := l.committed(ctx)
	snapshot, err := view.BriefSnapshot(id)
	if view.Err() != nil {
		return nil, view.Err()
	}
	if err == schema.UnknownSnapshot {
		return nil, Explain(err)
	}
	return &api.Snapshot{Head: snapshot.Head.String(), Namespace: snapshot.Namespace, Deleted: snapshot.Deleted}, nil
}

// LookUpHold tells another shard, or a node's guard, about a hold that a request cites.
func (s *Shard) LookUpHold(ctx context.Context, req *api.LookUpHoldRequest) (*api.LookUpHoldResponse, error) {
	return run[*api.LookUpHoldResponse](ctx, s, s.newCitedHoldCall(req))
}

// newCitedHoldCall reads in the arbiter's order, which takes one commit. Each child of a popular template on another shard waits for it.
func (s *Shard) newCitedHoldCall(req *api.LookUpHoldRequest) Call {
	return s.plainCall(nil, func(tx *catalog.Tx) (proto.Message, error) {
		tx.AllowEarly() // It shows only a hold (W2).
		return readCited(tx, req)
	})
}

// holdRows are a decision's rows, or the committed ones.
type holdRows interface {
	LiveHold(ids.Hold) (schema.Hold, bool)
	MayRestore(ids.Hold, ids.Layer) bool
	Chain(ids.Layer) []schema.Entry
	Err() error
}

func readCited(view holdRows, req *api.LookUpHoldRequest) (*api.LookUpHoldResponse, error) {
	id, err := ids.ParseHold(req.Hold)
	if err != nil {
		return nil, api.Errorf(api.InvalidArgument, "cited_holds: %v", err)
	}
	hold, live := view.LiveHold(id)
	if !live {
		layer, _ := ids.ParseLayer(req.Layer) // The request need name none.
		return &api.LookUpHoldResponse{Restorable: view.MayRestore(id, layer)}, view.Err()
	}
	reply := &api.LookUpHoldResponse{Live: true, Terms: stored[api.Terms](hold.Terms)}
	if layer, err := ids.ParseLayer(req.Layer); err == nil {
		reply.HasLayer = layer == hold.Head() || slices.ContainsFunc(view.Chain(hold.Layer), func(e schema.Entry) bool { return e.ID == layer })
	}
	return reply, view.Err()
}

// toStore encodes terms or an actor for a row. A nil message takes no bytes.
func toStore(m proto.Message) string {
	encoded, _ := proto.Marshal(m) // its strings have all come through a decoder that checks them
	return string(encoded)
}

// stored decodes what toStore has encoded. If that fails it returns an empty message, and empty
// terms allow nothing.
func stored[T any, M interface {
	*T
	proto.Message
}](encoded string) M {
	if encoded == "" {
		return nil
	}
	m := M(new(T))
	if err := proto.Unmarshal([]byte(encoded), m); err != nil {
		proto.Reset(m)
	}
	return m
}

// actorOf encodes a caller for the audit log. On a cluster with no credentials there is no caller.
func actorOf(caller *api.Caller) string {
	return toStore(&api.Actor{Credential: caller.GetCredential(), Name: caller.GetName()})
}

func publisherOf(req *api.PublishRequest, terms *api.Terms) string {
	return toStore(&api.Actor{Credential: req.Caller.GetCredential(), Name: req.Caller.GetName(), Holder: req.Holder, GrantedBy: terms.GetKey()})
}
