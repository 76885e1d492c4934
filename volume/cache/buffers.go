package cache

import (
	"math/bits"
	"sync"
)

// Fresh memory costs a page fault for each 4 KiB, which on a virtual host is more than fetching those bytes does. So buffers are used again.

// buffers has a pool for each power of two, up to the largest request.
var buffers [24]sync.Pool

// takeBuffer returns a buffer that may have any bytes.
func takeBuffer(size int64) []byte {
	class := bits.Len64(uint64(max(size, pageSize) - 1))
	if used, isUsed := buffers[class].Get().(*[]byte); isUsed {
		return (*used)[:size]
	}
	return make([]byte, size, 1<<class)
}

// recycle takes a buffer from takeBuffer, to which the caller has the only reference.
func recycle(buffer []byte) { buffers[bits.Len(uint(cap(buffer)-1))].Put(&buffer) }
