package kvfile

import (
	"path/filepath"
	"syscall"
	"testing"
)

func TestCloseUnlocksAFileWhoseDescriptorIsShared(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file, err := lock(path)
	if err != nil {
		t.Fatal(err)
	}
	shared, err := syscall.Dup(int(file.Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(shared)
	if err := (&File{path: path, file: file, entries: map[string][]byte{"key": nil}}).Close(); err != nil {
		t.Fatal(err)
	}
	again, err := lock(path)
	if err != nil {
		t.Fatal(err)
	}
	again.Close()
}
