package layer

import (
	"bytes"
	"hash/crc32"
	"io"
)

// A packer turns one share of a file into extents and chunks.
type packer struct {
	in       *Input
	base     *base
	progress func(int64)

	extents     []extent
	chunks      []Chunk
	segments    []segment // one for each chunk
	sumsSegment segment
}

// A worker is what the packers of one goroutine use in turn, so that they make no garbage.
type worker struct {
	// The kernel takes the writes to one file one at a time, and slower than all cores compress.
	spool

	data   []byte   // the chunk that is begun, with room for the next read behind it
	blocks []extent // where data is in the file
	sums   []byte   // of all the share's blocks so far
	packed []byte   // room for the chunk once it is compressed
}

func newWorker(scratch Scratch) *worker {
	return &worker{
		spool: spool{Scratch: scratch},
		data:  make([]byte, 0, 2*ChunkSize),
		sums:  make([]byte, 0, shareSize/BlockSize*sumSize),
	}
}

var zeroBlock [BlockSize]byte

func (p *packer) run(share []extent, w *worker) (err error) {
	w.sums = w.sums[:0]
	for _, e := range share {
		if e.at == zeros {
			p.addZeros(e.start, e.end)
			continue
		}
		for from := e.start; from < e.end; from += ChunkSize {
			if err := p.addBlocks(w, from, min(ChunkSize, e.end-from)); err != nil {
				return err
			}
		}
	}
	if err := p.flush(w); err != nil {
		return err
	}
	p.sumsSegment, err = w.add(w.sums)
	return err
}

// addZeros records zeros, except where a hole would read as zeros too.
func (p *packer) addZeros(from, to int64) {
	switch {
	case p.in.Whole:
	case p.in.Base == nil:
		p.extents = appendExtent(p.extents, extent{from, to, zeros})
	default:
		for piece := range p.in.Base.Pieces(from, to-from) {
			if piece.Chunk != nil {
				p.extents = appendExtent(p.extents, extent{piece.Offset, RoundUp(piece.Offset + piece.Length), zeros})
			}
		}
	}
}

// addBlocks reads some blocks, and keeps those that it must. It reads them to
// the end of the chunk, so that none is moved unless one before it is dropped.
func (p *packer) addBlocks(w *worker, offset, length int64) error {
	buf, inFile := w.data[len(w.data):][:length], min(length, p.in.Size-offset)
	if err := p.in.read(buf, offset); err != nil {
		return err
	}
	old, err := p.base.sums(offset, inFile)
	if err != nil {
		return err
	}
	for i := range len(buf) / BlockSize {
		block, at := buf[i*BlockSize:][:BlockSize], offset+int64(i)*BlockSize
		if bytes.Equal(block, zeroBlock[:]) {
			p.addZeros(at, at+BlockSize)
			continue
		}
		s := sumOf(block)
		if s == old[i] {
			continue
		}
		e := extent{start: at, end: at + BlockSize}
		p.extents, w.blocks = appendExtent(p.extents, e), appendExtent(w.blocks, e)
		w.data, w.sums = append(w.data, block...), append(w.sums, s[:]...)
		if len(w.data) == ChunkSize {
			if err := p.flush(w); err != nil {
				return err
			}
		}
	}
	if p.progress != nil {
		p.progress(inFile)
	}
	return nil
}

// flush ends a chunk. One that hardly shrinks is stored as it is, and needs no scratch space.
func (p *packer) flush(w *worker) (err error) {
	if len(w.data) == 0 {
		return nil
	}
	c := Chunk{Size: int64(len(w.data))}
	c.sum = sumOf(w.sums[int64(len(w.sums))-c.sumsSize():])
	s := segment{size: c.Size, in: p.in, blocks: w.blocks}
	if w.compress() {
		s, err = w.add(w.packed)
	} else {
		s.crc = crc32.ChecksumIEEE(w.data)
	}
	c.Stored = s.size
	p.chunks, p.segments = append(p.chunks, c), append(p.segments, s)
	w.data, w.blocks = w.data[:0], nil
	return err
}

// compress reports whether the chunk is now in packed, and is shorter by enough.
func (w *worker) compress() bool {
	if isNoise(w.data) {
		return false
	}
	w.packed = encoder().EncodeAll(w.data, w.packed[:0])
	return len(w.packed) < len(w.data)-len(w.data)/32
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
