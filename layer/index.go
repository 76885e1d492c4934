package layer

import "encoding/binary"

// A version is what one layer says about one file.
type version struct {
	name    string
	size    int64
	whole   bool
	removed bool
	layer   int
	extents []extent
	chunks  []Chunk
}

// An extent is a range of whole blocks of a file.
type extent struct {
	start, end int64
	// at is where its bytes start in the version's chunks, laid end to end, or zeros.
	at int64
}

const zeros = -1

// A Chunk is a few blocks of one file, compressed and checksummed together.
// Within a Chain, its address identifies it.
type Chunk struct {
	Layer  int   // its layer's place in the chain
	Offset int64 // in the layer's object
	Stored int64 // its length there
	Size   int64 // its length when decoded

	at   int64 // as in extent
	sums int64 // where the object has the sums of its blocks
	sum  sum   // of those sums
}

func (c *Chunk) sumsSize() int64 { return c.Size / BlockSize * sumSize }

func appendFlagged(b []byte, n int64, flag bool) []byte {
	if n <<= 1; flag {
		n++
	}
	return binary.AppendUvarint(b, uint64(n))
}

// encodeTail returns the index and the footer. The versions are sorted by name.
func encodeTail(versions []*version) []byte {
	b := binary.AppendUvarint(nil, uint64(len(versions)))
	for _, v := range versions {
		b = append(binary.AppendUvarint(b, uint64(len(v.name))), v.name...)
		if v.removed {
			v.size = maxFileSize
		}
		b = appendFlagged(b, v.size, v.whole)
		b = binary.AppendUvarint(b, uint64(len(v.extents)))
		var end int64
		for _, e := range v.extents {
			b = binary.AppendUvarint(b, uint64(e.start-end)/BlockSize)
			b = appendFlagged(b, (e.end-e.start)/BlockSize, e.at == zeros)
			end = e.end
		}
		for _, c := range v.chunks {
			b = binary.AppendUvarint(b, uint64(c.Size/BlockSize))
			b = append(binary.AppendUvarint(b, uint64(c.Stored)), c.sum[:]...)
		}
	}
	return append(binary.BigEndian.AppendUint32(b, uint32(len(b))), magic...)
}

// A parser reads an index. After its first error it returns only zeros.
type parser struct {
	rest   []byte
	err    error
	offset int64 // of the next chunk
	memory *budget
}

// afford reports whether the parser may go on to allocate so many bytes.
func (p *parser) afford(bytes int64) bool {
	if p.err == nil {
		p.err = p.memory.charge(bytes)
	}
	return p.err == nil
}

func (p *parser) require(ok bool, what string) bool {
	if !ok && p.err == nil {
		p.err = corrupt("its index has a wrong %s", what)
	}
	return p.err == nil
}

func (p *parser) number(what string, least, most int64) int64 {
	n, size := binary.Uvarint(p.rest)
	if !p.require(size > 0 && int64(n) >= least && int64(n) <= most, what) {
		return 0
	}
	p.rest = p.rest[size:]
	return int64(n)
}

func (p *parser) bytes(what string, n int64) []byte {
	if !p.require(n <= int64(len(p.rest)), what) {
		return nil
	}
	b := p.rest[:n]
	p.rest = p.rest[n:]
	return b
}

// decodeTail reads the tail of an object, which has body bytes before it.
// Whoever made the layer may be hostile, so it checks every number.
func decodeTail(tail []byte, layer int, body int64, memory *budget) ([]*version, error) {
	n := len(tail) - footerSize
	if n < 0 || string(tail[n+4:]) != magic || int(binary.BigEndian.Uint32(tail[n:])) != n {
		return nil, corrupt("its footer is wrong")
	}
	p := &parser{rest: tail[:n], memory: memory}
	var versions []*version
	for left := p.number("count of files", 0, int64(n)); left > 0 && p.err == nil; left-- {
		v := p.version(layer)
		p.require(len(versions) == 0 || versions[len(versions)-1].name < v.name, "order of files")
		versions = append(versions, v)
	}
	for _, v := range versions {
		for i := range v.chunks {
			v.chunks[i].sums = p.offset
			p.offset += v.chunks[i].sumsSize()
		}
	}
	if !p.require(len(p.rest) == 0 && p.offset == body, "length") {
		return nil, p.err
	}
	return versions, nil
}

func (p *parser) version(layer int) *version {
	v := &version{layer: layer, name: string(p.bytes("name", p.number("name", 1, maxName)))}
	p.require(CheckName(v.name) == nil, "name")
	size := p.number("file size", 0, 2*maxFileSize+1)
	v.size, v.whole = size>>1, size&1 == 1
	v.removed = v.size == maxFileSize

	var end, data int64
	count := p.number("count of extents", 0, int64(len(p.rest)/2))
	if !p.afford(fileCost + count*extentCost) {
		return v
	}
	for v.extents = make([]extent, 0, count); count > 0 && p.err == nil; count-- {
		start := end + BlockSize*p.number("extent", 0, (RoundUp(v.size)-end)/BlockSize)
		length := p.number("extent", 2, 2*(RoundUp(v.size)-start)/BlockSize+1)
		end = start + length>>1*BlockSize
		e := extent{start, end, zeros}
		if length&1 == 0 {
			e.at, data = data, data+end-start
		}
		v.extents = append(v.extents, e)
	}
	// The index does not say how many chunks there are, so a first pass counts them.
	ahead := *p
	var chunks int64
	ahead.chunks(layer, data, func(Chunk) { chunks++ })
	if p.afford(chunks * chunkCost) {
		v.chunks = make([]Chunk, 0, chunks)
		p.chunks(layer, data, func(c Chunk) { v.chunks = append(v.chunks, c) })
	}
	return v
}

// chunks reads chunks until they have so many bytes of data.
func (p *parser) chunks(layer int, data int64, visit func(Chunk)) {
	for at := int64(0); at < data && p.err == nil; {
		c := Chunk{Layer: layer, Offset: p.offset, at: at}
		c.Size = BlockSize * p.number("chunk", 1, min(ChunkSize, data-at)/BlockSize)
		c.Stored = p.number("chunk", 1, c.Size)
		copy(c.sum[:], p.bytes("chunk", sumSize))
		visit(c)
		at += c.Size
		p.offset += c.Stored
	}
}
