package arbiter

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

type setClock struct{ now time.Duration }

func (c *setClock) Wall() time.Time          { return time.Unix(1e9, 0).Add(c.now) }
func (c *setClock) Monotonic() time.Duration { return c.now }

func TestAShardThatHasSleptKnowsTheTimeAndWakesOnlyForAChange(t *testing.T) {
	var clock setClock
	var rest task.Rest
	order, err := Begin(t.Context(), memory.New(), Settings{Clock: &clock, TokenWindow: time.Hour, Rest: &rest})
	if err != nil {
		t.Fatal(err)
	}
	commit := func(decide func(*catalog.Tx)) {
		order.Decide(decide, func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		})
		group := order.Cut()
		order.Complete(group, group.Wait())
	}
	commit(func(tx *catalog.Tx) { tx.State.Horizon = tx.Env.Now - tx.Env.Window })
	rest.Begin(rest.Stirs())
	clock.now += 9 * time.Second
	commit(func(tx *catalog.Tx) {
		if lag := tx.Env.Now - tx.State.Reached(tx.Env.Window); lag != 0 {
			t.Errorf("the horizon is %d ms behind", lag)
		}
	})
	if !rest.Resting() {
		t.Error("a read has woken the shard")
	}
	commit(func(tx *catalog.Tx) { recovery.Pause(tx, "a test") })
	if rest.Resting() {
		t.Error("the shard sleeps after a change")
	}
}
