package volumefs

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// Some writers take a write for durable once it returns, and no FSYNC follows. The volume must sync those writes itself.
//
// One is the guest of a Firecracker drive with the default cache_type. That drive offers no flush, which a guest takes
// to mean that it has no cache. Only Firecracker's API tells the types apart, so every drive counts as such until
// the API has said otherwise. See journal/bugs/synced-writes-got-no-fsync.md.

const (
	// askingPause is the least time between two questions to one Firecracker.
	askingPause   = time.Second
	askingTimeout = time.Minute
)

// driveKinds is what this server knows about the drives of a volume's Firecracker.
type driveKinds struct {
	mu sync.Mutex
	// opens counts the files that Firecrackers have opened as they do a drive. An answer is only about those before it.
	opens             int
	isKnown, allFlush bool
	isAsking          bool
	asked             time.Time
}

// mustSync reports whether a write must be synced before it is answered.
func (fs *FS) mustSync(f *file, in *fuse.WriteIn) bool {
	if in.Flags&unix.O_DSYNC != 0 {
		// The kernel sends an FSYNC only for a file that it caches, and even then none after an asynchronous direct write.
		return !fs.isCached(f) || in.Flags&unix.O_DIRECT != 0
	}
	d := f.directory
	if in.WriteFlags&fuse.WRITE_CACHE != 0 || !fs.mayBeDrive(f, in.Flags) || !fs.HasHadFirecracker(d.volume) {
		return false
	}
	return fs.mayLackFlushes(d)
}

// mayBeDrive reports whether a Firecracker would open a writable drive with some flags. Its logs have O_NONBLOCK.
func (fs *FS) mayBeDrive(f *file, flags uint32) bool {
	return fs.isCached(f) && flags&(unix.O_ACCMODE|unix.O_NONBLOCK) == unix.O_RDWR
}

// mayLackFlushes reports whether a running Firecracker may have a drive that offers no flush. It asks in the
// background, because the thread that would answer may be waiting for this write.
func (fs *FS) mayLackFlushes(d *directory) bool {
	k := &d.drives
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.allFlush {
		return false
	}
	writers := slices.DeleteFunc(fs.openersOf(d.volume), func(o opener) bool { return o.onlyReads })
	if len(writers) != 1 {
		return len(writers) > 0 // the answer of one would say nothing of the others
	}
	if !k.isKnown && !k.isAsking && time.Since(k.asked) >= askingPause {
		k.isAsking, k.asked = true, time.Now()
		go fs.askAboutDrives(d, writers[0].pid, k.opens)
	}
	return true
}

func (fs *FS) askAboutDrives(d *directory, pid, opens int) {
	ctx, cancel := context.WithTimeout(context.Background(), askingTimeout)
	defer cancel()
	allFlush, err := fs.o.PassesFlushes(ctx, d.volume, pid)
	k := &d.drives
	k.mu.Lock()
	defer k.mu.Unlock()
	k.isAsking = false
	if err == nil && k.opens == opens {
		k.isKnown, k.allFlush = true, allFlush
	}
}

// forget is called when a Firecracker opens what may be a drive.
func (k *driveKinds) forget() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.opens++
	k.isKnown, k.allFlush = false, false
}

func socketKey(v *volume.Volume) string { return fmt.Sprint(v.ID(), ".socket") }

// NoteSocket records where a volume's Firecracker listens.
func (fs *FS) NoteSocket(v *volume.Volume, pid int, socket string) {
	_ = fs.o.Notes.replace(socketKey(v), fmt.Sprintf("%d %s", pid, socket)) // without the note, its writes are synced
}

// LastSocket returns what NoteSocket was last given, or zeros.
func (fs *FS) LastSocket(v *volume.Volume) (pid int, socket string) {
	number, socket, _ := strings.Cut(fs.o.Notes.get(socketKey(v)), " ")
	pid, _ = strconv.Atoi(number)
	return pid, socket
}
