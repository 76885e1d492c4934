package layer

import (
	"iter"
	"sort"
	"strings"
)

// An Image is one file, as a whole chain has it.
type Image struct {
	Name string
	Size int64

	chain    *Chain
	versions []*version // oldest first
}

// Hidden reports whether the file is Tidemark's own, and not one to show to users.
func (m *Image) Hidden() bool { return strings.HasPrefix(m.Name, HiddenPrefix) }

// A Piece is a range of an Image that comes from one place.
type Piece struct {
	Offset, Length int64
	// Layer is the position in the chain of the layer that sets the content of the range.
	Layer int
	// Chunk has the bytes, starting at the offset Skip. It is nil if they are zeros. It may belong to an ancestor of Layer.
	Chunk *Chunk
	Skip  int64

	// cut says that a newer layer shortened the file within the piece's last block.
	cut bool
}

// Pieces says where a range of the file is, in order and without gaps. It
// stops at the file's end, and reads nothing.
func (m *Image) Pieces(offset, length int64) iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		if offset >= 0 && offset < m.Size && length > 0 {
			w := walk{Image: m}
			w.resolve(len(m.versions)-1, offset, offset+min(length, m.Size-offset), yield)
		}
	}
}

// A walk goes through a range of an Image. It only moves forward, so it remembers how many extents of each version lie
// behind it. In a deep chain most holes then need no search.
type walk struct {
	*Image
	passed [64]int32 // by version; those of a deeper chain are searched
	// holeEnd has, for each of those versions, an offset before which it is known to inherit all that lies ahead.
	holeEnd [64]int64
}

// extentsFrom returns the extents of version i that end after an offset.
func (m *walk) extentsFrom(i int, offset int64) []extent {
	all := m.versions[i].extents
	rest := all
	if i < len(m.passed) {
		rest = all[m.passed[i]:]
	}
	if len(rest) > 0 && rest[0].end <= offset {
		rest = rest[sort.Search(len(rest), func(n int) bool { return rest[n].end > offset }):]
	}
	if i < len(m.passed) {
		m.passed[i], m.holeEnd[i] = int32(len(all)-len(rest)), m.versions[i].size
		if len(rest) > 0 {
			m.holeEnd[i] = rest[0].start
		}
	}
	return rest
}

// resolve yields the pieces of a range that lies within version i, and takes its holes from the
// older versions. It returns false as soon as yield returns false.
func (m *walk) resolve(i int, from, to int64, yield func(Piece) bool) bool {
	v := m.versions[i]
	for _, e := range m.extentsFrom(i, from) {
		if e.start >= to {
			break
		}
		if from < e.start && !m.inherit(i, from, e.start, yield) {
			return false
		}
		if !m.chain.pieces(v, e, max(from, e.start), min(to, e.end), yield) {
			return false
		}
		from = e.end
	}
	return from >= to || m.inherit(i, from, to, yield)
}

// inherit yields the pieces for a hole of version i, from the previous version. Any part beyond the
// end of that version is zeros.
func (m *walk) inherit(i int, from, to int64, yield func(Piece) bool) bool {
	for i > 1 && i <= len(m.holeEnd) && to <= m.holeEnd[i-1] {
		i--
	}
	if i > 0 {
		i--
		if end := min(to, m.versions[i].size); from < end {
			if !m.resolve(i, from, end, yield) {
				return false
			}
			from = end
		}
	}
	return from == to || yield(Piece{Offset: from, Length: to - from, Layer: m.versions[i].index.depth})
}

// pieces yields a range that lies within an extent of v.
func (c *Chain) pieces(v *version, e extent, from, to int64, yield func(Piece) bool) bool {
	if e.at == zeros {
		return yield(Piece{Offset: from, Length: to - from, Layer: v.index.depth})
	}
	chunks, at := v.index.chunks, e.at
	if depth, there, isPointer := e.pointer(); isPointer {
		chunks, at = c.indexes[depth].chunks, there
	}
	at += from - e.start
	for n := chunkAt(chunks, at); from < to; n++ {
		chunk := &chunks[n]
		p := Piece{Offset: from, Layer: v.index.depth, Chunk: chunk, Skip: at - chunk.start()}
		p.Length = min(to-from, int64(chunk.Size)-p.Skip)
		from += p.Length
		at += p.Length
		p.cut = from%BlockSize != 0 && from != v.size
		if !yield(p) {
			return false
		}
	}
	return true
}
