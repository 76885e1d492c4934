package cache

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
)

func always() bool { return true }

// readScattered reads one chunk in each megabyte, guessing around it as an agent does, and returns what was fetched.
func (s *store) readScattered(t *testing.T, c *Cache) (fetched int64) {
	chain, err := c.OpenChain(t.Context(), s)
	check(t, err)
	s.fetched.Store(0)
	for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(len(s.want) / mib) {
		at := int64(number) * mib
		chain.Guess(t.Context(), "disk", layer.Extent{Offset: at, Length: mib})
		check(t, s.read(t, chain.File(t.Context(), "disk"), at, layer.ChunkSize))
	}
	c.waitUntilIdle()
	return s.fetched.Load()
}

func TestAStrainedHostStopsGuessesThatGoUnused(t *testing.T) {
	const size = 48 * mib
	const needed = size / mib * layer.ChunkSize
	s := newStore(t, size, 1)
	for name, c := range map[string]struct {
		options     Options
		slowsDown   bool
		least, most int64
	}{
		"idle":        {Options{}, false, size * 9 / 10, size},
		"busy cores":  {Options{IsBusy: always}, false, needed, size * 3 / 4},
		"a full link": {Options{NoHedging: true}, true, needed, size / 2},
		"small cache": {Options{DiskBytes: 6 * mib}, false, needed, size / 2},
	} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			s.requests.Store(0)
			s.before = func(ctx context.Context) error {
				if c.slowsDown && s.requests.Load() > 1 {
					time.Sleep(10 * roundTrip)
				}
				return delayed(ctx)
			}
			if fetched := s.readScattered(t, newCache(t, dir, c.options)); fetched < c.least || fetched > c.most {
				t.Errorf("%s: reading %d KiB fetched %d", name, needed>>10, fetched>>10)
			}
		})
	}
}

// A VM that has missed nothing yet has earned no guess, so this bounds what busy cores alone allow.
func TestBusyCoresAllowNoGuessesThatNoMissHasEarned(t *testing.T) {
	const size = 48 * mib
	s, dir := newStore(t, size, 1), t.TempDir()
	s.before = delayed
	synctest.Test(t, func(t *testing.T) {
		c := newCache(t, dir, Options{IsBusy: always})
		chain, err := c.OpenChain(t.Context(), s)
		check(t, err)
		s.fetched.Store(0)
		for at := int64(0); at < size; at += mib {
			chain.Guess(t.Context(), "disk", layer.Extent{Offset: at, Length: mib})
		}
		c.waitUntilIdle()
		if fetched := s.fetched.Load(); fetched > maxCredit {
			t.Errorf("guesses alone fetched %d KiB", fetched>>10)
		}
	})
}

func TestRelativesFetchAChunkOnce(t *testing.T) {
	const size = 4 * mib
	s, dir := newStore(t, size, 1), t.TempDir()
	s.before = delayed
	synctest.Test(t, func(t *testing.T) {
		c := newCache(t, dir, Options{NoHedging: true})
		var relatives []*Chain
		for range 8 {
			chain, err := c.OpenChain(t.Context(), s)
			check(t, err)
			relatives = append(relatives, chain)
		}
		s.fetched.Store(0)
		var running sync.WaitGroup
		for _, chain := range relatives {
			time.Sleep(roundTrip / 3)
			running.Go(func() {
				if err := s.read(t, chain.File(t.Context(), "disk"), 0, size); err != nil {
					t.Error(err)
				}
			})
		}
		running.Wait()
		c.waitUntilIdle()
		if s.fetched.Load() != size {
			t.Errorf("eight relatives fetched %d bytes", s.fetched.Load())
		}
	})
}

func TestBusyCoresCostARandomReaderOfMostChunksFewRequests(t *testing.T) {
	const size, chunks = 48 * mib, 48 * mib / layer.ChunkSize
	s, dir := newStore(t, size, 1), t.TempDir()
	trips := s.roundTrips(t, func(t *testing.T) {
		chain, err := newCache(t, dir, Options{IsBusy: always}).OpenChain(t.Context(), s)
		check(t, err)
		f := chain.File(t.Context(), "disk")
		for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(chunks)[:chunks*4/5] {
			at := int64(number) * layer.ChunkSize
			chain.Guess(t.Context(), "disk", layer.Extent{Offset: at / aroundSize * aroundSize, Length: aroundSize})
			check(t, s.read(t, f, at, pageSize))
		}
	})
	if trips > chunks/12 {
		t.Errorf("reading most of %d chunks took %d round trips", chunks, trips)
	}
}

func TestAStrainedHostStillReadsAheadOfAReaderThatUsesIt(t *testing.T) {
	const size, step = 32 * mib, 128 << 10
	s := newStore(t, size, 1)
	trips := s.roundTrips(t, func(t *testing.T) {
		_, f := s.open(t, Options{IsBusy: always})
		for at := int64(0); at < size; at += step {
			check(t, s.read(t, f, at, step))
		}
	})
	if trips > size/step/8 {
		t.Errorf("%d reads took %d round trips", size/step, trips)
	}
}

func TestStragglersDoNotFillALinkAndAQueueDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l link
		for i := range 100 {
			took := roundTrip
			if i%5 == 4 {
				took = time.Second
			}
			l.observeStore(mib, took)
		}
		if l.isTight() {
			t.Error("a straggler in five filled the link")
		}
		for range 10 {
			l.observeStore(mib, 10*roundTrip)
		}
		if !l.isFull() {
			t.Error("ten late requests in a row did not")
		}
		time.Sleep(10 * roundTrip)
		if l.isFull() || !l.isTight() {
			t.Error("an idle link stays full, or is at once free for guesses")
		}
		time.Sleep(time.Second)
		if l.isTight() {
			t.Error("a short burst keeps guesses away for long")
		}
	})
}

// renamed returns the same bytes as other layers.
func (s *store) renamed(prefix string) *store {
	other := &store{objects: s.objects, want: s.want}
	for _, l := range s.layers {
		other.layers = append(other.layers, &api.Layer{Id: prefix + l.Id, Spec: l.Spec})
	}
	return other
}

func TestAStalledLayerHoldsUpNoReadOrPrefetchOfAnother(t *testing.T) {
	sick := newStore(t, 80*mib, 1)
	well := sick.renamed("well")
	synctest.Test(t, func(t *testing.T) {
		c := newCache(t, "", Options{NoHedging: true, IsBusy: always, ReadAhead: -1})
		stalled, err := c.OpenChain(t.Context(), sick)
		check(t, err)
		sick.before = func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
		go stalled.Prefetch(t.Context(), "disk", []layer.Extent{{Length: 16 * mib}}, Soon)
		synctest.Wait()
		for at := int64(16 * mib); at < 80*mib; at += 16 * block {
			go stalled.ReadAt(t.Context(), "disk", make([]byte, block), at)
		}
		time.Sleep(stallTime + time.Millisecond)

		well.before = delayed
		began := time.Now()
		chain, err := c.OpenChain(t.Context(), well)
		check(t, err)
		check(t, well.read(t, chain.File(t.Context(), "disk"), 40*mib, block))
		check(t, chain.Prefetch(t.Context(), "disk", []layer.Extent{{Length: 16 * mib}}, Soon))
		if took := time.Since(began); took != 3*roundTrip {
			t.Errorf("an open, a read and a prefetch took %v", took)
		}
	})
}

// emptyHanded is a throng of hosts that have nothing.
type emptyHanded struct{ noPeers }

func (emptyHanded) Readers(context.Context, *Source, int, bool) int { return throng }

func TestInAThrongOnlyARelayGuesses(t *testing.T) {
	const size = 16 * mib
	s := newStore(t, size, 1)
	c := newCache(t, t.TempDir(), Options{Peers: emptyHanded{}, NoHedging: true})
	if fetched, needed := s.readScattered(t, c), int64(size/mib*layer.ChunkSize); fetched != needed {
		t.Errorf("reading %d KiB fetched %d", needed>>10, fetched>>10)
	}

	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) { // no request is late here, so the link has room
		chain, err := newCache(t, dir, Options{Peers: emptyHanded{}}).OpenChain(t.Context(), s)
		check(t, err)
		s.fetched.Store(0)
		check(t, chain.Relay(t.Context(), 0, mib+pageSize, pageSize))
		if s.fetched.Load() != window {
			t.Errorf("relaying a page fetched %d bytes", s.fetched.Load())
		}
	})
}
