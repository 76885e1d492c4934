package enginetest

import (
	"strconv"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

// An Event is something that happens to one shard's replicas.
type Event struct {
	Name string
	// Cold says that the event must change ColdStart. Any other must leave it as it is.
	Cold bool
	Do   func()
}

// RunStarts tests engine.Shard.ColdStart through one event after another. begin
// waits for the shard to have a leader, and returns it after a successful Begin.
func RunStarts(t *testing.T, begin func() (engine.Shard, engine.Guard), events []Event) {
	t.Helper()
	seen := map[uint64]bool{0: true}
	var last uint64
	for _, event := range append([]Event{{"the founding", true, func() {}}}, events...) {
		event.Do()
		shard, guard := begin()
		now := shard.ColdStart()
		switch {
		case event.Cold && seen[now]:
			t.Fatalf("after %s, ColdStart is %d, which is zero or has been used", event.Name, now)
		case !event.Cold && now != last:
			t.Fatalf("after %s, ColdStart has changed from %d to %d", event.Name, last, now)
		}
		seen[now] = true
		last = now
		// Commit the value, as a catalog does. It does no harm here if a change of leader makes the
		// commit fail.
		_ = shard.Commit(guard, batch("cold="+strconv.FormatUint(now, 10)))()
	}
}
