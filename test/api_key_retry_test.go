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
