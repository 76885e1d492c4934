package retention

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/store/s3"
)

func TestClocksNeedASecondWitness(t *testing.T) {
	const down = -1
	for _, c := range []struct {
		clocks []int64 // the first is the node's own
		want   int64
	}{
		{[]int64{100}, 100},
		{[]int64{900, 100, 101}, 101},
		{[]int64{100, 900, 101}, 101},
		{[]int64{1, 100, 101}, 100},
		{[]int64{900, down, 100}, 100},
		{[]int64{900, down, down}, 0},
	} {
		var urls []string
		for i := range c.clocks {
			urls = append(urls, fmt.Sprint(i))
		}
		clocks := Clocks{Self: "0", Own: func() int64 { return c.clocks[0] }, Nodes: func() []string { return urls }}
		clocks.Remote = func(_ context.Context, url string) (int64, error) {
			if reading := c.clocks[url[0]-'0']; reading != down {
				return reading, nil
			}
			return 0, errDown
		}
		if got, err := clocks.Now(t.Context()); got != c.want || (err != nil) != (c.want == 0) {
			t.Errorf("the clocks %v give the time %d, %v; want %d", c.clocks, got, err, c.want)
		}
	}
}

func (c *testCluster) setRule(rule *api.RetentionRule) {
	must(c.nodes[0].Jobs().SetRetention(c.t.Context(), &api.SetRetentionRequest{Token: c.nodes[0].begun(c.token(0)), Rule: rule, SkipTrash: true}))
	for _, n := range c.nodes {
		n.report()
	}
}

func (c *testCluster) retain(sizes Sizes) {
	for _, n := range c.nodes {
		w := c.worker(n, sizes)
		must(w.Expire(c.t.Context(), expiry.Position{}))
		must(0, w.ApplyRules(c.t.Context()))
	}
}

// The nodes of one machine, or of one time server, are all wrong together.
func TestAJumpOfEveryClockExpiresNothing(t *testing.T) {
	c := newTestCluster(t, 3)
	const tenMinutes = 600_000
	expiring := must(c.publish(c.nodes[1], "", 0, &api.PublishRequest{TtlMs: tenMinutes}))
	must(c.publish(c.nodes[2], "", 0, &api.PublishRequest{}))
	c.setRule(&api.RetentionRule{OlderThanMs: tenMinutes})
	for _, n := range c.nodes {
		n.skew = 1000 * tenMinutes
	}
	c.pass(9 * time.Minute)
	c.retain(DefaultSizes)
	// Even a worker that believes the clocks gets nowhere.
	must(c.DeleteDue(t.Context(), &api.DeleteDueRequest{Shard: 1, Snapshots: []string{expiring.Id}, NowUnixMs: c.now + 1000*tenMinutes}))
	if left := len(c.live()); left != 2 {
		t.Fatalf("expired early: %d of 2 are left", left)
	}
	c.pass(2 * time.Minute)
	c.retain(DefaultSizes)
	if left := len(c.live()); left != 0 {
		t.Fatalf("%d are left", left)
	}
}

// A new leader has only its own clock and its horizon to set against a caller's. After an
// outage the horizon is behind too, and sides with a slow caller.
func TestASlowHostAfterAnOutageLosesNothing(t *testing.T) {
	c := newTestCluster(t, 2)
	const minute = 60_000
	older := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{}))
	c.now += 30 * minute
	c.nodes[1].begin()
	c.pass(0)
	middle := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{}))
	c.pass(time.Second)
	newest := must(c.publish(c.nodes[1], "", -20*minute, &api.PublishRequest{}))
	if newest.CreatedUnixMs >= middle.CreatedUnixMs {
		t.Fatal("the slow clock had no effect")
	}
	for _, rule := range []*api.RetentionRule{{OlderThanMs: 10 * minute}, {KeepLast: 1}} {
		c.setRule(rule)
		c.retain(DefaultSizes)
		live := c.live()
		if _, found := live[newest.Id]; !found {
			t.Fatalf("expired early: under %v", rule)
		}
		if _, found := live[older.Id]; found {
			t.Fatalf("the rule %v did not run", rule)
		}
	}
}

func TestAShardThatForgotALaterExpiryDeletesNothing(t *testing.T) {
	c := newTestCluster(t, 2)
	n := c.nodes[1]
	s := must(c.publish(n, "", 0, &api.PublishRequest{TtlMs: 1000}))
	old := n.rows.Copy()
	must(n.Jobs().SetExpiry(t.Context(), &api.SetExpiryRequest{Token: n.begun(c.token(0)), Snapshot: s.Id}))
	n.salvage(old, 1)
	c.pass(time.Minute)
	_, err := c.worker(n, DefaultSizes).Expire(t.Context(), expiry.Position{})
	if len(c.live()) != 1 || err == nil {
		t.Fatalf("expired early, or gave no reason for waiting: %v", err)
	}
}

func TestARuleWithMoreSurvivorsThanMemory(t *testing.T) {
	const sandboxes = 200
	c := newTestCluster(t, 3)
	last := map[string]string{}
	for i := range 3 * sandboxes {
		labels := map[string]string{"sandbox": fmt.Sprint(i % sandboxes)}
		last[labels["sandbox"]] = must(c.publish(c.nodes[i%3], "", 0, &api.PublishRequest{Labels: labels})).Id
		c.now++
	}
	c.setRule(&api.RetentionRule{KeepLast: 1, PerLabel: "sandbox"})
	small := Sizes{Page: 50, Batch: 16, Memory: 20_000}
	scope := c.scope()
	if plan := must(Plan(t.Context(), c, small, &api.PlanRetentionRequest{}, scope)); plan.Examined != 3*sandboxes || plan.ByRule != 2*sandboxes {
		t.Fatalf("the dry run examined %d, and would delete %d", plan.Examined, plan.ByRule)
	}
	scope.Until = time.Time{}
	if plan := must(Plan(t.Context(), c, small, &api.PlanRetentionRequest{}, scope)); !plan.Incomplete {
		t.Fatal("a dry run that had no time claims to be complete")
	}
	c.retain(small)
	live := c.live()
	for _, id := range last {
		if _, found := live[id]; !found || len(live) != sandboxes {
			t.Fatalf("%d are left, and %s is among them: %v", len(live), id, found)
		}
	}
}

func TestAnAbandonedUploadCountsForAsLongAsItsURLWorks(t *testing.T) {
	if tenants.LingerFor < s3.TransferLife {
		t.Fatalf("it counts for %v, and its URL works for %v", tenants.LingerFor, s3.TransferLife)
	}
}
