package fusedev

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// A bufferStack has a bounded number of buffers to read requests into. It hands
// out the one that was used last, so that a quiet mount allocates few.
type bufferStack struct {
	places chan struct{} // has an element for each buffer in use

	mu   sync.Mutex
	free [][]byte
}

// take waits for a buffer.
func (b *bufferStack) take() []byte {
	b.places <- struct{}{}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.free) == 0 {
		return newResidentBuffer()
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
	<-b.places
}

// newResidentBuffer returns a buffer whose pages are all present. If the kernel
// has to fault a page in for a process that is being killed, it fails the request
// with EIO, and does not leave it for the next server.
func newResidentBuffer() []byte {
	buffer := make([]byte, requestBufferSize)
	for i := 0; i < len(buffer); i += os.Getpagesize() {
		buffer[i] = 1
	}
	_ = unix.Mlock(buffer) // without the right to lock pages, they may still be swapped out
	return buffer
}
