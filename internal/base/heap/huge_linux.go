package heap

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// PreferHugePages lets the next so many bytes of the heap get huge pages. Call it once, while the heap is still small.
//
// A node writes to all of its heap between two collections, so nearly every allocation misses the TLB, which is dear in
// a virtual machine. Go keeps the addresses of the objects that it has freed, and uses the lowest first. So some large
// objects, which are never touched and take no memory, can give those addresses the advice (journal/thin-shards.md).
func PreferHugePages(bytes uint64) {
	const pieceSize = 8 << 20 // Go clears all of an object that begins in used memory, so there are many.
	pieces := make([][]byte, bytes/pieceSize)
	for i := range pieces {
		pieces[i] = make([]byte, pieceSize)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // Ordinary pages work too.
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
