package volume_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// newSlowableHost returns a host that has no mux connection, so that slowDown reaches all its calls.
func newSlowableHost(t *testing.T) *host {
	h := newHost(t, startRepository(t, 1, 1))
	h.slowDown(0)
	h.restart()
	return h
}

// slowDown delays each call of some kinds.
func (h *host) slowDown(by time.Duration, calls ...string) {
	delay := func(name string) time.Duration {
		if !slices.Contains(calls, name) {
			return 0
		}
		return by
	}
	h.delay.Store(&delay)
}

// With a store that takes 3 s for each request, a shard needs over 5 s to confirm a hold.
func TestAVolumeIsSavedAgainThoughHoldsTakeSecondsToConfirm(t *testing.T) {
	t.Parallel()
	h := newSlowableHost(t)
	v := create(t, h, "vm", map[string]int64{"disk": 0})
	h.slowDown(5100*time.Millisecond, "GetHold")
	want := files{"disk": noise(block)}
	write(t, v, "disk", noise(block), 0)
	publish(t, h, v)
	write(t, v, "disk", want["disk"], 0)
	expectSnapshot(t, h.repository, publish(t, h, v), want)
}

func TestHoldsAreRecoveredThoughEachAnswerTakesSeconds(t *testing.T) {
	t.Parallel()
	h := newSlowableHost(t)
	v := create(t, h, "vm", map[string]int64{"disk": 0})
	write(t, v, "disk", noise(block), 0)
	checkpoint, err := v.Freeze()
	must(t, err)
	h.once("send to the store", h.life.die)
	if _, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{}); err == nil {
		t.Fatal("a dead process has published")
	}
	h.slowDown(2100*time.Millisecond, "AddLayers")
	h.restart()
	eventually(t, func() error {
		if held := h.held(); len(held) > 0 {
			return fmt.Errorf("the interrupted checkpoint still holds %v", held)
		}
		return nil
	})
}

// A call that takes 11 s is answered only at the SDK's third try, after 23 s.
func TestRollCallsAndSchedulesEndThoughAnswersTakeLong(t *testing.T) {
	t.Parallel()
	h := newSlowableHost(t)
	v := create(t, h, "vm", map[string]int64{"disk": 0})
	write(t, v, "disk", noise(block), 0)
	publish(t, h, v)
	h.slowDown(11*time.Second, "GetHold", "GetSnapshot")
	checks := map[string]func() error{
		"the roll call": h.CheckForRollCall,
		"the schedule": func() error {
			_, err := v.Unsaved.NeedsCheckpoint(h.ctx())
			return err
		},
	}
	var group sync.WaitGroup
	for name, check := range checks {
		group.Go(func() {
			var err error
			for range 4 {
				if err = check(); err == nil {
					return
				}
			}
			t.Errorf("the catalog answers every call, and %s gets: %v", name, err)
		})
	}
	group.Wait()
}
