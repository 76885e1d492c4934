package shard

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
)

// BeginChange gives a token its place in the order of the changes to this shard's settings.
func (s *Shard) BeginChange(ctx context.Context, req *api.BeginChangeRequest) (*api.BeginChangeResponse, error) {
	f := newForm("begin")
	token := field(f, "token", req.Token, ids.ParseToken)
	if f.err != nil {
		return nil, f.err
	}
	return decide(ctx, s, func(tx *catalog.Tx) (*api.BeginChangeResponse, error) {
		return &api.BeginChangeResponse{}, tx.BeginChange(token, req.IgnoreDate, req.ToCopy)
	})
}
