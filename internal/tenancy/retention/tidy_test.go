package retention

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
)

type countingArbiter struct {
	arbiter.Arbiter
	decisions int
}

func (a *countingArbiter) Do(ctx context.Context, priority arbiter.Priority, decide func(*catalog.Tx)) error {
	a.decisions++
	return a.Arbiter.Do(ctx, priority, decide)
}

func TestManySandboxesLeaveTheTrashInOneDecision(t *testing.T) {
	const sandboxes = 100
	c := newTestCluster(t, 1)
	for i := range sandboxes {
		box := c.newSandbox(0)
		box.save(nil)
		if i == sandboxes/2 { // This one takes several decisions by itself.
			for range 70 {
				box.head = ""
				box.save(nil)
			}
		}
		c.deleteSandbox(box.next.Sandbox, time.Minute)
	}
	kept := c.newSandbox(0)
	head := kept.save(nil)
	c.deleteSandbox(kept.next.Sandbox, 24*time.Hour)
	c.pass(time.Hour)

	n := c.nodes[0]
	counting := &countingArbiter{Arbiter: n}
	n.Arbiter = counting
	must(n.SandboxTasks(c.worker(n, DefaultSizes).Now, window)[0].Step(t.Context()))
	c.wantLeft(head)
	if counting.decisions > sandboxes/10 {
		t.Errorf("%d sandboxes took %d decisions", sandboxes, counting.decisions)
	}
}
