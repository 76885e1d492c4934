package layer

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// With Builder.NewSpareScratch, a layer needs no room on a disk for its chunks. Each of its segments has a recipe,
// from which the same bytes are made again whenever the scratch file lacks them.

// ErrNotKept is how a spare scratch file refuses a write, and answers a read of bytes that it has given up.
var ErrNotKept = errors.New("the temporary file has no room for these bytes")

// A recipe says how the chunks of one segment were made.
type recipe struct {
	remaker *remaker
	file    string
	blocks  []extent // of that file, in the order in which the chunks have them
	chunks  []chunkRecipe
}

type chunkRecipe struct {
	size, payloadSize int32
	sum               Sum
	nonce             nonce
	isCopied          bool // its payload is that of an older chunk
}

// note adds a chunk, whose stored form begins with its nonce if it is encrypted.
func (r *recipe) note(c Chunk, blocks []pendingBlock, payload, stored []byte) {
	var at int64
	for _, earlier := range r.chunks {
		at += int64(earlier.size)
	}
	for i, b := range blocks {
		r.blocks = appendExtent(r.blocks, extent{b.offset, b.offset + BlockSize, at + int64(i)*BlockSize})
	}
	made := chunkRecipe{size: c.Size, payloadSize: int32(len(payload)), sum: c.sum, isCopied: blocks[0].copied != nil}
	copy(made.nonce[:], stored)
	r.chunks = append(r.chunks, made)
}

// A remaker has what the recipes of one Object share.
type remaker struct {
	ctx     context.Context // that of Build
	crypter crypter
	effort  effort
	// turns keeps remaking within the memory that the build's workers had.
	turns *semaphore.Weighted
	// inputs is nil once ctx has ended, so that an Object keeps no earlier chain in memory.
	inputs atomic.Pointer[map[string]*Input]
}

func newRemaker(ctx context.Context, job *buildJob, inputs []Input) *remaker {
	r := &remaker{ctx: ctx, crypter: job.index.crypter, effort: effortFor(job.dataSize), turns: semaphore.NewWeighted(int64(job.mostWorkers()))}
	byName := map[string]*Input{}
	for i := range inputs {
		byName[inputs[i].Name] = &inputs[i]
	}
	r.inputs.Store(&byName)
	context.AfterFunc(ctx, func() { r.inputs.Store(nil) })
	return r
}

// remake fills p with the segment's bytes.
func (r *recipe) remake(p []byte) error {
	m := r.remaker
	inputs := m.inputs.Load()
	if inputs == nil || m.turns.Acquire(m.ctx, 1) != nil {
		return context.Cause(m.ctx)
	}
	defer m.turns.Release(1)
	w := newWorker(nil, nil)
	defer w.release()
	in := (*inputs)[r.file]
	if err := r.fillSlots(w, in); err != nil {
		return in.blame(err)
	}
	return in.blame(r.packSlots(w, p))
}

// fillSlots leaves a worker's slots as they were when the chunks were first made.
func (r *recipe) fillSlots(w *worker, in *Input) error {
	if in.from == nil {
		return in.readBlocks(w.data[:], r.blocks)
	}
	w.blocks = w.blocks[:0]
	for _, e := range r.blocks {
		for at := e.start; at < e.end; at += BlockSize {
			w.blocks = append(w.blocks, pendingBlock{offset: at})
		}
	}
	beginsCopy := map[int]bool{}
	slot := 0
	for _, c := range r.chunks {
		beginsCopy[slot] = c.isCopied
		slot += int(c.size / BlockSize)
	}
	return w.gather(r.remaker.ctx, in.from, func(chain *Chain, c *Chunk, payload []byte, uses []blockUse) error {
		if first := uses[0].slot; beginsCopy[first] {
			copy(w.data[first*BlockSize:], payload)
			return nil
		}
		return w.unpack(chain, c, payload, uses)
	})
}

// packSlots fills p with the chunks of a worker's slots. It encrypts only a payload that has its first sum,
// so no nonce is ever used for other bytes.
func (r *recipe) packSlots(w *worker, p []byte) (err error) {
	slots, stored := w.data[:], p[:0]
	for _, c := range r.chunks {
		payload := slots[:c.payloadSize]
		if c.payloadSize < c.size && !c.isCopied {
			w.packed, err = w.compress(w.packed, slots[:c.size], r.remaker.effort)
			if err != nil {
				return err
			}
			payload = w.packed
		}
		if len(payload) != int(c.payloadSize) || payloadSum(payload, int(c.size)) != c.sum {
			return ErrChanged
		}
		stored, err = r.remaker.crypter.encryptAgain(stored, payload, c.nonce)
		if err != nil {
			return err
		}
		slots = slots[c.size:]
	}
	return nil
}
