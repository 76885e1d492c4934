package rows

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAFileWithNoNameIsShrunk(t *testing.T) {
	const size = 3 * shrinkStep
	path := filepath.Join(t.TempDir(), "old")
	file, err := os.Create(path)
	if err := errors.Join(err, file.Truncate(size), os.Link(path, path+".copy")); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	sizeWithout := func(name string) int64 {
		removal := os.Remove(name)
		shrink(file, func() error { return nil })
		info, err := file.Stat()
		if err := errors.Join(removal, err); err != nil {
			t.Fatal(err)
		}
		return info.Size()
	}
	if got := sizeWithout(path); got != size {
		t.Errorf("the copy has %d bytes left", got)
	}
	if got := sizeWithout(path + ".copy"); got > shrinkStep {
		t.Errorf("the removed file still has %d bytes", got)
	}
}
