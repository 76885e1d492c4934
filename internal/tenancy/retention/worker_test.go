package retention

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
)

// A pass that has waited for a shard, as during a change of leader, is followed by no longer a pause than any other.
func TestAStallDoesNotLengthenThePauseAfterAPass(t *testing.T) {
	const stall = 20 * time.Second
	for _, stalled := range []string{"ReadRetention", "ListShardSnapshots", "CheckKept", "DeleteDue"} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 1)
			for range 2 {
				must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{}))
				c.pass(time.Second)
			}
			c.setRule(&api.RetentionRule{KeepLast: 1})
			c.around = func(_ *testNode, name string, call func() error) error {
				if name != stalled {
					return call()
				}
				c.around = nil
				time.Sleep(stall)
				return errDown
			}
			w := c.worker(c.nodes[0], DefaultSizes)
			w.Interval = time.Second
			w.Log = slog.New(slog.DiscardHandler)
			ctx, cancel := context.WithTimeout(t.Context(), stall+3*w.Interval)
			defer cancel()
			w.keepApplyingRules(ctx)
			if c.around != nil || len(c.live()) != 1 {
				t.Errorf("three intervals after a stall in %s, %d snapshots are left", stalled, len(c.live()))
			}
		})
	}
}

// No two calls in a row succeed, as if the store lost every other reply. The second shard is down for good.
func TestARuleIsAppliedAlthoughEveryOtherCallFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 2)
		must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{}))
		c.pass(48 * time.Hour)
		c.setRule(&api.RetentionRule{OlderThanMs: 1000})
		fails := false
		c.around = func(to *testNode, _ string, call func() error) error {
			if to != c.nodes[0] {
				return errDown
			}
			if fails = !fails; fails {
				return errDown
			}
			return call()
		}
		for _, n := range c.nodes {
			w := c.worker(n, DefaultSizes)
			w.Interval = time.Minute
			w.Log = slog.New(slog.DiscardHandler)
			ctx, cancel := context.WithTimeout(t.Context(), w.Interval/10+2*retryFor)
			w.keepApplyingRules(ctx)
			cancel()
		}
		if len(c.live()) != 0 {
			t.Error("one pass has not deleted the snapshot")
		}
	})
}

func TestAPassThatDeletesMuchNeedsNoLongPause(t *testing.T) {
	w := Worker{Interval: time.Second}
	for _, c := range []struct{ took, listed, want time.Duration }{{5, 5, 20}, {15, 5, 10}, {60, 5, 1}} {
		if got := w.pauseAfter(c.took*time.Second, c.listed*time.Second); got != c.want*time.Second {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
