package layer

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
)

// mergeWorkers is more than most machines have cores, because a merge's worker mostly waits for the store.
const mergeWorkers = 32

// Merge makes one layer that stands for the layers [from:] of a chain, on top of
// layer from-1. It ignores b.Parent and b.Replaced.
//
// It is a Build whose files are those of the chain, so the new layer has its
// blocks in the order of the files again. It finds duplicates, and blocks that
// have gone back to what layer from-1 has, from their sums.
// It keeps the pointers to the layers below it, and stores the blocks of the others.
func (b Builder) Merge(ctx context.Context, chain *Chain, from int) (*Object, error) {
	if from < 0 || from >= chain.Depth() {
		return nil, fmt.Errorf("a chain of %d layers cannot be merged from layer %d", chain.Depth(), from)
	}
	b.Parent = chain.Prefix(from)
	return b.MergeOnto(ctx, chain, from)
}

// MergeOnto is Merge for a layer that lies on b.Parent. That must have the same files as the layers [:from] of
// the chain, as an earlier merge of those does. It keeps the pointers to the layers that both chains have.
func (b Builder) MergeOnto(ctx context.Context, chain *Chain, from int) (*Object, error) {
	b.Replaced = 0
	b.Workers = cmp.Or(b.Workers, mergeWorkers)
	b.Encrypt = b.Encrypt || chain.indexes[chain.Depth()-1].encrypted
	return b.Build(ctx, mergeInputs(chain, from, b.Parent)...)
}

// MergeSize returns the total number of bytes that Merge will report to Progress.
func MergeSize(chain *Chain, from int) int64 {
	return DataSize(mergeInputs(chain, from, chain.Prefix(from)))
}

func mergeInputs(chain *Chain, from int, below *Chain) []Input {
	common := 0
	for common < min(from, below.Depth()) && chain.indexes[common].tailSum == below.indexes[common].tailSum {
		common++
	}
	var inputs []Input
	for _, m := range chain.Images() {
		if m.versions[len(m.versions)-1].index.depth < from {
			continue
		}
		base := below.Image(m.Name)
		inputs = append(inputs, Input{
			Name: m.Name, Size: m.Size, Extents: decidedAbove(m, from), Whole: base == nil, Base: base,
			Hot: hotAbove(m, from), Gather: true, from: m, common: common,
		})
	}
	for _, m := range below.Images() {
		if chain.Image(m.Name) == nil {
			inputs = append(inputs, Input{Name: m.Name, Removed: true})
		}
	}
	return inputs
}

// decidedAbove returns the ranges of a file whose content is set by the layers above the first kept
// layers. A merged layer has to cover these ranges.
func decidedAbove(m *Image, kept int) (extents []Extent) {
	var end int64
	add := func(from, to int64, zero bool) {
		from = max(from, end)
		to = min(to, m.Size)
		switch n := len(extents) - 1; {
		case from >= to:
			return
		case n >= 0 && from == end && extents[n].Zero == zero:
			extents[n].Length += to - from
		default:
			extents = append(extents, Extent{Offset: from, Length: to - from, Zero: zero})
		}
		end = to
	}
	for p := range m.Pieces(0, m.Size) {
		if p.Layer >= kept {
			// Where the file was once cut within a block, the block has two sources.
			add(RoundDown(p.Offset), RoundUp(p.Offset), false)
			add(RoundUp(p.Offset), RoundUp(p.Offset+p.Length), p.Chunk == nil)
		}
	}
	return extents
}

// sumCutBlock reads and hashes a block for which the chain stores no sum, because the file was once
// truncated within it. It returns the zero Sum for a block of zeros.
func sumCutBlock(ctx context.Context, m *Image, offset int64) (Sum, error) {
	var block [BlockSize]byte
	for p := range m.Pieces(offset, BlockSize) {
		if p.Chunk == nil {
			continue
		}
		err := m.chain.Read(ctx, []*Chunk{p.Chunk}, func(_ *Chunk, data []byte) error {
			copy(block[p.Offset-offset:][:p.Length], data[p.Skip:])
			return nil
		})
		if err != nil {
			return Sum{}, err
		}
	}
	return sumUnlessZero(block[:]), nil
}

// A blockUse says that a range of a chunk is needed for the block in one of a worker's slots.
type blockUse struct {
	slot         int
	skip, length int64
}

// parallelMergeReads is how many requests one worker of a merge makes at once.
const parallelMergeReads = 16

// gather fetches the chunks that have the blocks of the worker's slots, and passes each payload to place.
func (w *worker) gather(ctx context.Context, m *Image, place func(*Chain, *Chunk, []byte, []blockUse) error) error {
	uses := map[*Chunk][]blockUse{}
	var chunks []*Chunk
	for slot, b := range w.blocks {
		for p := range m.Pieces(b.offset, BlockSize) {
			if p.Chunk == nil {
				continue
			}
			if uses[p.Chunk] == nil {
				chunks = append(chunks, p.Chunk)
			}
			uses[p.Chunk] = append(uses[p.Chunk], blockUse{slot, p.Skip, p.Length})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelMergeReads)
	for run := range Runs(SortChunks(chunks), batchSize/2, m.chain.maxGap()) {
		group.Go(func() error {
			return m.chain.readPayloads(ctx, run, func(c *Chunk, payload []byte) error {
				return place(m.chain, c, payload, uses[c])
			})
		})
	}
	return group.Wait()
}

// unpack puts what is wanted of a chunk into the worker's slots.
func (w *worker) unpack(chain *Chain, c *Chunk, payload []byte, uses []blockUse) error {
	buf := chunkBuffers.Get().(*chunkBuffer)
	defer chunkBuffers.Put(buf)
	data, err := chain.decompress(c, buf[:], payload)
	if err != nil {
		return err
	}
	for _, use := range uses {
		block := w.slot(use.slot)
		copy(block, data[use.skip:][:use.length])
		clear(block[use.length:])
	}
	return nil
}

// place is unpack, and checks the blocks' sums. If all of a chunk is needed, its compressed
// payload is put in its slots instead, and so is not compressed again.
func (w *worker) place(chain *Chain, c *Chunk, payload []byte, uses []blockUse) error {
	if err := w.unpack(chain, c, payload, uses); err != nil {
		return err
	}
	for _, use := range uses {
		// The new chunk's sum may be computed from this block's sum, so a wrong one would make the
		// new chunk unreadable. The block would also stand in for any that really has that sum.
		if SumOf(w.slot(use.slot)) != w.blocks[use.slot].sum {
			return chain.blame(c.Layer(), corrupt("a block of the chunk at byte %d does not match its sum", c.Offset))
		}
	}
	if int(c.Size) >= w.job.chunkSize && isWhole(c, uses) {
		copy(w.slot(uses[0].slot)[:c.Size], payload)
		w.blocks[uses[0].slot].copied = &copiedChunk{size: int(c.Size), payloadSize: len(payload), sum: c.sum}
	}
	return nil
}

// isWhole reports whether all of a chunk is wanted, in its order and in adjacent slots.
func isWhole(c *Chunk, uses []blockUse) bool {
	for i, use := range uses {
		if use != (blockUse{uses[0].slot + i, int64(i) * BlockSize, BlockSize}) {
			return false
		}
	}
	return len(uses)*BlockSize == int(c.Size)
}
