package overlay

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/witness"
)

func TestAWindowAgreesWithItsFileAndOutlivesIt(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "sums"))
	must(t, err)
	defer file.Close()
	w := openWindow(file, 1000)
	defer w.close()
	want, got := []pair{{1, 2}, {3, 4}}, make([]pair, 2)
	if !w.write(998, want) || w.write(999, want) {
		t.Fatal("the window does not end where it should")
	}
	encoded := make([]byte, pairSize)
	_, err = file.ReadAt(encoded, 999*pairSize)
	must(t, err)
	if !w.read(998, got) || !slices.Equal(got, want) || decodePair(encoded) != want[1] {
		t.Errorf("the window has %v, and the file ends with %v", got, encoded)
	}
	must(t, file.Truncate(0))
	if w.read(998, got) || w.write(998, want) {
		t.Error("the window has reached a page that its file has lost")
	}
}

// BenchmarkOverwrites writes single blocks, with a witness.
func BenchmarkOverwrites(b *testing.B) {
	dir := b.TempDir()
	notes, err := witness.Open(witness.DefaultBase(), filepath.Join(dir, "link"), "boot", []string{"volume"})
	must(b, err)
	defer notes.Close()
	defer notes.Remove()
	must(b, Init(dir, noFault))
	o, err := Open(dir, ones{}, Options{Witness: notes.Sub("volume"), Fault: noFault})
	must(b, err)
	defer o.Close()
	const blocks = 4096
	block := make([]byte, blockSize)
	for i := 0; b.Loop(); i++ {
		must(b, o.WriteAt(b.Context(), "disk", block, int64(i*7%blocks*blockSize)))
	}
}
