package test

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestARepeatedRequestForAnAPIKeyMakesOnlyOne(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	over, err := client.Config{Credential: w.cluster.Admin(), Authority: w.authorityFile()}.HTTP()
	w.check(err)
	admin := api.NewAccessServiceClient(over, w.cluster.Nodes()[0].URL)
	req := &api.CreateApiKeyRequest{Token: token(), Key: &api.ApiKey{Name: "ada", Read: []string{"acme"}}}
	first, again := ask(w, admin.CreateApiKey, req), ask(w, admin.CreateApiKey, req)
	w.expect(again.Secret == first.Secret, again.Key)

	req.Key.Write = []string{"acme"}
	w.expect(api.ReasonOf(failure(admin.CreateApiKey(w.ctx, req))) == api.TokenMismatch, "one token to make two keys")
	listed := ask(w, admin.ListApiKeys, &api.ListApiKeysRequest{})
	w.expect(len(listed.Keys) == 1, listed)
}

func TestARepeatedRequestRevivesNoRevokedAPIKey(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	node := w.cluster.Nodes()[0]
	connectWith := func(config client.Config) api.AccessServiceClient {
		config.Authority = w.authorityFile()
		over, err := config.HTTP()
		w.check(err)
		return api.NewAccessServiceClient(over, node.URL)
	}
	admin := connectWith(client.Config{Credential: w.cluster.Admin()})
	req := &api.CreateApiKeyRequest{Token: token(), Key: &api.ApiKey{Name: "ada", Read: []string{"acme"}}}
	first := ask(w, admin.CreateApiKey, req)
	ask(w, connectWith(client.Config{APIKey: first.Secret}).GetCaller, &api.GetCallerRequest{})
	ask(w, admin.Revoke, &api.RevokeRequest{Credential: first.Key.Id})

	again := ask(w, admin.CreateApiKey, req)
	w.expect(again.Secret == first.Secret && again.Key.Revoked, again.Key)
	_, err := connectWith(client.Config{APIKey: again.Secret}).GetCaller(w.ctx, &api.GetCallerRequest{})
	w.expect(api.ReasonOf(err) == api.Unauthenticated, err)
	listed := ask(w, admin.ListApiKeys, &api.ListApiKeysRequest{})
	w.expect(len(listed.Keys) == 1, listed)
}
