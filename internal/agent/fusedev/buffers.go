package fusedev

import (
	"os"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A bufferStack is a bounded pool of buffers to read requests into. It hands out the most recently
// used buffer first, so that a quiet mount allocates few.
type bufferStack struct {
	slots chan struct{} // has an element for each buffer in use

	mu   sync.Mutex
	free [][]byte
}

// take returns a buffer, and waits if all of them are in use.
func (b *bufferStack) take() []byte {
	b.slots <- struct{}{}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.free) == 0 {
		b.free = newBuffers()
	}
	last := len(b.free) - 1
	buffer := b.free[last]
	b.free = b.free[:last]
	return buffer
}

func (b *bufferStack) put(buffer []byte) {
	b.mu.Lock()
	b.free = append(b.free, buffer)
	b.mu.Unlock()
	<-b.slots
}

const (
	hugePageSize = 2 << 20
	// slabSize is how much memory is set aside for buffers at a time.
	slabSize = 4 * hugePageSize
)

// newBuffers allocates a slab of buffers in huge pages. The kernel looks up each page of a buffer
// as it copies a request into it. With small pages, those lookups took a seventh of the time of a
// large write.
func newBuffers() [][]byte {
	slab, err := unix.Mmap(-1, 0, slabSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		slab = make([]byte, slabSize)
	}
	_ = unix.Madvise(slab, unix.MADV_HUGEPAGE) // small pages work too
	makeResident(slab)
	// Each buffer is offset so that the data of a write request starts on a page boundary. The
	// kernel then copies whole pages.
	skip := os.Getpagesize() - int(unsafe.Sizeof(fuse.WriteIn{}))
	stride := maxTransfer + 2*os.Getpagesize()
	var buffers [][]byte
	for ; len(slab) >= stride; slab = slab[stride:] {
		buffers = append(buffers, slab[skip:][:requestBufferSize:requestBufferSize])
	}
	return buffers
}

// makeResident touches and locks every page of memory. If the kernel has to fault a page in for a
// process that is being killed, it fails the request with EIO instead of leaving it for the next
// server.
func makeResident(memory []byte) {
	for i := 0; i < len(memory); i += os.Getpagesize() {
		memory[i] = 1
	}
	_ = unix.Mlock(memory) // without the right to lock pages, they may still be swapped out
}
