package bucketlog

import (
	"slices"
	"sync"
)

// scratches has the buffers in which objects are encoded and compressed. They would be a tenth of a busy node's garbage.
var scratches = sync.Pool{New: func() any { return new([]byte) }}

func takeScratch(size int) *[]byte {
	buffer := scratches.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	return buffer
}
