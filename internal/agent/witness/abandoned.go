package witness

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// ownerLink leads to the link that names the notes.
	ownerLink = "owner"
	// abandonedMark is made when notes are first found with no process and no link.
	abandonedMark = "abandoned"
	// abandonedFor is how long such notes are kept. Their disk may only be unmounted for a repair,
	// after which they are needed most.
	abandonedFor = 24 * time.Hour
)

// claim keeps the notes from counting as abandoned. If it fails they may be deleted, or be kept until
// the next boot, and neither of these looks like damage.
func (d *Dir) claim(link string) {
	d.hold()
	_ = os.Remove(filepath.Join(d.path, abandonedMark))
	link, _ = filepath.Abs(link)
	_ = os.Symlink(link, filepath.Join(d.path, ownerLink))
}

// hold locks the notes until Close, if it can. Only removeIfAbandoned can make it wait.
func (d *Dir) hold() {
	lock, err := os.Open(d.path)
	if err == nil {
		d.lock = lock
		_ = unix.Flock(int(lock.Fd()), unix.LOCK_SH)
	}
}

// Close leaves the notes to the next process.
func (d Dir) Close() {
	if d.lock != nil {
		d.lock.Close()
	}
}

// removeAbandoned frees the memory of this user's notes whose directory is gone, or has other notes now.
func removeAbandoned(base, boot string) {
	paths, _ := filepath.Glob(filepath.Join(base, dirPrefix+"*")) // the pattern is well formed
	for _, path := range paths {
		d := Dir{path: path}
		if d.isPrivate() {
			d.removeIfAbandoned(boot)
		}
	}
}

func (d Dir) isNamed(boot string) bool {
	link, err := os.Readlink(filepath.Join(d.path, ownerLink))
	if err != nil {
		return false
	}
	named, err := find(filepath.Dir(d.path), link, boot)
	return err == nil && named.path == d.path
}

// removeIfAbandoned spares notes that are locked, since their process may see other mounts than this one.
func (d Dir) removeIfAbandoned(boot string) {
	lock, err := os.Open(d.path)
	if err != nil {
		return
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return
	}
	if d.isNamed(boot) {
		return
	}
	mark := filepath.Join(d.path, abandonedMark)
	info, err := os.Stat(mark)
	if err != nil {
		_ = os.WriteFile(mark, nil, 0o600) // the next start tries again
	} else if time.Since(info.ModTime()) > abandonedFor {
		d.Remove()
	}
}
