package volume

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/volume/cache"
)

// An Image is a memory file as it was when a volume was opened. It never changes,
// and keeps its own chain and hold whatever its volumes checkpoint and merge,
// because a VM that maps it may read any page again at any time. All volumes that
// were opened from one head share it, and so do the forks of one capture.
type Image struct {
	m     *Manager
	id    uint64
	file  string
	size  int64
	chain *chain
	// capture has the pages that lie on the chain, or is nil; see image_capture.go.
	capture *overlay.Overlay

	users int // guarded by the Manager's mu

	endCaptures func() // frees the room that is kept for captures of its VMs
}

// ID identifies the Image across restarts. No other Image or Volume ever has it.
func (i *Image) ID() uint64 { return i.id }

// Name returns the name of the file.
func (i *Image) Name() string { return i.file }

// Size returns the size of the file.
func (i *Image) Size() int64 { return i.size }

// Head identifies the Image's bytes. It is the ID of the last layer of its chain, unless the Image is of a capture.
// It is empty if the volume was made by Create, and then the Image is all zeros.
func (i *Image) Head() string {
	if i.capture != nil {
		return "capture-" + nameOf(i.id)
	}
	return i.chain.head()
}

// Chain returns the Image's chain, or nil if it has none or that cannot be opened.
// After a restart it may have to wait for the store. What is read from it must go through Correct.
func (i *Image) Chain() *cache.Chain {
	opened, _ := i.chain.open(i.m.tasks.ctx) // ReadAt will report the error
	return opened
}

// ReadAt is as in io.ReaderAt. It waits through faults of the store until ctx ends.
func (i *Image) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("%w: a negative offset", syscall.EINVAL)
	}
	n := int(max(0, min(int64(len(p)), i.size-offset)))
	if err := i.fill(ctx, p[:n], offset); err != nil {
		return 0, err
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (i *Image) fill(ctx context.Context, p []byte, offset int64) error {
	if i.capture != nil {
		return i.fillFromCapture(ctx, p, offset)
	}
	return i.fillFromChain(ctx, p, offset)
}

func (i *Image) fillFromChain(ctx context.Context, p []byte, offset int64) error {
	opened, err := i.chain.open(ctx)
	if err != nil {
		return err
	}
	if opened == nil || len(p) == 0 {
		clear(p)
		return nil
	}
	return opened.ReadAt(ctx, i.file, p, offset)
}

// Retain keeps the Image and its hold until Release, even if its volumes are closed. It returns
// false if the Image is already gone, and then Release must not be called.
func (i *Image) Retain() bool {
	i.m.mu.Lock()
	defer i.m.mu.Unlock()
	if i.users == 0 {
		return false
	}
	i.users++
	return true
}

// Release undoes one Retain.
func (i *Image) Release() {
	m := i.m
	m.mu.Lock()
	i.users--
	last := i.users == 0
	if last {
		delete(m.images, i.id)
		i.endCaptures()
	}
	sharesChain := last && slices.ContainsFunc(slices.Collect(maps.Values(m.images)), func(other *Image) bool { return other.chain == i.chain })
	m.mu.Unlock()
	if !last {
		return
	}
	i.closeCapture()
	if err := m.tasks.begin(); err != nil {
		return
	}
	defer m.tasks.end()
	if err := m.disk.remove(imagesDir, i.id); err != nil {
		// The next Manager finds that nobody uses it.
		m.log.Warn("the record of a memory image was not removed", "image", i.id, "error", err)
	}
	if !sharesChain {
		i.chain.setStandIn(nil)
	}
	i.chain.Release()
}

// save writes the Image's record, with the chain that holds its layers.
func (i *Image) save(c *chain) error {
	record := imageRecord{Boot: i.m.options.BootID, File: i.file, Size: i.size, Chain: c.record, IsCapture: i.capture != nil}
	if c.pinned != nil {
		record.Opened = c.pinned.Writer()
	}
	if err := i.m.disk.writeSpare(i.id, record); err != nil {
		return err
	}
	return i.m.disk.write(imagesDir, i.id, record)
}

// writeSpare keeps a second copy of an image's record. Only the record says what a running VM's memory
// is, and the witness's copy goes with its tmpfs.
func (d *disk) writeSpare(id uint64, record imageRecord) error {
	text, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(d.path(imagesDir, id), spareFile), text)
}

// readCopy reads a copy of an image's record, given why the record itself was not read. It reports whether there is one.
func (d *disk) readCopy(id uint64, why error, record *imageRecord) bool {
	if json.Unmarshal(d.witnessOf(imagesDir, id).Copy(recordFile), record) == nil {
		return true
	}
	if why == errUnused {
		return false
	}
	spare, _ := os.ReadFile(filepath.Join(d.path(imagesDir, id), spareFile)) // what cannot be read does not parse
	return json.Unmarshal(spare, record) == nil
}

// Image returns the Image with this ID, or nil.
func (m *Manager) Image(id uint64) *Image {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.images[id]
}

// Images returns all Images, sorted by ID.
func (m *Manager) Images() []*Image {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.SortedFunc(maps.Values(m.images), func(a, b *Image) int { return cmp.Compare(a.id, b.id) })
}

// retainImage returns the Image of a file of a chain, and makes it if no other volume has.
func (m *Manager) retainImage(c *chain, file string, size int64) (*Image, error) {
	m.makingImage.Lock()
	defer m.makingImage.Unlock()
	if shared := m.retainSharedImage(c.head(), file); shared != nil {
		return shared, nil
	}
	return m.newImage(c, file, size, nil)
}

// newImage makes an Image of a chain, and of the generations on it if there are any.
func (m *Manager) newImage(c *chain, file string, size int64, capture *overlay.Shared) (*Image, error) {
	id, err := m.disk.create(imagesDir)
	if err != nil {
		return nil, err
	}
	image := &Image{m: m, id: id, file: file, size: size, chain: c, users: 1}
	if capture != nil {
		err = image.linkCapture(capture)
	}
	if err == nil {
		err = image.save(c)
	}
	if err != nil {
		image.closeCapture()
		_ = m.disk.remove(imagesDir, id) // if this fails, the next Manager removes it, since it has no record
		return nil, err
	}
	c.Retain()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.addImage(image)
	return image, nil
}

// addImage needs the Manager's lock, once that is in use.
func (m *Manager) addImage(i *Image) {
	m.images[i.id] = i
	i.endCaptures = m.Room().ExpectCaptures(i.size)
}

func (m *Manager) retainSharedImage(head, file string) *Image {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, image := range m.images {
		if head != "" && image.Head() == head && image.file == file {
			image.users++
			return image
		}
	}
	return nil
}
