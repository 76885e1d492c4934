package agent_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// An inode's number is a hash, so two files can get the same one. Neither may then reach the other's bytes.
func TestFilesWhoseHashesCollideGetDifferentInodes(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"a": noise(page), "ab": noise(page)}
	h.open("vm", w.push(content))

	// A search would take too long. But the hash covers the name and then a note, so the note "b" on "a" collides with "ab".
	volumes, err := os.ReadDir(filepath.Join(h.State, "volumes", "volumes"))
	w.check(err)
	sum := sha256.Sum256([]byte("0/a"))
	note := fmt.Sprintf("%s.incarnation.%x", volumes[0].Name(), binary.LittleEndian.Uint64(sum[:])>>2|1<<62)
	w.check(os.Symlink("b", filepath.Join(h.State, "files", note)))
	for range 2 {
		h.KillServer()
		for name, data := range content {
			w.wantFile(h.Path("vm", name), data)
		}
	}
}
