package vmm

import (
	"bytes"
	"crypto/rand"
	"os"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/tidemark/tidemark/internal/agent/room"
	"github.com/tidemark/tidemark/layer"
)

func TestACaptureBeyondItsAllowanceIsWholeAndNotResident(t *testing.T) {
	const size, allowed = 64 << 20, 3<<20 + pageSize
	memory := make([]byte, size)
	_, _ = rand.Read(memory)
	source := &mapping{pid: os.Getpid(), start: int64(uintptr(unsafe.Pointer(&memory[0]))), size: size}
	dir := t.TempDir()
	b, err := newBuffer(room.NewDisk(dir, nil), dir, size, size, NewAllowance(allowed))
	must(t, err)
	defer b.close()
	must(t, b.fill(source, []layer.Extent{{Length: size}}))

	pagemap, err := os.Open("/proc/self/pagemap")
	must(t, err)
	window := &mapping{start: int64(uintptr(unsafe.Pointer(&b.window[0]))), size: size, pagemap: pagemap}
	defer window.close()
	present, err := window.pages(touched)
	must(t, err)
	// The kernel may map the neighbours of a page with it.
	if present.bytes() > size/2 {
		t.Errorf("%d bytes are resident, and %d are allowed", present.bytes(), allowed)
	}
	got := make([]byte, size)
	_, err = b.ReadAt(got, 0)
	must(t, err)
	if !bytes.Equal(got, memory) {
		t.Error("the captured pages differ from the memory")
	}
}

func TestCapturesTakeTurnsButDoNotWaitForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 8 << 20
		a := NewAllowance(limit)
		first := a.take(2 * limit)
		second := a.take(pageSize)
		time.AfterFunc(maxTurnWait/2, func() { a.give(first) })
		third := a.take(limit)
		if first != limit || second != 0 || third != limit {
			t.Errorf("the captures got %d, %d and %d bytes", first, second, third)
		}
	})
}
