package cache

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestAHostThatIsToldToSlowDownSendsLittleMoreThanIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests, perSecond = 200, 10
		limit := rate.NewLimiter(perSecond, perSecond)
		window := newStoreWindow()
		began := time.Now()
		var refusals atomic.Int64
		var running sync.WaitGroup
		for range requests {
			running.Go(func() {
				for time.Sleep(roundTrip); !limit.Allow(); time.Sleep(roundTrip) {
					refusals.Add(1)
					window.refused(t.Context(), Soon)
				}
				window.served()
			})
		}
		running.Wait()
		if took := time.Since(began); refusals.Load() > 2*requests || took > 2*requests*time.Second/perSecond {
			t.Errorf("the store refused %d requests, and all were served after %v", refusals.Load(), took)
		}
	})
}

func TestANarrowWindowDelaysPrefetchesButNoFirstRead(t *testing.T) {
	s := newStore(t, 4*mib, 1)
	synctest.Test(t, func(t *testing.T) {
		s.before = delayed
		c := newCache(t, "", Options{})
		chain, err := c.OpenChain(t.Context(), s)
		check(t, err)
		c.fetcher.window.scale(0)
		began := time.Now()
		check(t, s.read(t, chain.File(t.Context(), "disk"), 0, block))
		if took := time.Since(began); took != roundTrip {
			t.Errorf("a read took %v", took)
		}
		check(t, chain.Prefetch(t.Context(), "disk", everything(s), Soon))
		if took := time.Since(began); took < time.Second {
			t.Errorf("a prefetch took only %v", took)
		}
	})
}
