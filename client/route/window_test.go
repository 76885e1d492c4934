package route

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestAWindowHoldsBackOnlyItsTenantsBeginningsOnItsShard(t *testing.T) {
	var ws windows
	loud, quiet := &api.CreateSandboxRequest{Name: "loud/a"}, &api.CreateSandboxRequest{Name: "quiet/a"}
	ws.open(1, loud, 1)
	if ws.find(target{shard: 1, lane: beginnings}, quiet) != nil || ws.find(target{shard: 2, lane: beginnings}, loud) != nil {
		t.Error("another tenant or shard is held back")
	}
	if ws.find(target{shard: 1}, loud) != nil {
		t.Error("a call that goes on with a life is held back")
	}
	for _, step := range []struct {
		outcome      outcome
		times, width int
	}{{turnedAway, 3, 1}, {answered, 2 * answersForASlot, 3}, {unknown, 5, 3}, {turnedAway, 1, 2}} {
		var w *window
		for range step.times {
			w = ws.find(target{shard: 1, lane: beginnings}, loud)
			if err := ws.enter(t.Context(), w, time.Now()); err != nil {
				t.Fatal(err)
			}
			ws.leave(w, step.outcome)
		}
		if w.countFree() != step.width || w.calls != 0 {
			t.Errorf("after %+v it has %d slots and %d calls", step, w.countFree(), w.calls)
		}
	}
}
