package layer

import "encoding/binary"

// A parser reads an index. After its first error it returns only zeros.
type parser struct {
	rest   []byte
	err    error
	charge func(bytes int64) error
}

// afford reports whether the parser may go on to allocate so many bytes.
func (p *parser) afford(bytes int64) bool {
	if p.err == nil {
		p.err = p.charge(bytes)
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
	valid := p.require(size > 0 && int64(n) >= least && int64(n) <= most, what)
	if !valid {
		return 0
	}
	p.rest = p.rest[size:]
	return int64(n)
}

func (p *parser) bytes(what string, n int64) []byte {
	valid := p.require(n <= int64(len(p.rest)), what)
	if !valid {
		return nil
	}
	b := p.rest[:n]
	p.rest = p.rest[n:]
	return b
}

// decodeTail fills in an index that has its descriptor, sealer and depth. It
// overwrites the tail. Whoever made the layer may be hostile, so it checks every number.
func (x *index) decodeTail(tail []byte, objectSize int64, charge func(int64) error) error {
	n := len(tail) - footerSize
	if n < 0 || string(tail[n+4:]) != x.magic() || int(binary.BigEndian.Uint32(tail[n:])) != n {
		return corrupt("its footer is wrong")
	}
	plain, err := x.open(tail, tail[:n])
	if err != nil {
		return ErrKey // the bytes matched their checksum, so the key must be wrong
	}
	p := &parser{rest: plain, charge: charge}
	p.ancestors(x)
	if !x.version2 {
		p.targets(x)
		x.hot = int(p.number("count of hot chunks", 0, int64(n)))
	}
	p.chunks(x)
	p.require(x.hot <= len(x.chunks), "count of hot chunks")
	p.pageSums(x)
	for left := p.number("count of files", 0, int64(n)); left > 0 && p.err == nil; left-- {
		v := p.version(x)
		p.require(len(x.versions) == 0 || x.versions[len(x.versions)-1].name < v.name, "order of files")
		x.versions = append(x.versions, v)
	}
	p.require(len(p.rest) == 0 && x.sumsAt+x.sumsSize()+x.tailSize == objectSize, "length")
	if p.err == nil {
		x.repeats = x.repeatsCost()
	}
	return p.err
}

func (p *parser) ancestors(x *index) {
	var want int64
	if x.encrypted {
		want = int64(x.depth)
	}
	x.ancestors = make([]Key, p.number("count of keys", want, want))
	for i := range x.ancestors {
		copy(x.ancestors[i][:], p.bytes("key", int64(len(Key{}))))
	}
}

func (p *parser) targets(x *index) {
	x.targets = make([]target, p.number("count of targets", 0, int64(x.depth)))
	least := 0
	for i := range x.targets {
		t := &x.targets[i]
		t.depth = int(p.number("target", int64(least), int64(x.depth-1)))
		copy(t.tailSum[:], p.bytes("target", sumSize))
		least = t.depth + 1
	}
}

// pointer reads where an extent of so many bytes points. Only checkTargets can tell whether the ancestor has them.
func (p *parser) pointer(x *index, length int64) (at int64) {
	t := x.target(int(p.number("pointer", 0, int64(x.depth-1))))
	first := p.number("pointer", 0, maxBlocks-length/BlockSize)
	if !p.require(t != nil, "pointer") {
		return zeros
	}
	t.blocks = max(t.blocks, first+length/BlockSize)
	return pointerTo(t.depth, first*BlockSize)
}

func (p *parser) chunks(x *index) {
	count := p.number("count of chunks", 0, int64(len(p.rest)/sumSize))
	withinBudget := p.afford(count * chunkCost)
	if !withinBudget {
		return
	}
	x.chunks = make([]Chunk, count)
	var blocks int64
	for i := 0; i < len(x.chunks) && p.err == nil; i++ {
		length := p.number("chunk", 1, min(MaxChunkSize/BlockSize, x.blocks-blocks))
		c := Chunk{Offset: x.sumsAt, Size: int32(length * BlockSize), layer: int32(x.depth), first: uint32(blocks)}
		c.Stored = int32(p.number("chunk", 1, int64(c.Size)) + x.overhead())
		copy(c.sum[:], p.bytes("chunk", sumSize))
		x.chunks[i] = c
		x.sumsAt = c.End()
		blocks += length
	}
	p.require(blocks == x.blocks, "count of blocks")
}

func (p *parser) pageSums(x *index) {
	raw := p.bytes("count of sums", x.pages()*sumSize)
	withinBudget := p.afford(int64(len(raw)))
	if !withinBudget {
		return
	}
	x.pageSums = make([]Sum, x.pages())
	for i := range x.pageSums {
		x.pageSums[i] = Sum(raw[i*sumSize:])
	}
}

func (p *parser) version(x *index) *version {
	v := &version{index: x, name: string(p.bytes("name", p.number("name", 1, maxName)))}
	p.require(CheckName(v.name) == nil, "name")
	v.mode = mode(p.number("mode", 0, int64(modeRemoved)))
	v.size = p.number("file size", 0, maxFileSize)
	p.require(v.mode != modeRemoved || v.size == 0, "file size")
	count := p.number("count of extents", 0, int64(len(p.rest)/2))
	withinBudget := p.afford(fileCost + count*extentCost)
	if !withinBudget {
		return v
	}
	v.extents = make([]extent, 0, count)
	var end, next int64
	for ; count > 0 && p.err == nil; count-- {
		start := end + BlockSize*p.number("extent", 0, (RoundUp(v.size)-end)/BlockSize)
		tagged := p.number("extent", 1<<2, (RoundUp(v.size)-start)/BlockSize<<2|3)
		end = start + tagged>>2*BlockSize
		e := extent{start, end, next}
		switch tagged & 3 {
		case extentNext:
		case extentZeros:
			e.at = zeros
		case extentAt:
			e.at = BlockSize * p.number("extent", 0, x.blocks)
		case extentPointer:
			e.at = p.pointer(x, end-start)
		}
		if e.isOwn() {
			next = e.at + end - start
			p.require(next <= x.blocks*BlockSize, "extent")
		}
		v.extents = append(v.extents, e)
	}
	return v
}
