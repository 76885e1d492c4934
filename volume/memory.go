package volume

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

const (
	// maxWorkers bounds the cores that one layer is built on.
	maxWorkers = 8
	// leastBuildMemory and mostBuildMemory are what building and uploading one
	// layer is charged, for no data and for a lot. Data passes through scratch
	// files, so only buffers count: the workers', and those of the parts in flight.
	leastBuildMemory = 8 << 20
	mostBuildMemory  = 64 << 20
	// indexShare is how many bytes of data need one byte of memory for their index and sums.
	indexShare = 64
)

// A pool is a number of bytes that callers take in the order in which they ask.
type pool struct {
	size int64
	free *semaphore.Weighted
}

func newPool(size int64) pool { return pool{size, semaphore.NewWeighted(size)} }

// take waits for some bytes. A caller who needs more than there are runs alone.
func (p pool) take(ctx context.Context, bytes int64) (release func(), err error) {
	bytes = min(bytes, p.size)
	if p.free.Acquire(ctx, bytes) != nil {
		return nil, context.Cause(ctx)
	}
	return func() { p.free.Release(bytes) }, nil
}

// memory is Options.MemoryBytes. Merges have a pool of their own, so that a long
// one never keeps a checkpoint waiting.
type memory struct{ checkpoints, merges pool }

func newMemory(bytes int64) *memory {
	// Half is left for the garbage that Go lets grow between collections.
	bytes = max(bytes/2, 4)
	return &memory{checkpoints: newPool(bytes - bytes/4), merges: newPool(bytes / 4)}
}

// buildMemory returns what a layer with so much data is charged.
func buildMemory(data int64) int64 {
	return min(leastBuildMemory+data, mostBuildMemory) + data/indexShare
}

// buildWorkers returns how many cores are worth using for so much data.
func buildWorkers(data int64) int {
	return int(min(1+data/(2<<20), maxWorkers, int64(runtime.GOMAXPROCS(0))))
}
