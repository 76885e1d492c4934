package cache

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// segmentName matches the only files that the cache ever counts or deletes.
var segmentName = regexp.MustCompile(`^[0-9a-f]{32}-[0-9]+$`)

// maxKeptFree is the most that the cache leaves free for others, such as the
// writes of guests. On a small file system it leaves a twentieth.
const maxKeptFree = 2 << 30

// reserve makes room for a write. The caller must call finishWrite, even after an error.
//
// Other processes write to the directory too. Each scans it again after adding an eighth of the
// limit, so each can exceed the limit by that much.
func (d *disk) reserve(size int64) error {
	d.space.Lock()
	defer d.space.Unlock()
	d.writing += size
	d.used += size
	d.sinceScan += size
	spare, err := d.spare()
	if err != nil {
		return err
	}
	if !d.scannedAt.IsZero() && d.used <= d.limit && d.writing <= spare && d.sinceScan <= d.limit/8 {
		return nil
	}
	files, err := d.scan()
	if err != nil {
		return err
	}
	allowed := min(d.limit, d.used-d.writing+spare)
	if d.used > allowed {
		d.evict(files, allowed-allowed/8)
	}
	if d.used > allowed {
		return fmt.Errorf("the cache has no room: %w", unix.ENOSPC)
	}
	return nil
}

// reserveUnlisted makes room for a file that has no name.
func (d *disk) reserveUnlisted(size int64) error {
	err := d.reserve(size)
	d.space.Lock()
	defer d.space.Unlock()
	d.writing -= size
	if err == nil {
		d.unlisted += size
	}
	return err
}

// finishWrite ends a reservation, and returns about how many bytes the directory has.
func (d *disk) finishWrite(size int64) int64 {
	d.space.Lock()
	defer d.space.Unlock()
	d.writing -= size
	return d.used
}

// spare returns how much more of the file system the cache may take. That is negative if it must give some back.
func (d *disk) spare() (int64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(d.dir, &stat)
	if errors.Is(err, fs.ErrNotExist) {
		_ = os.MkdirAll(d.dir, 0o700) // somebody has emptied the cache by deleting it
		err = unix.Statfs(d.dir, &stat)
	}
	if err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: d.dir, Err: err}
	}
	unit := int64(stat.Bsize)
	if stat.Blocks == 0 { // the file system has no set size
		return d.limit, nil
	}
	return int64(stat.Bavail)*unit - min(maxKeptFree, int64(stat.Blocks)*unit/20), nil
}

type segmentFile struct {
	name     string
	size     int64
	lastRead time.Time
}

// scan counts the directory again, and returns its files.
func (d *disk) scan() ([]segmentFile, error) {
	entries, err := os.ReadDir(d.dir)
	if err != nil {
		return nil, err
	}
	d.scannedAt = time.Now()
	d.sinceScan = 0
	d.used = d.writing + d.unlisted
	var files []segmentFile
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || !segmentName.MatchString(entry.Name()) {
			continue
		}
		size := info.Sys().(*syscall.Stat_t).Blocks * 512
		files = append(files, segmentFile{entry.Name(), size, info.ModTime()})
		d.used += size
	}
	return files, nil
}

// evict deletes the files that were used longest ago, until no more than target bytes are left.
func (d *disk) evict(files []segmentFile, target int64) {
	defer d.open.dropAll()
	slices.SortFunc(files, func(a, b segmentFile) int { return a.lastRead.Compare(b.lastRead) })
	for _, f := range files {
		if d.used <= target {
			return
		}
		err := os.Remove(filepath.Join(d.dir, f.name))
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			d.used -= f.size
		}
		if time.Since(f.lastRead) < 2*touchEvery {
			d.mu.Lock()
			d.crowdedAt = time.Now()
			d.mu.Unlock()
		}
	}
}

// crowdedFor is how long the disk counts as crowded after a file that was in use has had to go.
const crowdedFor = 30 * time.Second

// isCrowded reports whether what is fetched now would push out bytes that are in use.
func (d *disk) isCrowded() bool {
	if d == nil {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.crowdedAt) < crowdedFor
}
