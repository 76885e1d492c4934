package volume_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// slowDown delays each call of one kind.
func (h *host) slowDown(call string, by time.Duration) {
	delay := func(name string) time.Duration {
		if name != call {
			return 0
		}
		return by
	}
	h.delay.Store(&delay)
}

// With a store that takes 3 s for each request, a shard needs over 5 s to confirm a hold.
func TestAVolumeIsSavedAgainThoughHoldsTakeSecondsToConfirm(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	v := create(t, h, "vm", map[string]int64{"disk": 0})
	h.slowDown("GetHold", 4100*time.Millisecond) // the SDK gives up its first try after 4 s
	want := files{"disk": noise(block)}
	write(t, v, "disk", noise(block), 0)
	publish(t, h, v)
	write(t, v, "disk", want["disk"], 0)
	expectSnapshot(t, h.repository, publish(t, h, v), want)
}

func TestHoldsAreRecoveredThoughEachAnswerTakesSeconds(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	v := create(t, h, "vm", map[string]int64{"disk": 0})
	write(t, v, "disk", noise(block), 0)
	checkpoint, err := v.Freeze()
	must(t, err)
	h.once("send to the store", h.life.die)
	if _, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{}); err == nil {
		t.Fatal("a dead process has published")
	}
	h.slowDown("AddLayers", 2100*time.Millisecond)
	h.restart()
	eventually(t, func() error {
		if held := h.held(); len(held) > 0 {
			return fmt.Errorf("the interrupted checkpoint still holds %v", held)
		}
		return nil
	})
}
