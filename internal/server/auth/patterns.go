package auth

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/api"
)

// checkPatterns refuses a tenant's key that would escape the default quota. With "team-*" it could
// invent any number of namespaces, and each has that quota. A scheduler is trusted to make tenants.
func (g *Guard) checkPatterns(ctx context.Context, req *api.CreateApiKeyRequest) error {
	key := req.GetKey()
	trusted := key.GetSignsGrants() || key.GetAdmin()
	if trusted || req.ManyQuotas {
		return nil
	}
	at := slices.IndexFunc(key.GetWrite(), isPattern)
	if at < 0 {
		return nil
	}
	defaults, err := g.catalog.GetQuota(ctx, &api.GetQuotaRequest{Scope: &api.QuotaScope{Scope: &api.QuotaScope_NamespaceDefault{NamespaceDefault: true}}})
	if err != nil {
		return api.Errorf(api.Unavailable, "asking shard 0 for the default quota: %v", err)
	}
	if defaults.InForce.GetBytes() == 0 && defaults.InForce.GetSnapshots() == 0 { // each is unlimited, or gives nothing
		return nil
	}
	return api.Errorf(api.InvalidArgument, "key.write: with %q the key would get the default quota again for each namespace that it invents; "+
		"name its namespaces, or pass --many-quotas if it may make tenants", key.Write[at])
}
