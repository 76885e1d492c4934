package layer

import (
	"encoding/binary"
	"sort"
)

// An index is the decoded tail of one layer. Its content never changes, so chains share it.
type index struct {
	descriptor
	crypter
	depth int // the layer's place in its chain
	// ancestors has a key for each layer below an encrypted one. The zero Key stands for a layer
	// that is not encrypted.
	ancestors []Key
	targets   []target // the ancestors to which its extents point, root first

	chunks   []Chunk // the layer's distinct blocks, in their order
	hot      int     // how many of the first chunks have a working set, and the hidden files before it
	pageSums []Sum   // the checksum of each page of the blocks' sums
	sumsAt   int64   // the offset of those pages in the object
	versions []*version
	repeats  int64 // the result of repeatsCost

	confirmed confirmedBlocks
}

// A mode says how a version relates to the parent's file of the same name.
type mode int64

const (
	modeDiff    mode = iota // holes are as in the parent
	modeWhole               // holes are zeros
	modeRemoved             // the file no longer exists
)

// A version is what one layer says about one file.
type version struct {
	name    string
	size    int64
	mode    mode
	extents []extent
	index   *index
}

// An extent is a range of whole blocks of a file.
type extent struct {
	start, end int64
	// at is the offset of the extent's bytes within the concatenation of the layer's blocks. It is
	// the constant zeros if the extent has only zeros, and a result of pointerTo if an ancestor has them.
	at int64
}

const zeros = -1

// The types of extent in an encoded index.
const (
	extentNext    = iota // its blocks follow those of the last extent that had any
	extentZeros          // it has no blocks
	extentAt             // the number of its first block follows
	extentPointer        // an ancestor's depth follows, and the number of its first block in that ancestor
)

// A Chunk is a few blocks that are compressed and verified together. Its
// address identifies it, also among chains that share an IndexPool.
type Chunk struct {
	Offset int64 // in the layer's object
	Stored int32 // its length there
	Size   int32 // its length when decoded

	layer int32
	first uint32 // the number of its first block
	sum   Sum    // see payloadSum
}

// Layer returns the place in the chain of the chunk's layer.
func (c *Chunk) Layer() int { return int(c.layer) }

// End returns the offset in the layer's object at which the chunk ends.
func (c *Chunk) End() int64 { return c.Offset + int64(c.Stored) }

// start returns the offset of the chunk within the concatenation of the layer's blocks.
func (c *Chunk) start() int64 { return int64(c.first) * BlockSize }

// chunkAt returns which of a layer's chunks has an offset within the concatenation of its blocks.
func chunkAt(chunks []Chunk, at int64) int {
	return sort.Search(len(chunks), func(n int) bool { return chunks[n].start() > at }) - 1
}

func appendNumber(b []byte, n int64) []byte { return binary.AppendUvarint(b, uint64(n)) }

// encodeTail returns the stored index and the footer, and completes the
// descriptor. The versions must be sorted by name.
func (x *index) encodeTail() []byte {
	b := appendNumber(nil, int64(len(x.ancestors)))
	for _, key := range x.ancestors {
		b = append(b, key[:]...)
	}
	b = appendNumber(b, int64(len(x.targets)))
	for _, t := range x.targets {
		b = appendNumber(b, int64(t.depth))
		b = append(b, t.tailSum[:]...)
	}
	b = appendNumber(b, int64(x.hot))
	b = appendNumber(b, int64(len(x.chunks)))
	for _, c := range x.chunks {
		b = appendNumber(b, int64(c.Size)/BlockSize)
		b = appendNumber(b, int64(c.Stored)-x.overhead())
		b = append(b, c.sum[:]...)
	}
	for _, s := range x.pageSums {
		b = append(b, s[:]...)
	}
	b = appendNumber(b, int64(len(x.versions)))
	for _, v := range x.versions {
		b = v.encode(b)
	}
	return x.finishTail(b)
}

func (x *index) finishTail(plain []byte) []byte {
	tail := x.encrypt(nil, plain)
	tail = binary.BigEndian.AppendUint32(tail, uint32(len(tail)))
	tail = append(tail, x.magic()...)
	x.tailSum = SumOf(tail)
	x.tailSize = int64(len(tail))
	if x.encrypted {
		x.keyCheck = x.key.check()
	}
	return tail
}

func (v *version) encode(b []byte) []byte {
	b = appendNumber(b, int64(len(v.name)))
	b = append(b, v.name...)
	b = appendNumber(b, int64(v.mode))
	b = appendNumber(b, v.size)
	b = appendNumber(b, int64(len(v.extents)))
	var end, next int64
	for _, e := range v.extents {
		b = appendNumber(b, (e.start-end)/BlockSize)
		end = e.end
		length := (e.end - e.start) / BlockSize << 2
		depth, at, isPointer := e.pointer()
		switch {
		case e.at == zeros:
			b = appendNumber(b, length+extentZeros)
			continue
		case isPointer:
			b = appendNumber(b, length+extentPointer)
			b = appendNumber(b, int64(depth))
			b = appendNumber(b, at/BlockSize)
			continue
		case e.at == next:
			b = appendNumber(b, length+extentNext)
		default:
			b = appendNumber(b, length+extentAt)
			b = appendNumber(b, e.at/BlockSize)
		}
		next = e.at + e.end - e.start
	}
	return b
}
