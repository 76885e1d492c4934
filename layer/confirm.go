package layer

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A sum says only what an ancestor's writer claims to have stored. The store may have damaged the block
// since, or the writer may have lied. So before a new layer leaves out a block that it was given, as a hole
// or as a pointer, it reads the ancestor's copy from the store. After any failure it stores the block itself.

const (
	// A worker makes up to confirmingReads requests at once, each of up to confirmingBytes.
	confirmingReads = 8
	confirmingBytes = 512 << 10
	// confirmingPatience is how long a build waits for one of those, before it does without that ancestor.
	confirmingPatience = 10 * time.Second
)

// confirmCopies takes the pointer from each of the worker's blocks whose copy the store does not show.
func (w *worker) confirmCopies(ctx context.Context, in *Input) {
	parent := w.job.Parent
	if parent == nil && in.Base != nil {
		parent = in.Base.chain
	}
	claims := map[*Chunk][]*pendingBlock{}
	var chunks []*Chunk
	for i := range w.blocks {
		b := &w.blocks[i]
		if b.pointer == 0 || b.isConfirmed {
			continue
		}
		depth, at, _ := extent{at: b.pointer}.pointer()
		x := parent.indexes[depth]
		if b.isHole && in.Cumulative && x.confirmed.has(at) {
			b.isConfirmed = true
			continue
		}
		chunk := &x.chunks[chunkAt(x.chunks, at)]
		if claims[chunk] == nil {
			chunks = append(chunks, chunk)
		}
		claims[chunk] = append(claims[chunk], b)
	}
	var reading errgroup.Group
	reading.SetLimit(confirmingReads)
	for run := range Runs(SortChunks(chunks), confirmingBytes, SmallGap) {
		reading.Go(func() error {
			w.job.confirmRun(ctx, parent, run, claims)
			return nil
		})
	}
	_ = reading.Wait()
	for i := range w.blocks {
		if b := &w.blocks[i]; !b.isConfirmed {
			b.pointer, b.isHole = 0, false
		}
	}
}

// confirmRun reads some chunks of one ancestor, and marks the blocks that they really have.
func (job *buildJob) confirmRun(ctx context.Context, parent *Chain, run []*Chunk, claims map[*Chunk][]*pendingBlock) {
	x := parent.indexes[run[0].layer]
	if _, isSilent := job.silent.Load(x); isSilent {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, confirmingPatience)
	defer cancel()
	err := parent.uncached().Read(ctx, run, func(chunk *Chunk, data []byte) error {
		for _, b := range claims[chunk] {
			_, at, _ := extent{at: b.pointer}.pointer()
			b.isConfirmed = SumOf(data[at-chunk.start():][:BlockSize]) == b.sum
			if b.isConfirmed {
				x.confirmed.add(at, x.blocks)
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, ErrCorrupt) {
		job.silent.Store(x, nil)
	}
}

// CheckIndex reads the index of layer i from the store, past any cache. Nobody can open a chain without
// all its indexes, even those of layers from which it has no block.
func (c *Chain) CheckIndex(ctx context.Context, i int) error {
	d := c.indexes[i].descriptor
	return c.uncached().readTail(ctx, i, d, make([]byte, d.tailSize))
}

// uncached returns a chain, without files, whose reads all go to the store.
func (c *Chain) uncached() *Chain {
	cache, isCached := c.source.(RetryingSource)
	if !isCached {
		return c
	}
	return &Chain{source: cache.Uncached(), indexes: c.indexes}
}

// confirmedBlocks are those blocks of a layer that this process has stored or has confirmed at some time.
type confirmedBlocks struct {
	mu     sync.RWMutex
	all    bool
	blocks blockSet
}

func (c *confirmedBlocks) has(at int64) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.all || c.blocks != nil && c.blocks.has(uint32(at/BlockSize))
}

func (c *confirmedBlocks) add(at, layerBlocks int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.blocks == nil {
		c.blocks = newBlockSet(layerBlocks)
	}
	block := at / BlockSize
	c.blocks[block/64] |= 1 << (block % 64)
}

func (c *confirmedBlocks) addAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all = true
}
