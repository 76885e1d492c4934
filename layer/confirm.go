package layer

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// A sum says only what an ancestor's writer claims to have stored. The store may have damaged the block
// since, or the writer may have lied. So before a new layer leaves out a block that it was given, as a hole
// or as a pointer, it reads the ancestor's copy from the store. After any failure it stores the block itself.

const (
	// A worker makes up to confirmingReads requests at once, each of up to confirmingBytes.
	confirmingReads = 8
	confirmingBytes = 512 << 10
	// A Confirmation reads up to laterBytes at once. A request counts as at least leastRead.
	laterBytes = 16 << 20
	leastRead  = 64 << 10
	// confirmingPatience is how long a build waits for one request, before it does without that ancestor.
	confirmingPatience = 10 * time.Second
)

// ErrUnconfirmed means that a layer rests on a copy which the store has not shown. It must be built again without a Confirmation.
var ErrUnconfirmed = errors.New("the store has not shown a block that the layer leaves to an ancestor")

// A Confirmation reads the ancestors' copies while its one build goes on, and after that.
type Confirmation struct {
	free    *semaphore.Weighted
	reading sync.WaitGroup
	failed  atomic.Bool
}

// NewConfirmation returns a Confirmation for Builder.ConfirmLater.
func NewConfirmation() *Confirmation { return &Confirmation{free: semaphore.NewWeighted(laterBytes)} }

// Wait returns nil if the layer may be sealed, and otherwise ErrUnconfirmed. Call it after the build, whose context
// ends the reads. A nil Confirmation has nothing to wait for.
func (c *Confirmation) Wait() error {
	if c == nil {
		return nil
	}
	c.reading.Wait()
	return c.problem()
}

func (c *Confirmation) problem() error {
	if c.failed.Load() {
		return ErrUnconfirmed
	}
	return nil
}

// claims has the blocks that each of some ancestors' chunks is said to have.
type claims map[*Chunk][]*pendingBlock

func (c claims) runs() iter.Seq[[]*Chunk] {
	return Runs(SortChunks(slices.Collect(maps.Keys(c))), confirmingBytes, SmallGap)
}

// confirmCopies takes the pointer from each of the worker's blocks whose copy the store does not show, or leaves that to the Confirmation.
func (w *worker) confirmCopies(ctx context.Context, in *Input) error {
	parent := w.job.Parent
	if parent == nil && in.Base != nil {
		parent = in.Base.chain
	}
	claims := w.findClaims(parent, in)
	if w.job.ConfirmLater != nil {
		return w.job.confirmLater(parent, claims)
	}
	var reading errgroup.Group
	reading.SetLimit(confirmingReads)
	for run := range claims.runs() {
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
	return nil
}

// findClaims returns the worker's blocks that rest on a copy which is not confirmed yet.
func (w *worker) findClaims(parent *Chain, in *Input) claims {
	found := claims{}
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
		found[chunk] = append(found[chunk], b)
	}
	return found
}

// confirmLater starts the reads for some claims, and waits only if many are under way. It fails once any copy has.
func (job *buildJob) confirmLater(parent *Chain, claims claims) error {
	c := job.ConfirmLater
	for _, blocks := range claims {
		for i, b := range blocks {
			blocks[i] = new(*b) // the worker's own is used again for its next batch
		}
	}
	for run := range claims.runs() {
		last := run[len(run)-1]
		bytes := min(max(last.End()-run[0].Offset, leastRead), laterBytes)
		if c.free.Acquire(job.ctx, bytes) != nil {
			return context.Cause(job.ctx)
		}
		c.reading.Go(func() {
			defer c.free.Release(bytes)
			job.confirmRun(job.ctx, parent, run, claims)
			for _, chunk := range run {
				if slices.ContainsFunc(claims[chunk], func(b *pendingBlock) bool { return !b.isConfirmed }) {
					c.failed.Store(true)
				}
			}
		})
	}
	return c.problem()
}

// confirmRun reads some chunks of one ancestor, and marks the blocks that they really have.
func (job *buildJob) confirmRun(ctx context.Context, parent *Chain, run []*Chunk, claims claims) {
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
