package volumefs

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// Handles records which mapped memory files are open, as one empty file for each
// handle. The kernel does not tell a new server what is open, and an image must
// keep its chain for as long as a VM maps it.
type Handles struct {
	dir     string
	mountID string

	mu     sync.Mutex
	open   map[uint64]map[uint64]bool // by image and then by handle
	images map[uint64]uint64          // by handle
}

// handleFormat makes the name of a handle's file from the IDs of its image and of the handle.
const handleFormat = "%d-%d-ro"

// servedSuffix follows a mount's ID in the name of the link that WasServed looks for.
const servedSuffix = ".tracked"

func (h *Handles) markServed() error {
	err := os.Symlink("yes", h.dir+servedSuffix)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// WasServed reports whether an earlier server is known to have shown its volumes in this mount.
func (h *Handles) WasServed() bool {
	_, err := os.Lstat(h.dir + servedSuffix)
	return err == nil
}

// LoadHandles returns the handles of a mount, which it keeps under dir. It removes
// those of earlier mounts, which can no longer be read from.
func LoadHandles(dir, mountID string) (*Handles, error) {
	h := &Handles{dir: filepath.Join(dir, mountID), mountID: mountID, open: map[uint64]map[uint64]bool{}, images: map[uint64]uint64{}}
	err := os.MkdirAll(h.dir, 0o700)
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
		_, err := fmt.Sscanf(entry.Name(), handleFormat, &image, &handle)
		if err == nil {
			h.remember(image, handle)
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

// all returns the open handles, by image.
func (h *Handles) all() map[uint64][]uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	all := map[uint64][]uint64{}
	for image, handles := range h.open {
		all[image] = slices.Collect(maps.Keys(handles))
	}
	return all
}

func (h *Handles) remember(image, handle uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open[image] == nil {
		h.open[image] = map[uint64]bool{}
	}
	h.open[image][handle] = true
	h.images[handle] = image
}

func (h *Handles) imageOf(handle uint64) (image uint64, isOpen bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	image, isOpen = h.images[handle]
	return image, isOpen
}

func (h *Handles) path(image, handle uint64) string {
	return filepath.Join(h.dir, fmt.Sprintf(handleFormat, image, handle))
}

// add records an open handle. It needs no sync, because no mount survives a reboot.
func (h *Handles) add(image, handle uint64) error {
	err := os.WriteFile(h.path(image, handle), nil, 0o600)
	if err == nil {
		h.remember(image, handle)
	}
	return err
}

func (h *Handles) remove(image, handle uint64) error {
	h.mu.Lock()
	delete(h.open[image], handle)
	delete(h.images, handle)
	if len(h.open[image]) == 0 {
		delete(h.open, image)
	}
	h.mu.Unlock()
	err := os.Remove(h.path(image, handle))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
