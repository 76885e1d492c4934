package overlay

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/testreport"
)

// small is a base with one empty file.
type small struct{ ones }

func (small) Sizes() map[string]int64 { return map[string]int64{"disk": 0} }

func readAll(t *testing.T, o *Overlay) ([]byte, error) {
	view, err := o.View(Newest)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	size, _ := view.Size("disk")
	got := make([]byte, size)
	_, err = view.ReadAt(t.Context(), "disk", got, 0)
	return got, err
}

func freezeAndFold(t *testing.T, o *Overlay) error {
	generation, err := o.Freeze()
	must(t, err)
	return o.Fold(t.Context(), 1, generation)
}

// One step of a fold fails, and the process dies during the next fold. No pair of steps loses a write.
func TestAFoldThatIsRepeatedLosesNoWrite(t *testing.T) {
	for failAt := 1; ; failAt++ {
		for dieAt := 1; ; dieAt++ {
			failed, died := foldTwice(t, failAt, dieAt)
			if !failed {
				return
			}
			if !died {
				break
			}
		}
	}
}

func foldTwice(t *testing.T, failAt, dieAt int) (failed, died bool) {
	refuse := func() bool { return false }
	options := Options{Fault: func(string) error {
		if refuse() {
			return errors.New("refused")
		}
		return nil
	}}
	dir := t.TempDir()
	must(t, Init(dir, options.Fault))
	o, err := Open(dir, small{}, options)
	must(t, err)
	want := bytes.Repeat([]byte("written"), 10_000)
	must(t, o.WriteAt(t.Context(), "disk", want[:blockSize], 0))
	must(t, freezeAndFold(t, o))
	must(t, o.WriteAt(t.Context(), "disk", want[blockSize:], blockSize))

	steps := 0
	refuse = func() bool {
		steps++
		return steps == failAt
	}
	_ = freezeAndFold(t, o)
	failed = steps >= failAt
	steps = 0
	refuse = func() bool {
		steps++
		return steps >= dieAt
	}
	_ = freezeAndFold(t, o)
	died = steps >= dieAt
	o.Close()

	refuse = func() bool { return false }
	o, err = Open(dir, small{}, options)
	must(t, err)
	defer o.Close()
	if got, err := readAll(t, o); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("after a failure at step %d and a death at step %d, the file is wrong (%v)", failAt, dieAt, err)
	}
	return failed, died
}

// mountTmpfs returns a new file system with room for so many bytes.
func mountTmpfs(t *testing.T, bytes int) string {
	dir := t.TempDir()
	if err := unix.Mount("none", dir, "tmpfs", 0, fmt.Sprint("size=", bytes)); err != nil {
		testreport.CannotRun(t, "this test needs to mount a tmpfs: ", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return dir
}

// Folds leave room on the disk, even if one generation is too large to be copied.
func TestFoldsDoNotFillTheDisk(t *testing.T) {
	const mib = 1 << 20
	dir := mountTmpfs(t, 64*mib)
	must(t, Init(dir, noFault))
	o, err := Open(dir, small{}, Options{Fault: noFault})
	must(t, err)
	defer o.Close()
	want := make([]byte, 36*mib)
	sizes := []int{blockSize, len(want)}
	for range 40 {
		sizes = append(sizes, 2*mib)
	}
	for round, size := range sizes {
		copy(want, bytes.Repeat([]byte{byte(round + 1)}, size))
		must(t, o.WriteAt(t.Context(), "disk", want[:size], 0))
		must(t, freezeAndFold(t, o))
		if numbers, _ := listGenerations(dir); len(numbers) > 2 {
			t.Fatalf("after round %d there are the generations %v", round, numbers)
		}
	}
	if got, err := readAll(t, o); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the file is wrong (%v)", err)
	}
}
