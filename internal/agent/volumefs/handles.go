package volumefs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// Handles records which mapped memory files are open, as one empty file for each
// handle. The kernel does not tell a new server what is open, and an image must
// keep its chain for as long as a VM maps it.
type Handles struct {
	dir     string
	mountID string
	// mayBeUntracked says that an earlier release may have served this mount, and made no writerNotes.
	mayBeUntracked bool

	mu   sync.Mutex
	open map[uint64]map[uint64]string // the names of the files, by image and then by handle
}

// readOnlySuffix ends the name of each handle's file. An earlier release, which allowed writable
// handles, did not add it.
const readOnlySuffix = "-ro"

// trackedSuffix follows a mount's ID in the name of a link that says that all of its descriptors have
// writerNotes. An earlier release removes that link when it starts, as it does other mounts' handles.
const trackedSuffix = ".tracked"

func (h *Handles) markTracked() error {
	err := os.Symlink("yes", h.dir+trackedSuffix)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// WasServed reports whether an earlier server is known to have shown its volumes in this mount.
func (h *Handles) WasServed() bool {
	_, err := os.Lstat(h.dir + trackedSuffix)
	return err == nil
}

// LoadHandles returns the handles of a mount, which it keeps under dir. It removes
// those of earlier mounts, which can no longer be read from.
func LoadHandles(dir, mountID string) (*Handles, error) {
	h := &Handles{dir: filepath.Join(dir, mountID), mountID: mountID, open: map[uint64]map[uint64]string{}}
	_, err := os.Lstat(h.dir)
	wasServed := !errors.Is(err, fs.ErrNotExist)
	_, err = os.Lstat(h.dir + trackedSuffix)
	h.mayBeUntracked = wasServed && err != nil
	err = os.MkdirAll(h.dir, 0o700)
	if err != nil {
		return nil, err
	}
	mounts, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, mount := range mounts {
		if owner, _, _ := strings.Cut(mount.Name(), "."); owner != mountID {
			_ = os.RemoveAll(filepath.Join(dir, mount.Name())) // the next server tries again
		}
	}
	entries, err := os.ReadDir(h.dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		var image, handle uint64
		_, err := fmt.Sscanf(entry.Name(), "%d-%d", &image, &handle)
		if err == nil {
			h.remember(image, handle, entry.Name())
		}
	}
	return h, nil
}

// Uses reports whether any process has an image open or mapped.
func (h *Handles) Uses(image uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.open[image]) > 0
}

// mayBeWritable reports whether a handle is open, and is not known to be read-only.
func (h *Handles) mayBeWritable(image, handle uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	name, isOpen := h.open[image][handle]
	return isOpen && !isReadOnly(name)
}

// exposedImages returns the images that have a handle that is not known to be read-only.
func (h *Handles) exposedImages() []uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	var images []uint64
	for image, names := range h.open {
		for _, name := range names {
			if !isReadOnly(name) {
				images = append(images, image)
				break
			}
		}
	}
	return images
}

func isReadOnly(name string) bool { return strings.HasSuffix(name, readOnlySuffix) }

func (h *Handles) remember(image, handle uint64, name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open[image] == nil {
		h.open[image] = map[uint64]string{}
	}
	h.open[image][handle] = name
}

// add records an open handle. It needs no sync, because no mount survives a reboot.
func (h *Handles) add(image, handle uint64) error {
	if h.mayBeWritable(image, handle) { // an earlier release recorded it, and died before it answered
		_ = h.remove(image, handle) // if its file stays, the next server keeps the image for too long
	}
	name := fmt.Sprintf("%d-%d%s", image, handle, readOnlySuffix)
	err := os.WriteFile(filepath.Join(h.dir, name), nil, 0o600)
	if err == nil {
		h.remember(image, handle, name)
	}
	return err
}

func (h *Handles) remove(image, handle uint64) error {
	h.mu.Lock()
	name, isOpen := h.open[image][handle]
	delete(h.open[image], handle)
	if len(h.open[image]) == 0 {
		delete(h.open, image)
	}
	h.mu.Unlock()
	if !isOpen {
		return nil
	}
	err := os.Remove(filepath.Join(h.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
