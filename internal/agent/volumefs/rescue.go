package volumefs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/overlay"
)

// The pages of a writeback that has failed with its server stay in the kernel's cache, and count as
// clean. A rescue compares the cached pages with the volume, and writes what differs to the volume.
// It never changes the cache, so one that fails can be repeated.
//
// Processes go on using the file meanwhile. Each of their changes reaches both the cache and the
// volume, but one before the other. So a comparison leaves out every byte that a request has changed
// since it began. It syncs the file first, which completes the changes from before. It does so again
// at the end, which brings in the requests for those that it has seen only in the cache.

// maxComparisons bounds the comparisons of one rescue. The second should find no difference, unless
// the kernel has dropped a page and read it again just before the first one saved it.
const maxComparisons = 4

// A comparison is one pass over a file's cached pages.
type comparison struct {
	reader    atomic.Int64 // the ID of the process that reads them
	changed   spanSet      // by requests, since the pass began
	differing []span
}

// rescue returns nil once a file's cached pages are the same as its volume's.
func (fs *FS) rescue(ctx context.Context, f *file) error {
	if !f.outlivedServer() || fs.o.Notes.get(lossKey(f)) != "" {
		return nil
	}
	for range maxComparisons {
		isSame, err := fs.compare(ctx, f)
		if isSame || fs.node(f.id) != f {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%w; try again, or %s", err, fs.howToKeepPages(f))
		}
	}
	if fs.mayBeStale(f) {
		return fmt.Errorf("some differ from the volume's, and may be either newer or older, because the file is also written past the cache, as with O_DIRECT; "+
			"%s; to keep only what the volume has, stop the processes that map it, "+
			"run `dd if=%s iflag=nocache count=0`, and try again", fs.howToKeepPages(f), fs.pathOf(f))
	}
	return errors.New("they keep differing from the volume's; pause the processes that use that file, and try again")
}

// howToKeepPages tells an operator how to save cached pages that a rescue cannot.
func (fs *FS) howToKeepPages(f *file) string {
	if fs.isCached(f) {
		return "to keep what it reads now, copy that file and remove it"
	}
	return "to keep what its mappings show, do not open or copy it, which drops those pages, but have its process store them again"
}

// compare makes one comparison, and reports whether it has found no difference.
func (fs *FS) compare(ctx context.Context, f *file) (isSame bool, err error) {
	c := &comparison{}
	f.comparison.Store(c)
	defer f.comparison.Store(nil)
	started := func(pid int) { c.reader.Store(int64(pid)) }
	var served []byte
	err = fusedev.ReadCached(ctx, fs.pathOf(f), fs.o.Device, f.id, started, func(cached fusedev.Pages) error {
		served = slices.Grow(served[:0], len(cached.Data))[:len(cached.Data)]
		n, err := f.content.ReadAt(ctx, served, cached.Offset)
		if err != nil && err != io.EOF {
			return err
		}
		for start, page := 0, os.Getpagesize(); start < n; start += page {
			end := min(start+page, n)
			if bytes.Equal(cached.Data[start:end], served[start:end]) {
				continue
			}
			err := fs.savePage(ctx, f, c, cached.Offset+int64(start), cached.Data[start:end], served[start:end])
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	return !slices.ContainsFunc(c.differing, func(s span) bool { return len(c.changed.missing(s)) > 0 }), nil
}

// savePage records where a cached page differs from what the volume has served, apart from the bytes
// that requests have changed. Unless the page may be stale, it gives the volume those parts.
func (fs *FS) savePage(ctx context.Context, f *file, c *comparison, offset int64, cached, served []byte) error {
	f.access.Lock()
	defer f.access.Unlock()
	if fs.node(f.id) != f {
		return os.ErrNotExist
	}
	for _, part := range c.changed.missing(span{offset, offset + int64(len(cached))}) {
		start, end := part.start-offset, part.end-offset
		for start < end && cached[start] == served[start] {
			start++
		}
		for start < end && cached[end-1] == served[end-1] {
			end--
		}
		if start == end {
			continue
		}
		c.differing = append(c.differing, span{offset + start, offset + end})
		if fs.mayBeStale(f) {
			continue
		}
		// Like the writeback that it replaces, this may use the reserve.
		_, err := f.content.WriteAt(overlay.WithReserve(ctx), cached[part.start-offset:part.end-offset], part.start)
		if err != nil {
			return err
		}
	}
	return nil
}

// noteChange tells a comparison of a request's change. The caller must hold f.access over both the
// change and this call.
func (f *file) noteChange(start, end int64) {
	if c := f.comparison.Load(); c != nil {
		c.changed.add(span{start, end})
	}
}

// isComparedBy reports whether a process is reading the file's cached pages for a rescue.
func (f *file) isComparedBy(pid int) bool {
	c := f.comparison.Load()
	return c != nil && pid != 0 && c.reader.Load() == int64(pid)
}

// mayBeStale reports whether a file is also changed past the cache, so that a cached page may be
// older than the volume's.
func (fs *FS) mayBeStale(f *file) bool {
	return !fs.isCached(f) || f.isWrittenDirectly.Load() || fs.o.Notes.get(directKey(f)) != ""
}

// directKey is the key of a note that says that a file has been written with O_DIRECT.
func directKey(f *file) string { return fmt.Sprintf("%d.direct.%x", f.directory.volume.ID(), f.id) }

// noteDirectWrite must be called before such a write is made.
func (fs *FS) noteDirectWrite(f *file) {
	if !f.isWrittenDirectly.Load() {
		_ = fs.o.Notes.replace(directKey(f), "yes") // if it fails, the next server learns it from the next write
		f.isWrittenDirectly.Store(true)
	}
}
