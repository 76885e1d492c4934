package shard

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
)

// LookUpHold tells another shard, or a node's guard, about a hold that a request cites.
func (s *Shard) LookUpHold(ctx context.Context, req *api.LookUpHoldRequest) (*api.LookUpHoldResponse, error) {
	return look(ctx, s, func(view catalog.Committed) (*api.LookUpHoldResponse, error) { return readCited(view, req) })
}

func readCited(view catalog.Committed, req *api.LookUpHoldRequest) (*api.LookUpHoldResponse, error) {
	id, err := ids.ParseHold(req.Hold)
	if err != nil {
		return nil, api.Errorf(api.InvalidArgument, "cited_holds: %v", err)
	}
	hold, live := view.LiveHold(id)
	if !live {
		return &api.LookUpHoldResponse{}, view.Err()
	}
	reply := &api.LookUpHoldResponse{Live: true, Terms: stored[api.Terms](hold.Terms)}
	if layer, err := ids.ParseLayer(req.Layer); err == nil {
		reply.HasLayer = layer == hold.Layer || slices.ContainsFunc(view.Chain(hold.Layer), func(e catalog.Entry) bool { return e.ID == layer })
	}
	return reply, view.Err()
}

// toStore encodes terms or an actor for a row. A nil message takes no bytes.
func toStore(m proto.Message) string {
	encoded, _ := proto.Marshal(m) // its strings have all come through a decoder that checks them
	return string(encoded)
}

// stored undoes toStore. What it cannot read comes back empty, and empty terms allow nothing.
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

// actorOf is for the audit record. On a cluster with no credentials there is no caller.
func actorOf(caller *api.Caller) string {
	return toStore(&api.Actor{Credential: caller.GetCredential(), Name: caller.GetName()})
}
