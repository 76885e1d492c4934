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
	tail := encodeTail([]*version{v})
	s.add(kindOf(tail), tail)
}

func TestIndexesStayWithinTheirBudget(t *testing.T) {
	const limit = 8 << 20
	s := &stack{}
	for range 60 {
		s.scattered(100_000) // each fits alone, and all together would take 150 MiB
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := OpenWithin(t.Context(), s, limit)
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
	if got := must(OpenWithin(t.Context(), s, cost)).IndexCost(1); got != cost {
		t.Errorf("the reader says %d, and the writer %d", got, cost)
	}
	if _, err := OpenWithin(t.Context(), s, cost-1); !errors.Is(err, ErrIndexTooLarge) {
		t.Errorf("with one byte less, got the error %v", err)
	}
}

// The base has 64 GiB of memory and 1 TiB of disk. Each of 59 checkpoints has
// 1 GiB of changed pages, of which no two touch.
func TestADeepChainOfALargeVMFits(t *testing.T) {
	const gib = 1 << 30
	cost := func(extents, bytes int64) int64 {
		v := &version{name: "f", extents: make([]extent, extents), chunks: make([]Chunk, bytes/ChunkSize)}
		for i := range v.extents {
			start := int64(i) * 64 * BlockSize
			v.extents[i] = extent{start: start, end: start + BlockSize}
		}
		for i := range v.chunks {
			v.chunks[i] = Chunk{Size: ChunkSize, Stored: ChunkSize}
		}
		return indexCost(encodeTail([]*version{v}), []*version{v})
	}
	total := 1088*cost(16, gib) + 59*cost(gib/BlockSize, gib)
	t.Logf("its indexes take %d MiB", total>>20)
	if total > DefaultIndexBudget {
		t.Error("that is more than the budget")
	}
}
