package layer

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// scattered adds a layer with no data, whose one file has so many single blocks of zeros.
func (s *stack) scattered(extents int64) {
	v := &version{name: "f", size: 2 * BlockSize * extents}
	for i := range extents {
		v.extents = append(v.extents, extent{2 * i * BlockSize, (2*i + 1) * BlockSize, zeros})
	}
	x := &index{versions: []*version{v}}
	tail := x.encodeTail()
	s.add(x.kind(), tail)
}

func TestIndexesStayWithinTheirBudget(t *testing.T) {
	const limit = 8 << 20
	s := &stack{}
	for range 60 {
		s.scattered(100_000) // each fits alone, and all together would take 150 MiB
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := OpenWith(t.Context(), s, OpenOptions{IndexBudget: limit})
	runtime.ReadMemStats(&after)
	if !errors.Is(err, ErrIndexTooLarge) {
		t.Errorf("got the error %v", err)
	}
	if used := after.TotalAlloc - before.TotalAlloc; used > 2*limit {
		t.Errorf("opening took %d bytes", used)
	}
}

// A writer relies on knowing exactly what a reader will be charged.
func TestWritersAndReadersAgreeOnTheCost(t *testing.T) {
	input := all(bytes.Repeat([]byte("data"), ChunkSize), nil)
	cost := must(build(t, input)).IndexCost
	s := &stack{}
	s.push(t, input)
	if got := must(OpenWith(t.Context(), s, OpenOptions{IndexBudget: cost})).IndexCost(1); got != cost {
		t.Errorf("the reader says %d, and the writer %d", got, cost)
	}
	if _, err := OpenWith(t.Context(), s, OpenOptions{IndexBudget: cost - 1}); !errors.Is(err, ErrIndexTooLarge) {
		t.Errorf("with one byte less, got the error %v", err)
	}
}

// The base has 64 GiB of memory and 1 TiB of disk. Each of 59 checkpoints has
// 1 GiB of changed pages, of which no two touch.
func TestADeepChainOfALargeVMFits(t *testing.T) {
	const gib = 1 << 30
	// cost is that of one GiB of a layer that has so many.
	cost := func(extents, layerGiB int64) int64 {
		chunkSize := chunkSizeFor(layerGiB * gib)
		v := &version{name: "f", extents: make([]extent, extents)}
		x := &index{versions: []*version{v}, chunks: make([]Chunk, gib/chunkSize)}
		x.blocks = gib / BlockSize
		x.pageSums = make([]Sum, x.pages())
		for i := range v.extents {
			start := int64(i) * 64 * BlockSize
			v.extents[i] = extent{start, start + BlockSize, int64(i) * BlockSize}
		}
		for i := range x.chunks {
			x.chunks[i] = Chunk{Size: int32(chunkSize), Stored: int32(chunkSize)}
		}
		x.encodeTail()
		return x.cost()
	}
	total := 1088*cost(16, 1088) + 59*cost(gib/BlockSize, 1)
	t.Logf("its indexes take %d MiB", total>>20)
	if total > DefaultIndexBudget {
		t.Error("that is more than the budget")
	}
}

func TestForksShareTheirAncestorsIndexesAndOneBudget(t *testing.T) {
	fork := func(extents int64) *stack {
		s := &stack{}
		s.scattered(100_000) // 2.5 MiB
		s.scattered(extents)
		return s
	}
	o := OpenOptions{Pool: NewIndexPool(4 << 20)}
	var chains []*Chain
	for i := range int64(20) {
		chains = append(chains, must(OpenWith(t.Context(), fork(i+1), o)))
	}
	stranger := &stack{}
	stranger.scattered(100_001)
	_, err := OpenWith(t.Context(), stranger, o)
	if !errors.Is(err, ErrIndexTooLarge) {
		t.Errorf("beside %d open chains, got the error %v", len(chains), err)
	}
	runtime.KeepAlive(chains)
	// Those chains are no longer in use.
	must(OpenWith(t.Context(), stranger, o))
}

// repeating adds a layer of 256 chunks that are never read, whose one file names all of them so many times.
func (s *stack) repeating(times int64) *index {
	const chunks, length = 256, 256 * ChunkSize
	v := &version{name: "f", size: times * length}
	for i := range times {
		v.extents = append(v.extents, extent{i * length, (i + 1) * length, 0})
	}
	x := &index{versions: []*version{v}, chunks: slices.Repeat([]Chunk{{Size: ChunkSize, Stored: 1}}, chunks)}
	x.blocks = length / BlockSize
	x.pageSums = make([]Sum, x.pages())
	tail := x.encodeTail()
	s.add(x.kind(), append(make([]byte, chunks+x.sumsSize()), tail...))
	return x
}

// A few bytes of an index can name terabytes, which the pool's owner would have to measure and merge.
func TestAPoolChargesForRepeatedChunks(t *testing.T) {
	o := OpenOptions{Pool: NewIndexPool(4 << 20)}
	modest, huge := &stack{}, &stack{}
	modest.repeating(100)
	must(OpenWith(t.Context(), modest, o))
	huge.repeating(1000)
	if _, err := OpenWith(t.Context(), huge, o); !errors.Is(err, ErrIndexTooLarge) {
		t.Errorf("got the error %v", err)
	}
	// What could be restored before repeats were charged still can be.
	must(OpenWith(t.Context(), huge, OpenOptions{IndexBudget: 4 << 20}))
}

func TestWritersAndPoolsAgreeOnTheCostOfRepeats(t *testing.T) {
	part := make([]byte, 8*ChunkSize)
	rand.Read(part)
	input := all(bytes.Repeat(part, 10), nil)
	object := must(build(t, input))
	s := &stack{}
	s.push(t, input)
	pool := NewIndexPool(1 << 20)
	chain := must(OpenWith(t.Context(), s, OpenOptions{Pool: pool}))
	if pool.Used() != object.PoolCost || chain.PoolCost() != object.PoolCost || object.PoolCost <= object.IndexCost {
		t.Errorf("the pool says %d, the chain %d, and the writer %d (%d without repeats)", pool.Used(), chain.PoolCost(), object.PoolCost, object.IndexCost)
	}
}

func TestAFullPoolRefusesNoChainThatIsSmallOrRequired(t *testing.T) {
	pool := NewIndexPool(1 << 20)
	large, small, other := &stack{}, &stack{}, &stack{}
	large.scattered(100_000)
	small.scattered(10)
	other.scattered(10_000)
	required := must(OpenWith(t.Context(), large, OpenOptions{Pool: pool, Required: true}))
	must(OpenWith(t.Context(), small, OpenOptions{Pool: pool}))
	must(OpenWith(t.Context(), large, OpenOptions{Pool: pool})) // a fork adds nothing
	if _, err := OpenWith(t.Context(), other, OpenOptions{Pool: pool}); !errors.Is(err, ErrIndexTooLarge) {
		t.Errorf("got the error %v", err)
	}
	runtime.KeepAlive(required)
}

// A stalledSource counts its reads, which wait until their context ends.
type stalledSource struct {
	Source
	reads *atomic.Int64
}

func (s stalledSource) ReadRange(ctx context.Context, _ int, _ []byte, _ int64) error {
	s.reads.Add(1)
	<-ctx.Done()
	return ctx.Err()
}

func TestStoredIndexesAreNotReadBeyondThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := OpenOptions{Pool: NewIndexPool(1 << 20)}
		var reads atomic.Int64
		tooLong, long := &stack{}, &stack{}
		tooLong.scattered(600_000)
		long.scattered(200_000) // two of these fit
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := OpenWith(ctx, stalledSource{tooLong, &reads}, o); !errors.Is(err, ErrIndexTooLarge) || reads.Load() != 0 {
			t.Fatalf("got the error %v after %d reads", err, reads.Load())
		}
		for range 10 {
			go OpenWith(ctx, stalledSource{long, &reads}, o)
		}
		synctest.Wait()
		if reads.Load() != 2 {
			t.Errorf("%d indexes are being read", reads.Load())
		}
		// Those hold up neither a small chain nor a required one.
		small := &stack{}
		small.scattered(10)
		must(OpenWith(ctx, small, o))
		must(OpenWith(ctx, long, OpenOptions{Pool: o.Pool, Required: true}))
	})
}

// This kind claims more sums than its object can have, so the pool takes the layer for one with no index.
func TestAnImpossibleKindDoesNotGetItsIndexPastThePool(t *testing.T) {
	hostile := &stack{}
	hostile.scattered(600_000)
	spec := hostile.layers[0].Spec
	d := must(parseKind(spec.Kind))
	d.blocks = math.MaxUint32
	spec.Kind = d.kind()
	hostile.onRead = func() { t.Error("an index that is larger than the pool is being read") }
	if _, err := OpenWith(t.Context(), hostile, OpenOptions{Pool: NewIndexPool(1 << 20)}); err == nil {
		t.Error("the layer was opened")
	}
}
