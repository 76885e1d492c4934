package layer

import (
	"bytes"
	"hash/crc32"
	"io"
	"sync"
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

// A filling is the chunk that a packer has begun.
type filling struct {
	spool  *spool // that it goes to
	data   []byte
	blocks []extent // where data is in the file
	sums   []byte   // of all the share's blocks so far
}

var zeroBlock [BlockSize]byte

// A roomy buffer fits a chunk that zstd makes longer, or one that is begun and the next read.
type roomy [2 * ChunkSize]byte

var roomyBuffers = sync.Pool{New: func() any { return new(roomy) }}

func (p *packer) run(share []extent, to *spool) (err error) {
	buf := roomyBuffers.Get().(*roomy)
	defer roomyBuffers.Put(buf)
	f := &filling{spool: to, data: buf[:0]}
	for _, e := range share {
		if e.at == zeros {
			p.addZeros(e.start, e.end)
			continue
		}
		for from := e.start; from < e.end; from += ChunkSize {
			if err := p.addBlocks(f, from, min(ChunkSize, e.end-from)); err != nil {
				return err
			}
		}
	}
	if err := p.flush(f); err != nil {
		return err
	}
	p.sumsSegment, err = to.add(f.sums)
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
				p.extents = appendExtent(p.extents, extent{piece.Offset, roundUp(piece.Offset + piece.Length), zeros})
			}
		}
	}
}

// addBlocks reads some blocks, and keeps those that it must. It reads them to
// the end of the chunk, so that none is moved unless one before it is dropped.
func (p *packer) addBlocks(f *filling, offset, length int64) error {
	buf, inFile := f.data[len(f.data):][:length], min(length, p.in.Size-offset)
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
		p.extents, f.blocks = appendExtent(p.extents, e), appendExtent(f.blocks, e)
		f.data, f.sums = append(f.data, block...), append(f.sums, s[:]...)
		if len(f.data) == ChunkSize {
			if err := p.flush(f); err != nil {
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
func (p *packer) flush(f *filling) (err error) {
	if len(f.data) == 0 {
		return nil
	}
	c := Chunk{Size: int64(len(f.data))}
	c.sum = sumOf(f.sums[int64(len(f.sums))-c.sumsSize():])
	s := segment{size: c.Size, in: p.in, blocks: f.blocks}
	packed := f.data
	if !isNoise(f.data) {
		buf := roomyBuffers.Get().(*roomy)
		defer roomyBuffers.Put(buf)
		packed = encoder().EncodeAll(f.data, buf[:0])
	}
	if len(packed) < len(f.data)-len(f.data)/32 {
		s, err = f.spool.add(packed)
	} else {
		s.crc = crc32.ChecksumIEEE(f.data)
	}
	c.Stored = s.size
	p.chunks, p.segments = append(p.chunks, c), append(p.segments, s)
	f.data, f.blocks = f.data[:0], nil
	return err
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
