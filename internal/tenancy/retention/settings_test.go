package retention

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/lab/knownbug"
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

// A mistaken rule from a machine whose clock is fast must not stay in force until the true time has
// caught up. A caller whose clock is right can correct it at once, and the late requests of both are still refused.
func TestAFastClockBlocksNoCorrection(t *testing.T) {
	c := newTestCluster(t, 1)
	set := func(token string, rule *api.RetentionRule) error {
		_, err := c.nodes[0].SetRetention(t.Context(), &api.SetRetentionRequest{Token: token, Rule: rule})
		return err
	}
	mistake := &api.RetentionRule{OlderThanMs: 1}
	wantOvertaken := func(token string) {
		t.Helper()
		if err := set(token, mistake); api.ReasonOf(shard.Explain(err)) != api.TokenExpired {
			t.Fatalf("a late request got %v", err)
		}
	}
	early := c.token(0)
	c.pass(time.Millisecond)
	fast := c.token(4 * 60_000)
	c.pass(time.Millisecond)
	must(0, set(c.token(4*60_000), mistake))
	c.pass(10 * time.Second)
	wantOvertaken(early)

	late := c.token(0)
	c.pass(time.Millisecond)
	if err := set(c.token(0), nil); err != nil {
		t.Fatalf("the correction got %v", err)
	}
	wantOvertaken(late)
	wantOvertaken(fast)
}

// A request that is as late as the node is slow looks fresh to that node, and must still be refused.
func TestASlowNodeExecutesNoLateSetting(t *testing.T) {
	c := newTestCluster(t, 1)
	set := func(token string) error {
		_, err := c.nodes[0].SetRetention(t.Context(), &api.SetRetentionRequest{Token: token})
		return err
	}
	must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{})) // a host confirms the node's clock
	late := c.token(0)
	c.pass(5 * time.Second)
	must(0, set(c.token(0)))
	c.pass(time.Second)
	c.nodes[0].skew = -6000
	if err := set(late); api.ReasonOf(shard.Explain(err)) != api.TokenExpired {
		t.Fatalf("the late request got %v", err)
	}
}

// A caller's late request must not undo its own correction, even if it is as late as that caller's clock is fast.
func TestALateSettingFromAFastClockUndoesNothing(t *testing.T) {
	bug := knownbug.Open(t, "fast-late-setting")
	const fastBy = 30_000
	c := newTestCluster(t, 1)
	set := func(token string, rule *api.RetentionRule) error {
		_, err := c.nodes[0].SetRetention(t.Context(), &api.SetRetentionRequest{Token: token, Rule: rule})
		return err
	}
	late := c.token(fastBy)
	c.pass(10 * time.Second)
	must(0, set(c.token(fastBy), nil))
	c.pass(20 * time.Second)
	err := set(late, &api.RetentionRule{OlderThanMs: 1})
	if err == nil {
		bug.Fatalf("the late request has undone its correction")
	}
	if api.ReasonOf(shard.Explain(err)) != api.TokenExpired {
		t.Fatalf("the late request got %v", err)
	}
}
