package retention

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/shard"
)

// A request that was made a millisecond before a confirmed one never undoes it, whatever their caller's clock says.
func TestNoLateSettingIsExecuted(t *testing.T) {
	c := newTestCluster(t, 2)
	first := c.nodes[0]
	s := must(c.publish(c.nodes[1], "", 0, &api.PublishRequest{}))
	// Each correction leaves its setting as it was, so there is no row of the setting that could remember it.
	settings := map[string]func(token string, mistaken bool) error{
		"rule": func(token string, mistaken bool) error {
			req := &api.SetRetentionRequest{Token: token}
			if mistaken {
				req.Rule = &api.RetentionRule{OlderThanMs: 1}
			}
			_, err := first.SetRetention(t.Context(), req)
			return err
		},
		"expiry": func(token string, mistaken bool) error {
			req := &api.SetExpiryRequest{Token: token, Snapshot: s.Id}
			if mistaken {
				req.TtlMs = 1
			}
			_, err := c.nodes[1].SetExpiry(t.Context(), req)
			return err
		},
		"name": func(token string, mistaken bool) error {
			req := &api.SetNameRequest{Token: token, Name: "app:latest", Expected: new("")}
			if mistaken {
				req.Snapshot = s.Id
			}
			_, err := first.SetName(t.Context(), req)
			return err
		},
		"quota": func(token string, mistaken bool) error {
			req := &api.SetQuotaRequest{Token: token, Scope: &api.QuotaScope{Scope: &api.QuotaScope_Namespace{}}, Quota: &api.Quota{}}
			if mistaken {
				req.Quota.Snapshots = new(int64(0))
			}
			_, err := first.SetQuota(t.Context(), req)
			return err
		},
	}
	for name, set := range settings {
		for _, skew := range []int64{-30 * 60_000, 0, 4 * 60_000} {
			for _, delay := range []time.Duration{0, window / 4, window, 2 * window} {
				late := c.token(skew)
				c.pass(time.Millisecond)
				must(0, set(c.token(skew), false))
				c.pass(delay)
				for _, n := range c.nodes {
					n.begin()
					n.do(func(tx *catalog.Tx) { tx.ExpireSettings(100) })
				}
				if err := set(late, true); api.ReasonOf(shard.Explain(err)) != api.TokenExpired {
					t.Fatalf("a %s that was %v late, from a clock that is off by %d ms, got %v", name, delay, skew, err)
				}
			}
		}
	}
}
