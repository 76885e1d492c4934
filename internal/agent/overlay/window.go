package overlay

import (
	"encoding/binary"
	"os"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A window is the beginning of a file of sums, mapped into memory. A write to a block then takes one system
// call in place of four. Where a window fails, as on a full tmpfs, the file is used, and says why.
type window []byte

// openWindow makes a file long enough for some pairs, and maps them. It returns nil if it cannot.
func openWindow(file *os.File, pairs int64) window {
	size := pairs * pairSize
	info, err := file.Stat()
	if err == nil && info.Size() < size {
		err = file.Truncate(size)
	}
	if err != nil {
		return nil
	}
	mapped, _ := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return mapped
}

func (w window) close() {
	if w != nil {
		_ = unix.Munmap(w) // it fails only for a range that is not ours
	}
}

// visit calls use for each of some pairs, and reports whether it has reached them all.
func (w window) visit(first int64, count int, use func(i int, place *uint64)) (isDone bool) {
	if (first+int64(count))*pairSize > int64(len(w)) {
		return false
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }() // the tmpfs has no page to give, or somebody has cut the file
	for i := range count {
		use(i, (*uint64)(unsafe.Pointer(&w[(first+int64(i))*pairSize])))
	}
	return true
}

func (w window) read(first int64, pairs []pair) (isDone bool) {
	return w.visit(first, len(pairs), func(i int, place *uint64) {
		var encoded [pairSize]byte
		binary.NativeEndian.PutUint64(encoded[:], atomic.LoadUint64(place))
		pairs[i] = decodePair(encoded[:])
	})
}

// write stores each pair at once, so a kill tears none.
func (w window) write(first int64, pairs []pair) (isDone bool) {
	return w.visit(first, len(pairs), func(i int, place *uint64) {
		var encoded [pairSize]byte
		atomic.StoreUint64(place, binary.NativeEndian.Uint64(pairs[i].appendTo(encoded[:0])))
	})
}
