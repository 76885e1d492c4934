package sdk

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// Each SDK can correct at once what a caller with a fast clock has set, and that caller's late requests
// do not undo the correction, although their tokens have later dates.
func TestSDKsCorrectSettingsFromAFastClock(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 3})
	c, err := client.New(client.Config{Nodes: cluster.File().URLs()})
	check(t, err)
	defer c.Close(t.Context())
	raw := c.Raw()
	ctx := t.Context()
	var serial uint64
	begin := func(expiryOf string) string {
		serial++
		token := ids.TokenAt(time.Now().Add(4*time.Minute).UnixMilli(), 0, serial).String()
		_, err := raw.BeginChange(ctx, &api.BeginChangeRequest{Token: token, ExpiryOf: expiryOf, IgnoreDate: true})
		check(t, err)
		return token
	}
	for _, language := range []string{"go", "python", "typescript"} {
		t.Run(language, func(t *testing.T) {
			sdk := install(t, language).start(t, settings{nodes: cluster.File().URLs()})
			snapshot := publishBeyondFirstShard(t, c)
			slowTries := 20
			name := language + ":latest"
			cases := []struct {
				correction command
				expiryOf   string
				mistake    func(token string) error
			}{
				{command{Op: "set_name", Name: name, Snapshot: snapshot}, "", func(token string) error {
					_, err := raw.SetName(ctx, &api.SetNameRequest{Token: token, Name: name})
					return err
				}},
				{command{Op: "set_expiry", Snapshot: snapshot}, snapshot, func(token string) error {
					_, err := raw.SetExpiry(ctx, &api.SetExpiryRequest{Token: token, Snapshot: snapshot, TtlMs: time.Hour.Milliseconds()})
					return err
				}},
				{command{Op: "set_retention", Namespace: language, Labels: map[string]string{"a": "b"}, Number: 100}, "", func(token string) error {
					_, err := raw.SetRetention(ctx, &api.SetRetentionRequest{Token: token, Namespace: language, Rule: &api.RetentionRule{KeepLast: 1}})
					return err
				}},
				{command{Op: "limit_names", Namespace: language, Number: 100}, "", func(token string) error {
					_, err := raw.SetQuota(ctx, &api.SetQuotaRequest{Token: token, Scope: client.NamespaceScope(language), Quota: &api.Quota{}})
					return err
				}},
			}
			for _, setting := range cases {
				check(t, setting.mistake(begin(setting.expiryOf)))
				late := begin(setting.expiryOf)
				began := time.Now()
				_, err := sdk.try(setting.correction)
				// On a busy machine, a try can take so long that it counts as late.
				for err != nil && time.Since(began) > time.Second && strings.Contains(err.Error(), "token_expired") && slowTries > 0 {
					slowTries--
					began = time.Now()
					_, err = sdk.try(setting.correction)
				}
				check(t, err)
				wantError(t, setting.mistake(late), "token_expired")
			}
		})
	}
}

func publishBeyondFirstShard(t *testing.T, c *client.Client) string {
	for boot := 0; ; boot++ {
		host, err := c.Register(t.Context(), fmt.Sprint("host", boot), ids.NewToken().String())
		check(t, err)
		draft, err := host.AddLayers(t.Context(), "", client.Bytes("disk", []byte("data")))
		check(t, err)
		check(t, draft.Upload(t.Context()))
		snapshot, err := draft.Publish(t.Context(), "", nil)
		check(t, err)
		if shard, _ := ids.ShardOf(snapshot.Id); shard != 0 {
			return snapshot.Id
		}
	}
}
