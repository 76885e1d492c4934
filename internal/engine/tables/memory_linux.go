package tables

import "golang.org/x/sys/unix"

// mapMemory asks for no huge pages. They speed up cold reads by a fifth, but the first write to one
// can take milliseconds, during which the whole shard waits (journal/packed-pages.md).
func mapMemory(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
}

func unmapMemory(memory []byte) {
	_ = unix.Munmap(memory) // A failure only leaves the memory in use.
}

// discardMemory lets the system take back a part of a region. Any failure only leaves it in use.
func discardMemory(region []byte, offset, size int) {
	if size%unix.Getpagesize() != 0 {
		return // the system would discard its neighbours too
	}
	_ = unix.Madvise(region, unix.MADV_NOHUGEPAGE) // or the system would fill the hole again
	_ = unix.Madvise(region[offset:][:size], unix.MADV_DONTNEED)
}
