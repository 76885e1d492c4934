package cache

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
)

const (
	block = layer.BlockSize
	mib   = 1 << 20
)

// A store is a chain in memory, with one file.
type store struct {
	layers  []*api.Layer
	objects [][]byte
	want    []byte // the file

	before            func(context.Context) error // each request
	requests, fetched atomic.Int64
}

func (s *store) Chain() []*api.Layer { return s.layers }

func (s *store) ReadRange(ctx context.Context, i int, p []byte, offset int64) error {
	s.requests.Add(1)
	s.fetched.Add(int64(len(p)))
	if s.before != nil {
		if err := s.before(ctx); err != nil {
			return err
		}
	}
	copy(p, s.objects[i][offset:])
	return nil
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newStore makes a file of random bytes. Layer i rewrites block i of every 64,
// so that each 256 KiB has a piece of every layer; one layer writes zeros.
func newStore(t *testing.T, size int64, depth int) *store {
	s := &store{want: make([]byte, size)}
	random := rand.NewChaCha8([32]byte{})
	for i := range depth {
		in := layer.Input{Name: "disk", Size: size, Data: bytes.NewReader(s.want), Whole: i == 0}
		for at := int64(i) * block; i > 0 && at+block <= size; at += 64 * block {
			in.Extents = append(in.Extents, layer.Extent{Offset: at, Length: block})
		}
		if i == 0 {
			in.Extents = []layer.Extent{{Length: size}}
		}
		for _, e := range in.Extents {
			clear(s.want[e.Offset:][:e.Length])
			if i != 7 {
				_, _ = random.Read(s.want[e.Offset:][:e.Length])
			}
		}
		object, err := layer.Builder{NewScratch: scratchIn(t)}.Build(t.Context(), in)
		check(t, err)
		s.add(t, object)
	}
	return s
}

func scratchIn(t testing.TB) func() (layer.Scratch, error) {
	dir := t.TempDir()
	return func() (layer.Scratch, error) {
		scratch, err := os.CreateTemp(dir, "")
		t.Cleanup(func() { scratch.Close() })
		return scratch, err
	}
}

func (s *store) add(t testing.TB, object *layer.Object) {
	data := make([]byte, object.Size)
	_, err := object.ReadAt(data, 0)
	check(t, err)
	s.objects = append(s.objects, data)
	s.layers = append(s.layers, &api.Layer{Id: fmt.Sprint(len(s.layers)), Spec: &api.LayerSpec{Kind: object.Kind, Size: object.Size}})
}

// open reads the store through a cache that has only memory.
func (s *store) open(t *testing.T, o Options) (*Cache, *io.SectionReader) {
	return s.openIn(t, "", o)
}

func newCache(t *testing.T, dir string, o Options) *Cache {
	o.Log = slog.New(slog.DiscardHandler)
	c, err := Open(dir, o)
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func (s *store) openIn(t *testing.T, dir string, o Options) (*Cache, *io.SectionReader) {
	c := newCache(t, dir, o)
	chain, err := c.OpenChain(t.Context(), s)
	check(t, err)
	s.requests.Store(0)
	s.fetched.Store(0)
	return c, chain.File(t.Context(), "disk")
}

// read fails the test on wrong bytes, and returns any error.
func (s *store) read(t *testing.T, f io.ReaderAt, offset, length int64) error {
	got := bytes.Repeat([]byte{0xff}, int(length))
	n, err := f.ReadAt(got, offset)
	if !bytes.Equal(got[:n], s.want[offset:][:n]) || err == nil && n != len(got) {
		t.Errorf("%d bytes at %d are wrong", length, offset)
	}
	return err
}

// roundTrips runs f on a fake clock, on which each request takes one second and
// all else takes none. So the seconds are the most requests in a row.
func (s *store) roundTrips(t *testing.T, f func(*testing.T)) (n int) {
	s.before = func(context.Context) error { time.Sleep(time.Second); return nil }
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		f(t)
		n = int(time.Since(began) / time.Second)
	})
	return n
}

func TestTheFirstReadTakesTwoRoundTripsAtAnyDepth(t *testing.T) {
	for _, depth := range []int{1, 60} {
		s := newStore(t, mib, depth)
		for _, length := range []int64{block, 64 * block} { // of the root, and of every layer
			if n := s.roundTrips(t, func(t *testing.T) {
				_, f := s.open(t, Options{})
				check(t, s.read(t, f, 0, length))
			}); n != 2 {
				t.Errorf("%d bytes at depth %d took %d round trips in a row", length, depth, n)
			}
		}
	}
}

func TestReadAhead(t *testing.T) {
	const size, step = 32 * mib, 128 << 10
	for _, depth := range []int{1, 60} {
		s := newStore(t, size, depth)
		scan := func(o Options) int {
			return s.roundTrips(t, func(t *testing.T) {
				_, f := s.open(t, o)
				for at := int64(0); at < size/2; at += step { // two streams, taking turns
					check(t, errors.Join(s.read(t, f, at, step), s.read(t, f, size/2+at, step)))
				}
			})
		}
		without := scan(Options{ReadAhead: -1})
		with := scan(Options{})
		t.Logf("depth %d: %d round trips without read-ahead, and %d with it, in %d requests", depth, without, with, s.requests.Load())
		if with > without/5 {
			t.Errorf("depth %d: read-ahead only took the round trips from %d to %d", depth, without, with)
		}
		if stored := int64(len(bytes.Join(s.objects, nil))); s.fetched.Load() > stored {
			t.Errorf("depth %d: it fetched %d bytes of %d", depth, s.fetched.Load(), stored)
		}
	}
}

func TestScatteredReadsFetchOnlyTheirWindowsAndOnlyOnce(t *testing.T) {
	s := newStore(t, 8*mib, 1)
	s.roundTrips(t, func(t *testing.T) {
		_, f := s.open(t, Options{})
		for _, at := range []int64{5 * mib, mib, 7 * mib, 0, mib} {
			var readers sync.WaitGroup
			for range 3 {
				readers.Go(func() { _ = s.read(t, f, at, block) })
			}
			readers.Wait()
		}
	})
	if s.requests.Load() != 4 || s.fetched.Load() != 4*(256<<10) {
		t.Errorf("four windows took %d requests and %d bytes", s.requests.Load(), s.fetched.Load())
	}
}

func TestTheCacheKeepsTheLatestAndNoMore(t *testing.T) {
	s := newStore(t, 4*mib, 1)
	c, f := s.open(t, Options{MemoryBytes: 8 * layer.ChunkSize, ReadAhead: -1, NoHedging: true})
	c.fetcher.running.Wait()
	c.fetcher.recentLimit = 0 // which leaves room for two decoded chunks, and nothing else
	for i, step := range []struct{ at, requests int64 }{{0, 1}, {1, 2}, {0, 2}, {2, 3}, {0, 3}, {1, 4}} {
		c.fetcher.running.Wait()
		check(t, s.read(t, f, step.at*mib, block))
		if s.requests.Load() != step.requests {
			t.Fatalf("after read %d there were %d requests, want %d", i, s.requests.Load(), step.requests)
		}
	}
}

func TestManyReadersOfAFailingStore(t *testing.T) {
	s := newStore(t, 3*mib+123, 60)
	broken := errors.New("broken")
	for _, limit := range []int64{-1, 2 * mib, 0} {
		s.before = nil
		c, f := s.open(t, Options{MemoryBytes: limit, GiveUpAfter: time.Nanosecond})
		c.waitUntilIdle() // A hedged request may outlive the opening.
		var failing atomic.Bool
		failing.Store(true)
		s.before = func(context.Context) error {
			if failing.Load() && rand.N(20) == 0 {
				return broken
			}
			return nil
		}
		var readers sync.WaitGroup
		for seed := range uint64(8) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 30 {
					at := random.Int64N(f.Size())
					if err := s.read(t, f, at, min(f.Size()-at, random.Int64N(1<<random.IntN(22)))); err != nil && !errors.Is(err, broken) {
						t.Error(err)
					}
				}
			})
		}
		readers.Wait()
		failing.Store(false)
		c.waitUntilIdle()
		check(t, s.read(t, f, 0, f.Size()))
		c.waitUntilIdle()
		c.Close()
		var pages int64
		for _, r := range c.fetcher.recent {
			pages += r.pages()
		}
		for _, w := range c.fetcher.pages.windows {
			pages -= int64(max(w.count, 1))
		}
		kept := c.decoded.size + c.fetcher.recentBytes
		if kept > c.options.MemoryBytes || pages < 0 || len(c.decoded.entries) != c.decoded.used.Len()+c.decoded.spent.Len() || c.fetcher.slots.total.all.slots != 0 {
			t.Errorf("a cache of %d has %d bytes, or has lost room", c.options.MemoryBytes, kept)
		}
	}
}

// waitUntilIdle returns once nothing is being read ahead, fetched or written.
func (c *Cache) waitUntilIdle() {
	for range maxReadingAhead {
		c.readingAhead <- struct{}{}
	}
	c.fetcher.running.Wait()
	for range maxReadingAhead {
		<-c.readingAhead
	}
}

func TestReaderAtContract(t *testing.T) {
	s := newStore(t, 3*block+5, 3)
	_, f := s.open(t, Options{})
	check(t, iotest.TestReader(io.NewSectionReader(f, 0, f.Size()), s.want))
	if err := s.read(t, f, f.Size()-1, 2); err != io.EOF {
		t.Errorf("a read past the end got %v", err)
	}
	if _, err := f.ReadAt(make([]byte, 1), -1); err == nil {
		t.Error("a read before the start succeeded")
	}
}

func TestACorruptChunkFailsAlone(t *testing.T) {
	s := newStore(t, mib, 1)
	c, f := s.open(t, Options{GiveUpAfter: time.Millisecond, NoHedging: true})
	s.objects[0][layer.ChunkSize+9] ^= 1
	if err := s.read(t, f, 0, mib); !errors.Is(err, layer.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
	c.waitUntilIdle() // The failed read has not waited for all its requests.
	requests := s.requests.Load()
	check(t, s.read(t, f, 2*layer.ChunkSize, 2*layer.ChunkSize))
	if s.requests.Load() != requests {
		t.Error("the chunks after it were not kept")
	}
	s.objects[0][layer.ChunkSize+9] ^= 1
	check(t, s.read(t, f, 0, mib))
}

func TestOnlyTheEndOfTheHoldFailsARead(t *testing.T) {
	s := newStore(t, mib, 1)
	for _, fault := range []error{client.ErrMissing, client.ErrCorrupt, errors.New("the store said 403 Forbidden")} {
		synctest.Test(t, func(t *testing.T) {
			var until time.Time
			var then error
			s.before = func(context.Context) error {
				if time.Now().Before(until) {
					return fault
				}
				return then
			}
			until = time.Now().Add(5 * time.Second)
			_, f := s.open(t, Options{})
			until = time.Now().Add(time.Minute)
			check(t, s.read(t, f, 0, block))
			until = time.Now().Add(5 * time.Second)
			then = client.ErrReleased
			if err := s.read(t, f, mib/2, block); !errors.Is(err, client.ErrReleased) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAReadWaitsForTheRightBytesAndHoldsUpNoOther(t *testing.T) {
	s := newStore(t, mib, 1)
	synctest.Test(t, func(t *testing.T) {
		_, f := s.open(t, Options{})
		s.objects[0][9] ^= 1
		var repair atomic.Bool
		s.before = func(context.Context) error {
			if repair.Swap(false) {
				s.objects[0][9] ^= 1
			}
			return nil
		}
		var waiting sync.WaitGroup
		waiting.Go(func() {
			if err := s.read(t, f, 0, mib); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(5 * time.Second)
		check(t, s.read(t, f, layer.ChunkSize, block))
		repair.Store(true)
		waiting.Wait()
	})
}

func TestAStalledRequestIsMadeAnewUntilClose(t *testing.T) {
	stallUntilClose(t, Options{NoHedging: true})
	stallUntilClose(t, Options{})
}

func stallUntilClose(t *testing.T, o Options) {
	s := newStore(t, mib, 1)
	synctest.Test(t, func(t *testing.T) {
		c, f := s.open(t, o)
		s.before = func(ctx context.Context) error {
			if s.requests.Load() != 3 {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		check(t, s.read(t, f, 0, block))
		time.AfterFunc(time.Minute, func() { c.Close() })
		for range 2 { // one that waits, and one that comes after
			if err := s.read(t, f, mib/2, block); !errors.Is(err, fs.ErrClosed) {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestHiddenFilesArriveWithTheIndexes(t *testing.T) {
	s := &store{want: make([]byte, mib)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.want)
	const hidden, hiddenSize = layer.HiddenPrefix + "list", 40 << 10
	object, err := layer.Builder{NewScratch: scratchIn(t)}.Build(t.Context(),
		layer.Input{Name: "memory", Size: mib, Data: bytes.NewReader(s.want), Whole: true, Extents: []layer.Extent{{Length: mib}}},
		layer.Input{Name: hidden, Size: hiddenSize, Data: bytes.NewReader(s.want[1:]), Whole: true, Extents: []layer.Extent{{Length: hiddenSize}}})
	check(t, err)
	s.add(t, object)
	got := make([]byte, hiddenSize)
	trips := s.roundTrips(t, func(t *testing.T) {
		c := newCache(t, "", Options{})
		c.RequestHidden(t.Context(), s)
		chain, err := c.OpenChain(t.Context(), s)
		check(t, err)
		check(t, chain.ReadAt(t.Context(), hidden, got, 0))
	})
	if trips != 1 || !bytes.Equal(got, s.want[1:][:hiddenSize]) {
		t.Errorf("the hidden file is wrong, or took %d round trips in a row", trips)
	}
}

// BenchmarkOpeningADeepChain times what an agent computes to open 60 layers, of 512 scattered blocks each, and to describe them.
func BenchmarkOpeningADeepChain(b *testing.B) {
	const size = 256 * mib
	s := &store{}
	random := rand.New(rand.NewPCG(1, 0))
	data := make([]byte, size)
	for i := range 60 {
		in := layer.Input{Name: "disk", Size: size, Data: bytes.NewReader(data), Whole: i == 0}
		for _, number := range slices.Sorted(slices.Values(random.Perm(size / block)[:512])) {
			binary.BigEndian.PutUint64(data[number*block:], random.Uint64())
			in.Extents = append(in.Extents, layer.Extent{Offset: int64(number) * block, Length: block})
		}
		object, err := layer.Builder{NewScratch: scratchIn(b)}.Build(b.Context(), in)
		check(b, err)
		s.add(b, object)
	}
	for b.Loop() {
		chain, err := layer.Open(b.Context(), s)
		check(b, err)
		chain.Usage()
	}
}
