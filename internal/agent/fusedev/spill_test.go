package fusedev

import (
	"bytes"
	"testing"
)

// A parked write comes back as it was, or not at all, whatever happens to the file and to its neighbours.
func TestASpilledWriteIsNeverReadWrong(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	file := &spillFile{dir: t.TempDir(), admit: func(int64) (func(), error) { return func() {}, nil }}
	put := func(fill byte) *spilled {
		s, err := file.put(bytes.Repeat([]byte{fill}, requestBufferSize))
		must(err)
		return s
	}
	removed := put(1)
	kept := put(2)
	damaged := put(3)
	cut := put(4)
	defer file.file.Close()
	removed.remove()
	reused := put(5)
	_, err := file.file.WriteAt([]byte{0}, damaged.offset+requestBufferSize/2)
	must(err)
	must(file.file.Truncate(cut.offset + 1))

	buffer := make([]byte, requestBufferSize)
	for fill, s := range map[byte]*spilled{2: kept, 5: reused} {
		request, err := s.read(buffer)
		must(err)
		if !bytes.Equal(request, bytes.Repeat([]byte{fill}, requestBufferSize)) {
			t.Errorf("write %d has changed", fill)
		}
	}
	for name, s := range map[string]*spilled{"damaged": damaged, "cut short": cut} {
		if _, err := s.read(buffer); err == nil {
			t.Errorf("a write that was %s was read with no error", name)
		}
	}
}
