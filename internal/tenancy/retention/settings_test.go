package retention

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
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
			req := &api.SetRetentionRequest{Token: c.nodes[0].begun(token)}
			if mistaken {
				req.Rule = &api.RetentionRule{OlderThanMs: 1}
			}
			_, err := first.Jobs().SetRetention(t.Context(), req)
			return err
		},
		"expiry": func(token string, mistaken bool) error {
			req := &api.SetExpiryRequest{Token: c.nodes[1].begun(token), Snapshot: s.Id}
			if mistaken {
				req.TtlMs = 1
			}
			_, err := c.nodes[1].Jobs().SetExpiry(t.Context(), req)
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
			req := &api.SetQuotaRequest{Token: c.nodes[0].begun(token), Scope: &api.QuotaScope{Scope: &api.QuotaScope_Namespace{}}, Quota: &api.Quota{}}
			if mistaken {
				req.Quota.Snapshots = new(int64(0))
			}
			_, err := first.Jobs().SetQuota(t.Context(), req)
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

// begun begins a change just before it is sent, so that only the token's date can show that it is late.
func (n *testNode) begun(token string) string {
	_, _ = n.BeginChange(context.Background(), &api.BeginChangeRequest{Token: token}) // if this fails, so does the change
	return token
}

// begin makes a token by a clock that is off by skew, and begins a change with it on shard 0.
func (c *testCluster) begin(skew int64, ignoreDate bool) string {
	token := c.token(skew)
	must(c.nodes[0].BeginChange(c.t.Context(), &api.BeginChangeRequest{Token: token, IgnoreDate: ignoreDate}))
	return token
}

// A change that was begun never undoes a later one, whatever the two callers' clocks say and however
// late it comes. The later one may have been begun or not. Nothing of this stays in the catalog for ever.
func TestNoClockLetsABegunChangeUndoALaterOne(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	set := func(token string, rule *api.RetentionRule) error {
		_, err := n.Jobs().SetRetention(t.Context(), &api.SetRetentionRequest{Token: c.nodes[0].begun(token), Rule: rule})
		return err
	}
	wait := func(d time.Duration) {
		c.pass(d)
		n.begin()
		n.do(func(tx *catalog.Tx) { tx.ExpireSettings(100) })
	}
	skews := []int64{-30 * 60_000, -2000, 0, 2000, 30_000, 4 * 60_000}
	for _, lateSkew := range skews {
		for _, laterSkew := range skews {
			for _, delay := range []time.Duration{0, 30 * time.Second, window - time.Minute, window + time.Minute} {
				for _, laterIsBegun := range []bool{true, false} {
					late := c.begin(lateSkew, true)
					later := c.token(laterSkew)
					if laterIsBegun {
						later = c.begin(laterSkew, false)
					}
					must(0, set(later, nil))
					wait(delay)
					must(n.BeginChange(t.Context(), &api.BeginChangeRequest{Token: late, IgnoreDate: true})) // a repeat gets no new place
					if err := set(late, &api.RetentionRule{OlderThanMs: 1}); api.ReasonOf(shard.Explain(err)) != api.TokenExpired {
						t.Fatalf("with clocks that are off by %d and %d ms, a request that was %v late got %v", lateSkew, laterSkew, delay, err)
					}
					wait(2 * window)
				}
			}
		}
	}
	for _, table := range []byte{schema.TableSetting, schema.TableOldSetting} {
		if left := n.Committed().Count(schema.Table(table), 100); left > 0 {
			t.Errorf("the table %c still has %d rows", table, left)
		}
	}
}

// A mistaken rule from a machine whose clock is fast must not stay in force until the true time has
// caught up. Any caller can correct it at once, and the late requests of both are still refused.
func TestAFastClockBlocksNoCorrection(t *testing.T) {
	for _, skew := range []int64{0, -30 * 60_000} {
		c := newTestCluster(t, 1)
		set := func(token string, rule *api.RetentionRule) error {
			_, err := c.nodes[0].Jobs().SetRetention(t.Context(), &api.SetRetentionRequest{Token: c.nodes[0].begun(token), Rule: rule})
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
		if err := set(c.begin(skew, true), nil); err != nil {
			t.Fatalf("the correction got %v", err)
		}
		wantOvertaken(late)
		wantOvertaken(fast)
	}
}

// A caller may repeat an old token whose first try never reached a node. To begin it then does not make it new.
func TestAnOldTokenThatIsBegunLateUndoesNothing(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	old := c.token(0)
	c.pass(time.Millisecond)
	must(n.Jobs().SetRetention(t.Context(), &api.SetRetentionRequest{Token: c.begin(0, false)}))
	must(n.BeginChange(t.Context(), &api.BeginChangeRequest{Token: old}))
	_, err := n.Jobs().SetRetention(t.Context(), &api.SetRetentionRequest{Token: old, Rule: &api.RetentionRule{OlderThanMs: 1}})
	if api.ReasonOf(shard.Explain(err)) != api.TokenExpired {
		t.Fatalf("the old token got %v", err)
	}
}

// A request that is as late as the node is slow looks fresh to that node, and must still be refused.
func TestASlowNodeExecutesNoLateSetting(t *testing.T) {
	c := newTestCluster(t, 1)
	set := func(token string) error {
		_, err := c.nodes[0].Jobs().SetRetention(t.Context(), &api.SetRetentionRequest{Token: c.nodes[0].begun(token)})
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
	const fastBy = 30_000
	c := newTestCluster(t, 1)
	set := func(token string, rule *api.RetentionRule) error {
		_, err := c.nodes[0].Jobs().SetRetention(t.Context(), &api.SetRetentionRequest{Token: c.nodes[0].begun(token), Rule: rule})
		return err
	}
	late := c.token(fastBy)
	c.pass(10 * time.Second)
	must(0, set(c.token(fastBy), nil))
	c.pass(20 * time.Second)
	err := set(late, &api.RetentionRule{OlderThanMs: 1})
	if api.ReasonOf(shard.Explain(err)) != api.TokenExpired {
		t.Fatalf("the late request got %v", err)
	}
}

// A late request must not undo a correction that was begun, even if its own caller did not begin it and has a
// fast clock. Such a caller is refused only for as long as its token could be from before the correction.
func TestALateSettingThatWasNotBegunUndoesNothing(t *testing.T) {
	const mostLead = 5 * time.Minute
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	s := must(c.publish(n, "", 0, &api.PublishRequest{}))
	set := func(token, snapshot string) error {
		_, err := n.SetName(t.Context(), &api.SetNameRequest{Token: token, Name: "app:latest", Snapshot: snapshot, Expected: new("")})
		return err
	}
	wait := func(d time.Duration) {
		c.pass(d)
		n.begin()
		n.do(func(tx *catalog.Tx) { tx.ExpireSettings(100) })
	}
	for _, lead := range []time.Duration{30 * time.Second, mostLead} {
		for _, correctorSkew := range []int64{-30 * 60_000, 0, 20_000} {
			for _, delay := range []time.Duration{0, lead, 2 * mostLead, window} {
				late := c.token(lead.Milliseconds())
				wait(10 * time.Second)
				must(0, set(c.begin(correctorSkew, true), ""))
				wait(delay)
				if err := set(late, s.Id); api.ReasonOf(shard.Explain(err)) != api.TokenExpired {
					t.Fatalf("a request that was %v late, from a clock that is %v fast, got %v", delay, lead, err)
				}
				wait(mostLead)
				must(0, set(c.token(0), ""))
				wait(2 * window)
			}
		}
	}
}

// Of two requests that were not begun, nothing says which is the late one. So neither may overwrite anything.
func TestASettingThatWasNotBegunOverwritesNothing(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	s := must(c.publish(n, "", 0, &api.PublishRequest{}))
	other := must(c.publish(n, "", 0, &api.PublishRequest{}))
	must(n.SetName(t.Context(), &api.SetNameRequest{Token: c.token(0), Name: "app:latest", Snapshot: s.Id}))
	c.pass(time.Second)
	wantRefused := func(_ any, err error) {
		t.Helper()
		if !errors.Is(err, schema.NotBegun) || api.ReasonOf(shard.Explain(err)) != api.TokenExpired {
			t.Errorf("got %v", err)
		}
	}
	everyNamespace := &api.QuotaScope{Scope: &api.QuotaScope_Namespace{}}
	wantRefused(n.Jobs().SetRetention(t.Context(), &api.SetRetentionRequest{Token: c.token(30_000), Rule: &api.RetentionRule{OlderThanMs: 1}}))
	wantRefused(n.Jobs().SetExpiry(t.Context(), &api.SetExpiryRequest{Token: c.token(0), Snapshot: s.Id, TtlMs: 1}))
	wantRefused(n.Jobs().SetQuota(t.Context(), &api.SetQuotaRequest{Token: c.token(0), Scope: everyNamespace, Quota: &api.Quota{}}))
	wantRefused(n.SetName(t.Context(), &api.SetNameRequest{Token: c.token(0), Name: "app:latest", Snapshot: other.Id}))
	wantRefused(n.SetName(t.Context(), &api.SetNameRequest{Token: c.token(0), Name: "app:latest"}))
	must(n.SetName(t.Context(), &api.SetNameRequest{Token: c.token(0), Name: "app:latest", Expected: &s.Id}))
}
