package volume

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/waits"
)

// Data passes through scratch files, so a layer is charged only for buffers and its index.
const (
	// buildWorkerMemory and mergeWorkerMemory are what each of a layer.Builder's workers takes.
	buildWorkerMemory = 4 << 20
	mergeWorkerMemory = 20 << 20
	// indexShare is how many bytes of data need one byte of memory for their index, sums and recipes.
	indexShare = 80
	// An upload has a buffer for each part in flight.
	uploadBuffer  = 1 << 20
	partsInFlight = 32

	// A layer gets a worker for each dataPerWorker bytes, up to maxWorkers.
	dataPerWorker = 2 << 20
	maxWorkers    = 8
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
	defer waits.Begin("memory that other checkpoints are using").End()
	if err := p.free.Acquire(ctx, bytes); err != nil {
		return nil, context.Cause(ctx)
	}
	return func() { p.free.Release(bytes) }, nil
}

// shortMerge is the most data of a merge that counts as a part of the checkpoint that waits for it.
const shortMerge = 1 << 30

// memory divides Options.MemoryBytes into two pools. Merges have a pool of their own, so that a long
// one never keeps another volume's checkpoint waiting. A short one that a checkpoint waits for uses
// the checkpoints' pool, so it does not wait for a long one either.
type memory struct{ checkpoints, merges pool }

func newMemory(bytes int64) *memory {
	// Half is left for the garbage that Go lets grow between collections.
	bytes = max(bytes/2, 4)
	return &memory{checkpoints: newPool(bytes - bytes/4), merges: newPool(bytes / 4)}
}

// plan says on how many workers to build a layer of so much data, and how many bytes that takes.
func (p pool) plan(data, perWorker int64) (workers int, bytes int64) {
	bytes = data/indexShare + uploadBuffer*min(1+data/client.QuickPartSize(data), partsInFlight)
	useful := min(1+data/dataPerWorker, maxWorkers, int64(runtime.GOMAXPROCS(0)), int64(runtime.NumCPU()))
	fitting := max(1, (p.size-bytes)/perWorker)
	workers = int(min(useful, fitting))
	return workers, bytes + int64(workers)*perWorker
}
