package cache

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
)

const roundTrip = 20 * time.Millisecond

func delayed(context.Context) error {
	time.Sleep(roundTrip)
	return nil
}

func everything(s *store) []layer.Extent { return []layer.Extent{{Length: int64(len(s.want))}} }

func TestASmallLayerIsOpenedAndReadWithOneRequest(t *testing.T) {
	s := newStore(t, 200<<10, 20)
	if stats := s.readAll(t, t.TempDir(), Options{}); stats.Requests != 20 {
		t.Errorf("20 layers took %+v", stats)
	}
}

func TestFiftyForksFetchWhatOneDoes(t *testing.T) {
	s := newStore(t, 16*mib, 10)
	fetched := func(forks int) int64 {
		c := newCache(t, t.TempDir(), Options{MemoryBytes: 4 * mib})
		s.before = func(context.Context) error { time.Sleep(time.Millisecond); return nil }
		var running sync.WaitGroup
		for seed := range uint64(forks) {
			running.Go(func() {
				chain, err := c.OpenChain(t.Context(), s)
				if err != nil {
					t.Error(err)
					return
				}
				running.Go(func() { _ = chain.Prefetch(t.Context(), "disk", everything(s), Background) })
				random := rand.New(rand.NewPCG(seed, 0))
				for range 20 {
					_ = s.read(t, chain.File(t.Context(), "disk"), random.Int64N(16*mib/block)*block, block)
				}
			})
		}
		running.Wait()
		c.waitUntilIdle()
		return c.Stats().FetchedBytes
	}
	one := fetched(1)
	fifty := fetched(50)
	t.Logf("one fork fetched %d bytes, and fifty %d", one, fifty)
	if fifty > one*11/10 {
		t.Fail()
	}
}

func TestAFillTakesFewLargeRequestsAndHoldsUpNoFault(t *testing.T) {
	s := newStore(t, 80*mib, 1)
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s.before = delayed
		c := newCache(t, dir, Options{})
		chain, err := c.OpenChain(t.Context(), s)
		check(t, err)
		s.requests.Store(0)
		s.fetched.Store(0)
		began := time.Now()
		var fills sync.WaitGroup
		for _, half := range []int64{0, 40 * mib} {
			fills.Go(func() {
				_ = chain.Prefetch(t.Context(), "disk", []layer.Extent{{Offset: half, Length: 40 * mib}}, Background)
			})
		}
		synctest.Wait()
		// Four large requests fit. Each fill also has a small last one, which may have come first.
		if n, size := s.requests.Load(), (s.fetched.Load()+mib/2)/mib; n > 6 || size != 32 {
			t.Errorf("two fills began with %d requests for %d MiB", n, size)
		}
		check(t, s.read(t, chain.File(t.Context(), "disk"), 79*mib, block))
		if took := time.Since(began); took != roundTrip {
			t.Errorf("a fault took %v", took)
		}
		fills.Wait()
		filled := s.requests.Load()
		check(t, s.read(t, chain.File(t.Context(), "disk"), 0, 80*mib))
		if filled > 14 || s.requests.Load() != filled {
			t.Errorf("the fills took %d requests, and reading then took %d", filled, s.requests.Load()-filled)
		}
	})
}

func TestAFaultHedgesAStragglingPrefetch(t *testing.T) {
	s := newStore(t, mib, 1)
	synctest.Test(t, func(t *testing.T) {
		s.before = delayed
		c := newCache(t, "", Options{})
		chain, err := c.OpenChain(t.Context(), s)
		check(t, err)
		var stalled atomic.Bool
		s.before = func(ctx context.Context) error {
			if stalled.CompareAndSwap(false, true) {
				<-ctx.Done()
				return ctx.Err()
			}
			return delayed(ctx)
		}
		go chain.Prefetch(t.Context(), "disk", []layer.Extent{{Length: mib / 2}}, Soon)
		synctest.Wait()
		began := time.Now()
		var faults sync.WaitGroup
		for range 10 {
			faults.Go(func() { _ = s.read(t, chain.File(t.Context(), "disk"), 0, block) })
		}
		faults.Wait()
		if took := time.Since(began); took > 200*time.Millisecond || c.Stats().Hedges != 1 {
			t.Errorf("ten faults on one page took %v, and %+v", took, c.Stats())
		}
	})
}

func TestHedgesAddLittleWhenTheStoreIsSlowForAll(t *testing.T) {
	s := newStore(t, 40*mib, 1)
	synctest.Test(t, func(t *testing.T) {
		s.before = delayed
		c := newCache(t, "", Options{})
		chain, err := c.OpenChain(t.Context(), s)
		check(t, err)
		s.before = func(context.Context) error { time.Sleep(5 * time.Second); return nil }
		check(t, chain.Prefetch(t.Context(), "disk", everything(s), Soon))
		if stats := c.Stats(); stats.FetchedBytes > 43*mib {
			t.Errorf("40 MiB took %+v", stats)
		}
	})
}

func TestTheEndOfOneHoldFailsNoReadOfAnother(t *testing.T) {
	s := newStore(t, mib, 1)
	fenced := &store{layers: s.layers, objects: s.objects, want: s.want}
	synctest.Test(t, func(t *testing.T) {
		c := newCache(t, "", Options{})
		first, err := c.OpenChain(t.Context(), fenced)
		check(t, err)
		second, err := c.OpenChain(t.Context(), s)
		check(t, err)
		fenced.before = func(ctx context.Context) error { return errors.Join(delayed(ctx), client.ErrReleased) }
		failed := make(chan error, 1)
		go func() { failed <- s.read(t, first.File(t.Context(), "disk"), 0, block) }()
		synctest.Wait()
		check(t, s.read(t, second.File(t.Context(), "disk"), 0, block))
		if err := <-failed; !errors.Is(err, client.ErrReleased) {
			t.Errorf("the fenced chain got %v", err)
		}
	})
}

// A reader that is held up between looking at the disk and claiming pages has an old view of the disk.
func TestPagesThatArriveAfterAReaderHasLookedAreNotFetchedAgain(t *testing.T) {
	s := newStore(t, mib, 1)
	c := newCache(t, t.TempDir(), Options{MemoryBytes: -1, NoHedging: true})
	chain, err := c.OpenChain(t.Context(), s)
	check(t, err)
	w := chain.want(0, span{0, mib / 2}, Soon)
	oldView := c.disk.read(w.object.id, w.span, nil)
	check(t, s.read(t, chain.File(t.Context(), "disk"), 0, block))
	c.waitUntilIdle()
	s.fetched.Store(0)
	_, err = c.fetcher.claim(w, 0, oldView)
	check(t, err)
	c.waitUntilIdle()
	if s.fetched.Load() != mib/2-window {
		t.Errorf("it fetched %d bytes", s.fetched.Load())
	}
}
