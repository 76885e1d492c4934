package shard

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
)

// CancelPins decides the tokens of abandoned pins, and names the holds that they have made.
func (s *Shard) CancelPins(ctx context.Context, req *api.CancelPinsRequest) (*api.CancelPinsResponse, error) {
	f := newForm("cancel")
	holder := field(f, "holder", req.Holder, ids.ParseHolder)
	if len(req.Tokens) == 0 || len(req.Tokens) > api.MaxCancelled {
		f.reject("tokens", "give 1 to %d", api.MaxCancelled)
	}
	var tokens []ids.Token
	for _, text := range req.Tokens {
		tokens = append(tokens, field(f, "tokens", text, ids.ParseToken))
	}
	if f.err != nil {
		return nil, f.err
	}
	if err := holdersOf(s).checkNumber(ctx, holder); err != nil {
		return nil, err
	}
	holds, err := decide(ctx, s, func(tx *catalog.Tx) (map[ids.Token]ids.Hold, error) { return tx.CancelPins(holder, tokens) })
	if err != nil {
		return nil, err
	}
	reply := &api.CancelPinsResponse{Holds: map[string]string{}}
	for i, token := range tokens {
		switch hold, isFinal := holds[token]; {
		case hold.Serial != 0:
			reply.Holds[req.Tokens[i]] = hold.String()
		case isFinal:
			reply.Holds[req.Tokens[i]] = ""
		}
	}
	return reply, nil
}
