package registry

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// A release that is dated in the future keeps the next push from displacing its snapshot.
func TestTheWaitToJoinPutsNoClockAhead(t *testing.T) {
	const now, window, waited = 1_000_000, 1000, 5000
	tx := catalog.NewTx(nil, &schema.State{}, schema.Env{Shard: 1, Now: now, Uptime: waited, Window: window})
	Join(tx, "secret", 2, now-window)
	tx.Env.Now += 7
	tx.Env.Uptime += 7
	if tx.Carried() != tx.Env.Now {
		t.Fatalf("the carried time is %d ms ahead", tx.Carried()-tx.Env.Now)
	}
}
