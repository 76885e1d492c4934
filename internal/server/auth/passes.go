package auth

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// CheckPass implements api.AccessServiceHandler.
func (g *Guard) CheckPass(ctx context.Context, req *api.CheckPassRequest) (*api.CheckPassResponse, error) {
	host := identity(ctx).Name
	claims, err := g.Grants.Keys.Pass(req.Text, host)
	if errors.Is(err, apikey.ErrNoRoot) {
		return nil, api.Errorf(api.Unavailable, "the pass: %v", err)
	}
	if err != nil {
		return &api.CheckPassResponse{Refusal: "this is no pass for host " + host + " of this cluster"}, nil
	}
	who := claims.Identity()
	err = g.authenticate(who)
	if api.ReasonOf(err) == api.Unauthenticated {
		return &api.CheckPassResponse{Refusal: "the API key " + who.ID + " is revoked or has expired; ask an admin for another"}, nil
	}
	if err != nil {
		return nil, err
	}
	manages := who.Role == certs.Admin || claims.Hosts.Has(host)
	return &api.CheckPassResponse{Bearer: callerOf(who), ManagesHost: manages, Grants: g.Grants.Required}, nil
}
