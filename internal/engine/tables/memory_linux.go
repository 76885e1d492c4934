package tables

import "golang.org/x/sys/unix"

func mapMemory(size int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Huge pages only make cold reads faster.
	return memory, nil
}

func unmapMemory(memory []byte) {
	_ = unix.Munmap(memory) // A failure only leaves the memory in use.
}
