package layer

import (
	"bytes"
	"errors"
	"runtime"
	"testing"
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
