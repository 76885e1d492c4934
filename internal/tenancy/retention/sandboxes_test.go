package retention

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
)

// applyToOwn makes a pass over a worker's own sandboxes, and returns how often it has made each call to each shard.
func (c *testCluster) applyToOwn(w *Worker) map[string]int {
	calls := map[string]int{}
	c.around = func(to *testNode, name string, call func() error) error {
		calls[fmt.Sprint(name, " ", to.ID)]++
		return call()
	}
	defer func() { c.around = nil }()
	watches, now, err := w.sandboxWatches(c.t.Context())
	must(0, err)
	for _, m := range watches {
		must(0, w.applyToSandboxes(c.t.Context(), c, m, now))
	}
	return calls
}

func TestAShardKeepsTheLastCheckpointsByItself(t *testing.T) {
	c := newTestCluster(t, 3)
	template := must(c.publish(c.nodes[2], "", 0, &api.PublishRequest{}))
	var boxes []*testSandbox
	for range 20 {
		box := c.newSandbox(1)
		box.head = template.Head
		box.save(nil)
		box.save(nil)
		boxes = append(boxes, box)
	}
	c.setRule(&api.RetentionRule{KeepLast: 2})
	w := c.worker(c.nodes[1], DefaultSizes)
	want := func(when, calls string) {
		t.Helper()
		if got := fmt.Sprint(c.applyToOwn(w)); got != calls || len(c.live()) != 41 {
			t.Errorf("%s, a pass has left %d snapshots, with the calls %s", when, len(c.live()), got)
		}
	}
	want("at first", "map[ReadRetention 0:1]")
	want("with no change", "map[]")
	const deleting = "map[CheckKept 1:1 ConfirmSuccessors 1:1 DeleteDue 1:1 ListShardSnapshots 1:1 ReadRetention 0:2]"
	for _, box := range boxes {
		box.save(nil)
	}
	want("after checkpoints", deleting)
	boxes[3].save(nil)
	w = c.worker(c.nodes[1], DefaultSizes)
	want("under a new leader", deleting)
	c.pass(time.Hour)
	want("when a full pass is due", "map[]")
}

// The rounds are smaller than the backlog, and each fails once.
func TestAShardCatchesUpInRounds(t *testing.T) {
	c := newTestCluster(t, 1)
	for range 30 {
		box := c.newSandbox(0)
		for range 3 {
			box.save(nil)
		}
	}
	c.setRule(&api.RetentionRule{KeepLast: 1})
	w := c.worker(c.nodes[0], Sizes{Page: 5, Batch: 1, Memory: 1 << 20})
	w.restPerSnapshot = longestRest
	for _, failing := range []string{"ReadRetention", "ListShardSnapshots", "CheckKept", "DeleteDue"} {
		calls := 0
		c.around = func(_ *testNode, name string, call func() error) error {
			if name == failing {
				calls++
			}
			if name == failing && calls > 2 {
				return errDown
			}
			return call()
		}
		if err := w.ApplyRules(t.Context()); err == nil {
			t.Errorf("a pass has not noticed that %s fails", failing)
		}
	}
	c.applyToOwn(w)
	if left := len(c.live()); left != 30 {
		t.Errorf("30 sandboxes have %d checkpoints", left)
	}
}

func TestAWorkerKeepsApplyingARuleToItsSandboxes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 1)
		box := c.newSandbox(0)
		c.setRule(&api.RetentionRule{KeepLast: 1})
		w := c.worker(c.nodes[0], DefaultSizes)
		w.Interval = time.Minute
		w.Log = slog.New(slog.DiscardHandler)
		for range 3 {
			box.save(nil)
			last := box.save(nil)
			ctx, cancel := context.WithTimeout(t.Context(), w.Interval)
			w.keepApplyingToSandboxes(ctx)
			cancel()
			c.wantLeft(last)
		}
	})
}
