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

	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

// Notes keeps what the next server must know about the files of volumes. Each note is a symbolic
// link whose target is its value, because making one is atomic, and takes no block of a full disk.
// No volume is served after a reboot, so only the notes that tell of a loss are synced.
type Notes struct {
	dir string

	replacing sync.Mutex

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

// memoryWriterKey is the key of the note that FS.MemoryWriter returns.
func memoryWriterKey(v *volume.Volume) string { return fmt.Sprint(v.ID(), ".memory") }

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
		owner := slices.IndexFunc(volumes, func(v *volume.Volume) bool { return strings.HasPrefix(key, prefixOf(v)) })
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

// prefixOf begins the key of each note about a volume.
func prefixOf(v *volume.Volume) string { return fmt.Sprint(v.ID(), ".") }

func (n *Notes) path(key string) string { return filepath.Join(n.dir, key) }

// get returns the value of a note, or "" if there is none.
func (n *Notes) get(key string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.values[key]
}

// addDurably makes a note, unless there is one with that key. The note outlasts a crash of its file
// system, which can leave the volume's own files whole.
func (n *Notes) addDurably(key, value string) error {
	err := os.Symlink(value, n.path(key))
	if errors.Is(err, fs.ErrExist) {
		value, err = os.Readlink(n.path(key))
	}
	if err != nil {
		return err
	}
	n.remember(key, value)
	return dirs.Sync(n.dir)
}

// replace makes a note in place of any that has its key, in one step.
func (n *Notes) replace(key, value string) error {
	if n.get(key) == value {
		return nil
	}
	n.replacing.Lock()
	defer n.replacing.Unlock()
	path := n.path(key)
	_ = os.Remove(path + ".new") // a server that died may have left it
	err := os.Symlink(value, path+".new")
	if err != nil {
		return err
	}
	err = os.Rename(path+".new", path)
	if err != nil {
		return err
	}
	n.remember(key, value)
	return nil
}

func (n *Notes) remember(key, value string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.values[key] = value
}

func (n *Notes) remove(key string) {
	_ = os.Remove(n.path(key)) // if it stays, it is removed with its volume's other notes
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.values, key)
}

func (n *Notes) keysAbout(v *volume.Volume) []string {
	prefix := prefixOf(v)
	n.mu.Lock()
	defer n.mu.Unlock()
	var keys []string
	for key := range n.values {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	return keys
}

// hasLine reports whether any note whose key has a suffix has a line.
func (n *Notes) hasLine(suffix, line string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for key, value := range n.values {
		if strings.HasSuffix(key, suffix) && slices.Contains(strings.Split(value, "\n"), line) {
			return true
		}
	}
	return false
}

// Forget removes the notes about a volume that has been closed.
func (n *Notes) Forget(v *volume.Volume) {
	for _, key := range n.keysAbout(v) {
		n.remove(key)
	}
}

// MayLackStores reports whether the notes in dir say that a volume may lack stores, now that their mount has ended.
// For unusedMount, see Options.UnusedMount.
func MayLackStores(dir, unusedMount string, volume uint64) bool {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		key := entry.Name()
		if strings.HasPrefix(key, fmt.Sprint(volume, ".writer.")) {
			return !strings.Contains(key, "."+unusedMount+".")
		}
		return strings.HasPrefix(key, fmt.Sprint(volume, ".loss."))
	})
}
