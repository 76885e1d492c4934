package tables

import "golang.org/x/sys/unix"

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

// preferHuge lets memory get huge pages when it is first written. A failure only leaves it ordinary ones.
func preferHuge(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// makeHuge backs unused memory by a huge page. After any failure it gets ordinary pages.
func makeHuge(memory []byte) {
	preferHuge(memory)
	if err := unix.Madvise(memory, unix.MADV_POPULATE_WRITE); err != nil { // as before Linux 5.14
		_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // or the first write would wait for it
	}
}
