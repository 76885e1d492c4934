package volumefs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/volume"
)

// Notes keeps what the next server must know about the files of volumes. Each note is a symbolic
// link whose target is its value, because making one is atomic, and takes no block of a full disk.
// Notes need no sync, because no volume can be used after a reboot.
type Notes struct {
	dir string

	mu     sync.Mutex
	values map[string]string // by key
}

// incarnationKey is the key of a note that tells a file from the earlier ones of its name. A file
// that came with its volume has none.
func incarnationKey(v *volume.Volume, name string) string {
	return fmt.Sprintf("%d.incarnation.%x", v.ID(), nodeID(0, name))
}

// lossKey is the key of a note that says why a page of a shared mapping did not reach a file.
func lossKey(f *file) string {
	return fmt.Sprintf("%d.loss.%x", f.directory.volume.ID(), f.id)
}

// LoadNotes returns the notes in dir about some volumes, and removes those about any other.
func LoadNotes(dir string, volumes []*volume.Volume) (*Notes, error) {
	err := os.MkdirAll(dir, 0o700)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	n := &Notes{dir: dir, values: map[string]string{}}
	for _, entry := range entries {
		key := entry.Name()
		owner := slices.IndexFunc(volumes, func(v *volume.Volume) bool { return isAbout(key, v) })
		if owner < 0 {
			n.remove(key)
			continue
		}
		n.values[key], err = os.Readlink(filepath.Join(dir, key))
		if err != nil {
			volumes[owner].MarkDamaged(err) // the note may tell of a loss, and the other volumes must go on
		}
	}
	return n, nil
}

func isAbout(key string, v *volume.Volume) bool {
	return strings.HasPrefix(key, fmt.Sprint(v.ID(), "."))
}

// get returns the value of a note, or "" if there is none.
func (n *Notes) get(key string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.values[key]
}

// add makes a note, unless there is one with that key.
func (n *Notes) add(key, value string) error {
	err := os.Symlink(value, filepath.Join(n.dir, key))
	if errors.Is(err, fs.ErrExist) {
		value, err = os.Readlink(filepath.Join(n.dir, key))
	}
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.values[key] = value
	return nil
}

// replace makes a note in place of any that has its key. If it fails, there may be neither.
func (n *Notes) replace(key, value string) error {
	n.remove(key)
	return n.add(key, value)
}

func (n *Notes) remove(key string) {
	_ = os.Remove(filepath.Join(n.dir, key)) // if it stays, it is removed with its volume's other notes
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.values, key)
}

// Forget removes the notes about a volume that has been closed.
func (n *Notes) Forget(v *volume.Volume) {
	var keys []string
	n.mu.Lock()
	for key := range n.values {
		if isAbout(key, v) {
			keys = append(keys, key)
		}
	}
	n.mu.Unlock()
	for _, key := range keys {
		n.remove(key)
	}
}
