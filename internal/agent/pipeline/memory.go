package pipeline

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/waits"
)

// A Purpose says what a layer is for, and so behind which others it may wait.
type Purpose int

const (
	// Checkpoint is for a layer of local changes.
	Checkpoint Purpose = iota
	// BackgroundMerge is for a merge that nobody waits for.
	BackgroundMerge
	// AwaitedMerge is for a merge that a checkpoint waits for.
	AwaitedMerge
	// Trial is for a layer with no data, which waits for no other.
	Trial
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
	dataPerWorker = 1 << 20
	maxWorkers    = 8

	// smallData is the most data of a checkpoint that never waits for a large one.
	smallData = 64 << 20
	// shortMerge is the most data of a merge that counts as a part of the checkpoint that waits for it.
	shortMerge = 1 << 30
)

// A pool is a number of bytes that callers take in the order in which they ask.
type pool struct {
	size int64
	free *semaphore.Weighted
}

func newPool(size int64) pool { return pool{size, semaphore.NewWeighted(size)} }

// memory has two pools. Merges have one of their own, so that a long one never keeps another volume's
// checkpoint waiting. A short one that a checkpoint waits for uses the checkpoints' pool, so it does not wait for a long one either.
type memory struct {
	checkpoints, merges pool
	// large is the part of checkpoints that large layers may have. They queue here first, and so keep no small one waiting.
	large pool
}

func newMemory(bytes int64) *memory {
	// Half is left for the garbage that Go lets grow between collections.
	bytes = max(bytes/2, 4)
	checkpoints := bytes - bytes/4
	return &memory{checkpoints: newPool(checkpoints), large: newPool(checkpoints - checkpoints/4), merges: newPool(bytes / 4)}
}

// poolsFor returns the pools from which a layer takes its memory, the smallest first.
func (m *memory) poolsFor(purpose Purpose, data int64) []pool {
	switch {
	case purpose == Trial:
		return []pool{newPool(buildWorkerMemory)}
	case purpose == BackgroundMerge, purpose == AwaitedMerge && data > shortMerge:
		return []pool{m.merges}
	case data > smallData:
		return []pool{m.large, m.checkpoints}
	}
	return []pool{m.checkpoints}
}

// take waits for a layer's memory, and says on how many workers to build it. One that needs more than there is runs alone.
func (m *memory) take(ctx context.Context, purpose Purpose, data int64) (workers int, release func(), err error) {
	defer waits.Begin("memory that other checkpoints are using").End()
	pools := m.poolsFor(purpose, data)
	workers, bytes := pools[0].plan(purpose, data)
	giveBack := func(taken []pool) {
		for _, p := range taken {
			p.free.Release(bytes)
		}
	}
	for i, p := range pools {
		if err := p.free.Acquire(ctx, bytes); err != nil {
			giveBack(pools[:i])
			return 0, nil, context.Cause(ctx)
		}
	}
	return workers, func() { giveBack(pools) }, nil
}

// plan says on how many workers to build a layer of so much data, and how many of the pool's bytes that takes.
func (p pool) plan(purpose Purpose, data int64) (workers int, bytes int64) {
	perWorker := int64(buildWorkerMemory)
	if purpose == BackgroundMerge || purpose == AwaitedMerge {
		perWorker = mergeWorkerMemory
	}
	bytes = data/indexShare + uploadBuffer*min(1+data/client.QuickPartSize(data), partsInFlight)
	useful := min(1+data/dataPerWorker, maxWorkers, int64(runtime.GOMAXPROCS(0)), int64(runtime.NumCPU()))
	fitting := max(1, (p.size-bytes)/perWorker)
	workers = int(min(useful, fitting))
	return workers, min(bytes+int64(workers)*perWorker, p.size)
}
