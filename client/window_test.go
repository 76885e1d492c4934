package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestMostOfAnOverloadsSurplusIsNeverSent(t *testing.T) {
	const pins, every, waits = 1000, 20 * time.Millisecond, 2 * time.Second
	inVirtualTime(t, func(t *testing.T, f *fake, c *client.Client, _ *client.Host) {
		var tries atomic.Int32
		var isOver atomic.Bool
		f.inject(func(r request) bool {
			if r.name != "Pin" || isOver.Load() {
				return false
			}
			tries.Add(1)
			time.Sleep(waits)
			return r.turnAway()
		})
		pin := func() error {
			_, err := c.Raw().Pin(within(t, 5*time.Second), &api.PinRequest{Token: ids.NewToken().String(), Target: &api.PinRequest_Snapshot{Snapshot: "s0-fake"}})
			return err
		}
		var callers sync.WaitGroup
		for range pins {
			callers.Go(func() { _ = pin() })
			time.Sleep(every)
		}
		if tries.Load() > pins/4 {
			t.Errorf("%d pins, of which none could be served, took %d tries", pins, tries.Load())
		}
		isOver.Store(true)
		ended := time.Now()
		if err := pin(); api.ReasonOf(err).Retryable() && err != nil || time.Since(ended) > waits {
			t.Errorf("the next pin got %v after %v", err, time.Since(ended))
		}
		callers.Wait()
	})
}

// Each host of a large fleet makes a checkpoint a second. If all are refused, their retries must not outnumber them.
func TestCallsThatALimitRefusesAreSeldomRetried(t *testing.T) {
	const calls = 120
	inVirtualTime(t, func(t *testing.T, f *fake, c *client.Client, _ *client.Host) {
		f.inject(func(r request) bool { return r.name == "Publish" && r.refuse(api.Overloaded) })
		var callers sync.WaitGroup
		for range calls {
			request := &api.PublishRequest{Token: ids.NewToken().String(), Head: "l0-fake"}
			callers.Go(func() { _, _ = c.Raw().Publish(within(t, 5*time.Second), request) })
			time.Sleep(time.Second)
		}
		callers.Wait()
		if tries := f.count("Publish"); tries < calls || tries > calls*5/3 {
			t.Errorf("%d publishes took %d tries", calls, tries)
		}
	})
}
