package volumefs

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
)

// When a mount ends, the kernel drops what was stored through shared mappings and not yet written
// back. FUSE tells us of no mapping, but each needs a descriptor that was opened with O_RDWR, and the
// kernel releases that only after the mapping's pages have arrived. So each such descriptor has a
// note for as long as it is open, and a note of an earlier mount means that stores may be missing.
// So does a note that was there when requests failed with their server; see serving.go.

const (
	// untrackedHandle stands for any number of descriptors whose release we would not recognise, so
	// its note stays.
	untrackedHandle = 0
	// maxTrackedHandles bounds the notes of one file.
	maxTrackedHandles = 64
)

// writerNotes has the keys of the notes about one file's descriptors.
type writerNotes struct {
	mu        sync.Mutex
	open      map[string]bool // those of this mount
	abandoned []string        // those of earlier mounts, and the one of abandonOpenWriters

	untracked atomic.Int64 // how many descriptors with untrackedHandle are open, unless the file isAdopted
	isAdopted atomic.Bool  // an earlier server may have given out more
}

// writerPrefix begins the key of each of a file's writerNotes.
func writerPrefix(f *file) string {
	return fmt.Sprintf("%d.writer.%x.", f.directory.volume.ID(), f.id)
}

func (fs *FS) writerKey(f *file, handle uint64) string {
	return fmt.Sprintf("%s%s.%d", writerPrefix(f), fs.o.Handles.mountID, handle)
}

// adoptWriters finds out which files of a volume processes have opened through earlier servers.
func (fs *FS) adoptWriters(d *directory) error {
	keys := fs.o.Notes.keysAbout(d.volume)
	if d.volume.Broken() != nil {
		return fs.abandonUnservedWriters(keys)
	}
	files := slices.DeleteFunc(d.allFiles(), func(f *file) bool { return IsHidden(f.name) })
	for _, f := range files {
		f.mappable.Store(true)
		f.writers.isAdopted.Store(true)
		prefix := writerPrefix(f)
		for _, key := range keys {
			rest, isOfFile := strings.CutPrefix(key, prefix)
			mountID, _, _ := strings.Cut(rest, ".")
			switch {
			case !isOfFile:
			case mountID == fs.o.Handles.mountID:
				f.writers.open[key] = true
			case mountID == fs.o.UnusedMount:
				fs.o.Notes.remove(key)
			default:
				f.writers.abandoned = append(f.writers.abandoned, key)
			}
		}
	}
	return nil
}

// abandonUnservedWriters is abandonOpenWriters for the notes of a broken volume. It has no files, so
// their writebacks will fail without a trace, and a later server may find the volume whole again.
func (fs *FS) abandonUnservedWriters(keys []string) error {
	for _, key := range keys {
		prefix, _, isOpen := strings.Cut(key, "."+fs.o.Handles.mountID+".")
		if !isOpen {
			continue
		}
		err := fs.o.Notes.addDurably(prefix+"."+killedSuffix, "open")
		if err != nil {
			return err
		}
	}
	return nil
}

// opened records that a process has opened a file, and gives the descriptor its handle.
func (fs *FS) opened(f *file, header *fuse.InHeader, flags uint32, out *fuse.OpenOut) fuse.Status {
	if flags&unix.O_ACCMODE != unix.O_RDWR {
		f.writers.untracked.Add(1)
		return fuse.OK
	}
	f.mappable.Store(true)
	handle, err := fs.addWriter(f, fusedev.RequestID(header))
	out.Fh = handle
	return fs.fileStatus(f, err)
}

// addWriter makes the note of a descriptor, and returns the handle under which it has done so.
func (fs *FS) addWriter(f *file, handle uint64) (uint64, error) {
	f.writers.mu.Lock()
	defer f.writers.mu.Unlock()
	if len(f.writers.open) >= maxTrackedHandles {
		handle = untrackedHandle
		f.writers.untracked.Add(1)
	}
	key := fs.writerKey(f, handle)
	if f.writers.open[key] || fs.node(f.id) != f {
		return handle, nil
	}
	err := fs.o.Notes.addDurably(key, "open")
	if err != nil {
		fs.o.Notes.remove(key)
		return 0, err
	}
	f.writers.open[key] = true
	return handle, nil
}

// removeWriter is called once a descriptor has been closed, and its mappings are gone.
func (fs *FS) removeWriter(f *file, handle uint64) {
	if handle == untrackedHandle {
		f.writers.untracked.Add(-1)
	}
	if handle == untrackedHandle || handle == ownHandle || fs.hasUnrecordedLoss {
		return
	}
	f.writers.mu.Lock()
	defer f.writers.mu.Unlock()
	key := fs.writerKey(f, handle)
	delete(f.writers.open, key)
	fs.o.Notes.remove(key)
}

// forgetWriters removes the notes of a file that has been removed.
func (fs *FS) forgetWriters(f *file) {
	fs.acceptAbandoned(f)
	f.writers.mu.Lock()
	defer f.writers.mu.Unlock()
	for key := range f.writers.open {
		fs.o.Notes.remove(key)
	}
	clear(f.writers.open)
}

// killedKey is the key of the note of abandonOpenWriters. No mount has the ID in it, so every server
// takes the note as abandoned.
func killedKey(f *file) string { return writerPrefix(f) + killedSuffix }

const killedSuffix = "killed"

// abandonOpenWriters records that a file may lack stores, if a process could have it mapped now.
func (fs *FS) abandonOpenWriters(f *file) error {
	f.writers.mu.Lock()
	defer f.writers.mu.Unlock()
	key := killedKey(f)
	if len(f.writers.open) == 0 || slices.Contains(f.writers.abandoned, key) {
		return nil
	}
	f.writers.abandoned = append(f.writers.abandoned, key)
	return fs.o.Notes.addDurably(key, "open")
}

// wasAbandoned reports whether writebacks may have been lost while a process could have had the file mapped.
func (f *file) wasAbandoned() bool {
	f.writers.mu.Lock()
	defer f.writers.mu.Unlock()
	return len(f.writers.abandoned) > 0
}

// outlivedServer reports whether such writebacks may have failed with a server, which leaves their pages cached.
func (f *file) outlivedServer() bool {
	f.writers.mu.Lock()
	defer f.writers.mu.Unlock()
	return slices.Contains(f.writers.abandoned, killedKey(f))
}

func (fs *FS) acceptAbandoned(f *file) {
	f.writers.mu.Lock()
	defer f.writers.mu.Unlock()
	for _, key := range f.writers.abandoned {
		fs.o.Notes.remove(key)
	}
	f.writers.abandoned = nil
}

// mayBeMapped reports whether a process may have a writable, shared mapping of the file now.
func (f *file) mayBeMapped() bool {
	f.writers.mu.Lock()
	defer f.writers.mu.Unlock()
	return len(f.writers.open) > 0
}

// isKnownToBeOpen is mayBeMapped without the note of untrackedHandle, which stays after its descriptors have gone.
func (fs *FS) isKnownToBeOpen(f *file) bool {
	f.writers.mu.Lock()
	defer f.writers.mu.Unlock()
	if f.writers.open[fs.writerKey(f, untrackedHandle)] {
		return len(f.writers.open) > 1
	}
	return len(f.writers.open) > 0
}

// mayHaveReaders reports whether a process may have the file open, or mapped, through a descriptor that has no note.
func (f *file) mayHaveReaders() bool {
	return f.writers.isAdopted.Load() || f.writers.untracked.Load() != 0
}
