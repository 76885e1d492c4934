package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// someRetries take a client several seconds, while no call is answered.
const someRetries = 25

// At its limit on holds, a shard refuses pins until one is released. So a release must not queue behind them.
func TestRefusedPinsHoldUpNoRelease(t *testing.T) {
	const pins = 512 // as many as a lane has in flight
	inVirtualTime(t, func(t *testing.T, f *fake, _ *client.Client, host *client.Host) {
		held, err := host.Pin(patient(t), snapshot)
		check(t, err)
		// This is what a shard does at its limit on holds (internal/shard/hold_limit.go).
		f.inject(func(r request) bool { return r.name == "Pin" && f.count("Release") == 0 && r.refuse(api.Overloaded) })

		ctx, cancel := context.WithCancel(t.Context())
		var waiting sync.WaitGroup
		defer waiting.Wait()
		defer cancel()
		for range pins {
			waiting.Go(func() { _, _ = host.Pin(ctx, snapshot) })
		}
		eventually(t, "the pins have been refused", func() bool { return f.count("Pin") > pins+someRetries })

		err = held.Release(within(t, 15*time.Second))
		if sent := f.count("Release"); sent == 0 {
			t.Fatalf("a healthy shard was sent no release in 15 s, while it refused %d pins for want of one: %v", f.count("Pin")-1, err)
		}
		check(t, err)
	})
}
