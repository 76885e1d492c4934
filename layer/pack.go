package layer

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"sync"
)

// A worker turns batches into extents and chunks, one batch after another.
type worker struct {
	job *buildJob
	// Each worker has its own scratch file. The kernel serialises the writes to one file, so a
	// single file could not keep up with all cores.
	spool
	*workspace
	shrank bool   // the batch's last chunk got smaller when compressed
	recipe recipe // of the chunks in stored, if the job has a remaker
}

// A workspace is the memory that a worker uses for each batch, so that it makes no garbage.
type workspace struct {
	compressor
	data    [batchSize]byte // a slot for each block
	changes []extent        // in the batch's order; each is zeros, or one block, whose index in blocks is at
	blocks  []pendingBlock  // one for each slot that is in use
	packed  []byte          // a chunk, once it is compressed
	stored  []byte          // chunks that are yet to be written to the spool
}

// A pendingBlock is a block of a batch that is not zeros.
type pendingBlock struct {
	offset int64 // in the file
	sum    Sum
	// pointer, unless it is 0, is where an ancestor has the same bytes; see pointerTo.
	pointer int64
	// isHole says that the parent's file has those bytes at the same offset, so the layer needs no extent.
	isHole bool
	// isConfirmed says that the layer may rely on the pointer; see confirmCopies.
	isConfirmed bool
	isNew       bool // the layer must store it
	// copied, if set, says that the slots from this one on have the payload of an older chunk.
	copied *copiedChunk
}

type copiedChunk struct {
	size, payloadSize int
	sum               Sum
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func newWorker(job *buildJob, scratch Scratch) *worker {
	return &worker{job: job, spool: spool{Scratch: scratch}, workspace: workspaces.Get().(*workspace)}
}

func (w *worker) release() { workspaces.Put(w.workspace) }

// sumsSpool returns where the worker writes pages of sums, which cannot be made again.
func (w *worker) sumsSpool() *spool {
	if w.job.remaker != nil {
		return &w.job.sums
	}
	return &w.spool
}

func (w *worker) slot(n int) []byte { return w.data[n*BlockSize:][:BlockSize] }

func (w *worker) pack(ctx context.Context, s *batch) error {
	err := w.findChanges(ctx, s)
	if err != nil {
		return err
	}
	if !s.gathers {
		w.findPointers(s.in)
		err = w.confirmCopies(ctx, s.in)
		if err != nil {
			return err
		}
	}
	w.job.numberInOrder(s, w)
	select {
	case err = <-s.numbered:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err != nil {
		return err
	}
	w.dropDuplicates(s)
	if s.in.from != nil {
		err = w.gather(ctx, s.in.from, w.place)
		if err != nil {
			return err
		}
	}
	return w.writeChunks(s)
}

var zeroBlock [BlockSize]byte

func sumUnlessZero(block []byte) Sum {
	if bytes.Equal(block, zeroBlock[:]) {
		return Sum{}
	}
	return SumOf(block)
}

// findChanges compares a batch with the parent. Except in a merge, it leaves the blocks that are
// not zeros in their slots.
func (w *worker) findChanges(ctx context.Context, s *batch) error {
	w.changes = w.changes[:0]
	w.blocks = w.blocks[:0]
	seen := 0
	for _, e := range s.extents {
		end := e.Offset + e.Length
		if e.Zero {
			w.addZeros(s.in, e.Offset, end)
			continue
		}
		// A step is small enough to be hashed while it is still in the processor's cache.
		for from := e.Offset; from < end; from += MaxChunkSize {
			length := min(MaxChunkSize, end-from)
			err := w.compare(ctx, s, from, length, seen)
			if err != nil {
				return err
			}
			seen += int(length / BlockSize)
			if w.job.Progress != nil {
				w.job.Progress(min(length, s.in.Size-from))
			}
		}
	}
	return nil
}

// compare finds the changed blocks in one range of a batch. seen is the number of the batch's
// blocks before that range. It reads straight into the free slots, so a block has to be moved only
// if an earlier one is dropped.
func (w *worker) compare(ctx context.Context, s *batch, offset, length int64, seen int) error {
	first := len(w.blocks)
	merging := s.in.from != nil
	if !merging {
		err := s.in.read(w.data[first*BlockSize:][:length], offset)
		if err != nil {
			return err
		}
	}
	for i := range int(length / BlockSize) {
		at := offset + int64(i)*BlockSize
		var sum Sum
		var err error
		switch {
		case !merging:
			sum = sumUnlessZero(w.slot(first + i))
		case s.ownSums[seen+i] != Sum{}:
			sum = s.ownSums[seen+i]
		default:
			sum, err = sumCutBlock(ctx, s.in.from, at)
		}
		switch {
		case err != nil:
			return err
		case sum == Sum{}:
			w.addZeros(s.in, at, at+BlockSize)
		default:
			block := pendingBlock{offset: at, sum: sum}
			if s.isCompared() && sum == s.baseSums[seen+i] {
				block.pointer = s.in.Base.pointerAt(at, min(BlockSize, s.in.Size-at), s.in.Base.chain.Depth())
				block.isHole = block.pointer != 0
			}
			if !merging && len(w.blocks) != first+i {
				copy(w.slot(len(w.blocks)), w.slot(first+i))
			}
			w.changes = append(w.changes, extent{at, at + BlockSize, int64(len(w.blocks))})
			w.blocks = append(w.blocks, block)
		}
	}
	return nil
}

// addZeros records zeros, except where a hole would read as zeros too.
func (w *worker) addZeros(in *Input, from, to int64) {
	switch {
	case in.Whole:
	case in.Base == nil:
		w.changes = appendExtent(w.changes, extent{from, to, zeros})
	default:
		for piece := range in.Base.Pieces(from, to-from) {
			if piece.Chunk != nil {
				w.changes = appendExtent(w.changes, extent{piece.Offset, RoundUp(piece.Offset + piece.Length), zeros})
			}
		}
	}
}

// numberInOrder numbers a batch's blocks once all earlier batches have been numbered, so that a
// layer does not depend on how its workers were scheduled. A worker that finishes the earliest
// batch also numbers the later ones that are waiting, which is much faster than waking their
// workers in turn.
func (job *buildJob) numberInOrder(s *batch, w *worker) {
	job.numbering.Lock()
	defer job.numbering.Unlock()
	s.worker = w
	for len(job.unnumbered) > 0 && job.unnumbered[0].worker != nil {
		next := job.unnumbered[0]
		job.unnumbered = job.unnumbered[1:]
		next.numbered <- next.worker.numberBlocks(next)
	}
}

// numberBlocks adds the batch's extents to its file, and marks the blocks that the layer does not
// have yet.
func (w *worker) numberBlocks(s *batch) error {
	w.job.blocks.numbers.warm(w.blocks)
	for _, e := range w.changes {
		if e.at != zeros {
			block := &w.blocks[e.at]
			if block.isHole {
				continue
			}
			at, isNew, err := w.job.blocks.place(block, w.sumsSpool())
			if err != nil {
				return err
			}
			block.isNew = isNew
			e.at = at
		}
		s.version.extents = appendExtent(s.version.extents, e)
	}
	return nil
}

// appendExtent joins e to the last extent if it continues that one, both in the file and in the layer.
func appendExtent(extents []extent, e extent) []extent {
	if len(extents) == 0 {
		return append(extents, e)
	}
	last := &extents[len(extents)-1]
	next := last.at
	if next != zeros {
		next += last.end - last.start
	}
	if last.end != e.start || next != e.at {
		return append(extents, e)
	}
	last.end = e.end
	return extents
}

func (w *worker) dropDuplicates(s *batch) {
	kept := 0
	for i, b := range w.blocks {
		if !b.isNew {
			continue
		}
		if kept != i && s.in.from == nil {
			copy(w.slot(kept), w.slot(i))
		}
		w.blocks[kept] = b
		kept++
	}
	w.blocks = w.blocks[:kept]
}

// writeChunks stores the blocks in the slots.
func (w *worker) writeChunks(s *batch) error {
	w.stored = w.stored[:0]
	w.shrank = false
	for first := 0; first < len(w.blocks); {
		c, payload, err := w.nextChunk(first)
		if err != nil {
			return err
		}
		blocks := w.blocks[first:][:c.Size/BlockSize]
		first += len(blocks)
		c.Stored = int32(len(payload)) + int32(w.job.index.overhead())
		s.chunks = append(s.chunks, c)
		// An encrypted chunk always goes to the scratch file, so it stays the same even if its input file changes.
		spooled := c.Stored != c.Size || w.job.Encrypt || s.in.from != nil
		if spooled {
			w.stored = w.job.index.encrypt(w.stored, payload)
		}
		if spooled && w.job.remaker != nil {
			w.recipe.note(c, blocks, payload, w.stored[len(w.stored)-int(c.Stored):])
		}
		if !spooled || len(w.stored) >= MaxChunkSize {
			err := w.flush(s)
			if err != nil {
				return err
			}
		}
		if !spooled {
			s.segments = append(s.segments, segmentInFile(s.in, blocks, payload))
		}
	}
	return w.flush(s)
}

// nextChunk makes a chunk of the slots that start at first. If compression saves too little, the
// chunk is stored uncompressed.
func (w *worker) nextChunk(first int) (c Chunk, payload []byte, err error) {
	copied := w.blocks[first].copied
	if copied != nil {
		return Chunk{Size: int32(copied.size), sum: copied.sum}, w.data[first*BlockSize:][:copied.payloadSize], nil
	}
	end := first + 1
	for end < len(w.blocks) && (end-first)*BlockSize < w.job.chunkSize && w.blocks[end].copied == nil {
		end++
	}
	data := w.data[first*BlockSize : end*BlockSize]
	// If the last chunk compressed well, this one probably will too, so skip the test for
	// incompressible data.
	if w.shrank || !isNoise(data) {
		w.packed, err = w.compress(w.packed, data, effortFor(w.job.dataSize))
		if err != nil {
			return Chunk{}, nil, err
		}
		w.shrank = len(w.packed) < len(data)-len(data)/32
	}
	if w.shrank {
		return Chunk{Size: int32(len(data)), sum: SumOf(w.packed)}, w.packed, nil
	}
	sums := make([]byte, 0, MaxChunkSize/BlockSize*sumSize)
	for _, b := range w.blocks[first:end] {
		sums = append(sums, b.sum[:]...)
	}
	return Chunk{Size: int32(len(data)), sum: SumOf(sums)}, data, nil
}

func (w *worker) flush(s *batch) error {
	if len(w.stored) == 0 {
		return nil
	}
	written, err := w.add(w.stored)
	if w.job.remaker != nil {
		written.recipe = &recipe{remaker: w.job.remaker, file: s.in.Name, blocks: w.recipe.blocks, chunks: w.recipe.chunks}
		w.recipe = recipe{}
		if errors.Is(err, ErrNotKept) {
			written.scratch, err = nil, nil
		}
	}
	s.segments = append(s.segments, written)
	w.stored = w.stored[:0]
	return err
}

// segmentInFile describes a chunk that needs no scratch space, because it can be read again.
func segmentInFile(in *Input, blocks []pendingBlock, data []byte) segment {
	s := segment{size: int64(len(data)), in: in, crc: crc32.ChecksumIEEE(data)}
	for i, b := range blocks {
		s.blocks = appendExtent(s.blocks, extent{b.offset, b.offset + BlockSize, int64(i) * BlockSize})
	}
	return s
}

// readBlocks reads some extents into p, one after another.
func (in *Input) readBlocks(p []byte, blocks []extent) error {
	for _, e := range blocks {
		if err := in.read(p[:e.end-e.start], e.start); err != nil {
			return err
		}
		p = p[e.end-e.start:]
	}
	return nil
}

// read fills p with whole blocks. The file's last block is padded with zeros.
func (in *Input) read(p []byte, offset int64) error {
	want := int(min(int64(len(p)), in.Size-offset))
	clear(p[want:])
	switch n, err := in.Data.ReadAt(p[:want], offset); {
	case n == want:
		return nil
	case err == io.EOF:
		return ErrChanged
	default:
		return err
	}
}
