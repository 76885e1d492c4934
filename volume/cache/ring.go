package cache

import (
	"hash/crc32"
	"os"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/layer"
)

const (
	// The ring may take up to 1/ringShare of the directory's limit.
	ringShare = 3
	// ringStep is how much the ring grows by.
	ringStep = 4 << 20
	// maxRingChunks bounds the ring's index, to about 40 MiB of memory.
	maxRingChunks = 1 << 18
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A ring keeps decoded chunks in a file, and overwrites the oldest when it is full. Decoding and
// verifying a chunk costs fifty times as much as reading one block of a file, and a guest's disk is
// too large to be kept decoded in the process's memory.
//
// The file has no name, so it disappears with the process. We keep a checksum of each block in
// memory, which catches a faulty disk. That does not protect against reading another chunk's bytes,
// because a guest can give its blocks any checksum. So a chunk is listed only once it is written,
// and a read counts only if the chunk still has its place afterwards. A nil ring has nothing, and
// keeps nothing.
type ring struct {
	disk *disk

	// placing is held while a chunk is given a place, which may mean waiting for room.
	placing sync.Mutex
	closed  bool
	size    int64
	next    int64          // where the next chunk goes
	placed  []*ringChunk   // oldest first
	file    *os.File       // set before the first chunk is listed
	writes  sync.WaitGroup // has the chunks that are placed and not yet written

	mu     sync.RWMutex
	chunks map[chunkID]*ringChunk
}

type ringChunk struct {
	id     chunkID
	offset int64
	sums   []uint32 // of each block

	written atomic.Bool // its write has ended, successfully or not
	evicted atomic.Bool // its place may have been given to another
}

func newRing(d *disk) *ring {
	if d == nil {
		return nil
	}
	return &ring{disk: d, chunks: map[chunkID]*ringChunk{}}
}

func (r *ring) has(id chunkID) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.chunks[id] != nil
}

// read fills p from a chunk, after its first skip bytes, and reports whether it could.
func (r *ring) read(id chunkID, p []byte, skip int64) bool {
	if r == nil {
		return false
	}
	r.mu.RLock()
	chunk := r.chunks[id]
	r.mu.RUnlock()
	if chunk == nil {
		return false
	}
	from := layer.RoundDown(skip)
	blocks := p
	size := layer.RoundUp(skip+int64(len(p))) - from
	if size != int64(len(p)) {
		blocks = make([]byte, size)
	}
	_, err := r.file.ReadAt(blocks, chunk.offset+from)
	if err != nil || chunk.evicted.Load() || !chunk.matches(blocks, from) {
		r.forget(chunk)
		return false
	}
	if len(blocks) != len(p) {
		copy(p, blocks[skip-from:])
	}
	return true
}

func (c *ringChunk) matches(blocks []byte, from int64) bool {
	for at := int64(0); at < int64(len(blocks)); at += layer.BlockSize {
		if crc32.Checksum(blocks[at:][:layer.BlockSize], castagnoli) != c.sums[(from+at)/layer.BlockSize] {
			return false
		}
	}
	return true
}

// add keeps a copy of a verified chunk, and reports whether it could.
func (r *ring) add(id chunkID, data []byte) bool {
	if r == nil || !r.disk.usable() {
		return false
	}
	chunk := &ringChunk{id: id, sums: make([]uint32, len(data)/layer.BlockSize)}
	for i := range chunk.sums {
		chunk.sums[i] = crc32.Checksum(data[i*layer.BlockSize:][:layer.BlockSize], castagnoli)
	}
	placed := r.place(chunk, int64(len(data)))
	if !placed {
		return false
	}
	defer r.writes.Done()
	defer chunk.written.Store(true)
	_, err := r.file.WriteAt(data, chunk.offset)
	if err != nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chunks[id] = chunk
	return true
}

// place gives a chunk the next place, and reports whether it could.
func (r *ring) place(chunk *ringChunk, size int64) bool {
	r.placing.Lock()
	defer r.placing.Unlock()
	if r.closed {
		return false
	}
	if r.next+size > r.size {
		r.grow()
	}
	if r.next+size > r.size {
		if size > r.size {
			return false
		}
		evicted := r.evict(r.size)
		if !evicted {
			return false
		}
		r.next = 0
	}
	evicted := r.evict(r.next + size)
	if !evicted {
		return false
	}
	chunk.offset = r.next
	r.next += size
	r.placed = append(r.placed, chunk)
	r.writes.Add(1)
	return true
}

// evict forgets the chunks that begin between next and end, and any that the index has no room for.
// It fails if one of them is still being written, since that write could land on its successor.
func (r *ring) evict(end int64) bool {
	for len(r.placed) > 0 {
		oldest := r.placed[0]
		inTheWay := r.next <= oldest.offset && oldest.offset < end
		if !inTheWay && len(r.placed) < maxRingChunks {
			break
		}
		if !oldest.written.Load() {
			return false
		}
		oldest.evicted.Store(true)
		r.forget(oldest)
		r.placed = r.placed[1:]
	}
	return true
}

func (r *ring) forget(chunk *ringChunk) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.chunks[chunk.id] == chunk {
		delete(r.chunks, chunk.id)
	}
}

// grow enlarges the ring, if the directory has room.
func (r *ring) grow() {
	if r.size+ringStep > r.disk.limit/ringShare {
		return
	}
	if r.file == nil {
		file, err := os.CreateTemp(r.disk.dir, "decoded-")
		if err != nil {
			return
		}
		_ = os.Remove(file.Name()) // if this fails, only an extra name is left behind
		r.file = file
	}
	if err := r.disk.reserveUnlisted(ringStep); err == nil {
		// Otherwise others would see this room as free, and the ring would later take what they have left. Not every file system can.
		preallocate(r.file, r.size, ringStep)
		r.size += ringStep
	}
}

func (r *ring) close() {
	if r == nil {
		return
	}
	r.placing.Lock()
	defer r.placing.Unlock()
	r.closed = true
	if r.file != nil {
		r.file.Close()
	}
}
