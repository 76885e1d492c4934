// Package buffers hands out byte slices that are used again.
//
// Fresh memory costs a page fault for each 4 KiB, which on a virtual host is more than fetching those bytes does.
package buffers

import (
	"math/bits"
	"sync"
)

const smallest = 4 << 10

// pools has one for each power of two.
var pools [bits.UintSize]sync.Pool

// Take returns a buffer that may have any bytes. Its capacity is a power of two.
func Take(size int64) []byte {
	class := bits.Len64(uint64(max(size, smallest) - 1))
	if used, isUsed := pools[class].Get().(*[]byte); isUsed {
		return (*used)[:size]
	}
	return make([]byte, size, 1<<class)
}

// Recycle takes a buffer from Take, to which the caller has the only reference.
func Recycle(buffer []byte) { pools[bits.Len(uint(cap(buffer)-1))].Put(&buffer) }
