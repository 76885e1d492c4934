package cache

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
)

// The directory has one sparse file for each segment of a layer's object. The
// file begins with a byte for each page of the segment, which is set once the
// page has been written. The segment's bytes follow. Nothing else is recorded, so
// there is nothing to repair after a crash, and a file may be deleted at any time.
const (
	pageSize    = 4 << 10
	headerSize  = pageSize
	segmentSize = headerSize * pageSize
	pageWritten = 1

	// touchEvery is how often a file that is being read has its modification time updated. The
	// oldest files are evicted first.
	touchEvery = time.Minute
	// limitFile remembers the directory's bound, for the other processes that use it.
	limitFile = "limit"
)

// An objectID names a layer in the cache.
type objectID layer.Sum

func objectIDOf(l *api.Layer) objectID { return objectID(layer.SumOf([]byte(layer.Identity(l)))) }

// A disk is the cache's directory. A nil disk has nothing, and keeps nothing.
type disk struct {
	dir    string
	device uint64 // of its file system
	limit  int64
	log    *slog.Logger
	open   openFiles

	// space is held while room is made, which can take a while.
	space     sync.Mutex
	scannedAt time.Time
	used      int64 // the size at the last scan, plus what this process has added since
	sinceScan int64 // what this process has added since the last scan
	writing   int64 // what has been given room, and may not be in the files yet
	unlisted  int64 // the size of the ring, which a scan does not see

	mu       sync.Mutex
	lastUsed int64
	lastErr  error
	failedAt time.Time
	// crowdedAt is when a file that was in use last had to go.
	crowdedAt time.Time
}

// openDisk succeeds even if the directory cannot be made. Reads then go to the store, and each
// write to the cache reports the failure and tries to make the directory again.
func openDisk(dir string, limit int64, log *slog.Logger) *disk {
	err := os.MkdirAll(dir, 0o700)
	if err != nil {
		log.Warn("cannot create the cache, so reads go to the store", "error", err)
	}
	// Without this file the default applies, so errors here are no reason to stop.
	path := filepath.Join(dir, limitFile)
	text, _ := os.ReadFile(path)
	remembered, _ := strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64)
	switch {
	case limit > 0 && limit != remembered:
		_ = os.WriteFile(path, fmt.Appendln(nil, limit), 0o600)
	case limit <= 0 && remembered > 0:
		limit = remembered
	case limit <= 0:
		limit = DefaultDiskBytes
	}
	return &disk{dir: dir, device: deviceOf(dir), limit: limit, log: log}
}

func (d *disk) path(id objectID, offset int64) string {
	return d.dir + "/" + hex.EncodeToString(id[:]) + "-" + strconv.FormatInt(offset/segmentSize, 10)
}

// A span is a range of bytes of an object.
type span struct{ start, end int64 }

func (s span) size() int64 { return s.end - s.start }

func (s span) overlap(other span) span { return span{max(s.start, other.start), min(s.end, other.end)} }

func (s span) firstPage() int64 { return s.start / pageSize }

// pages counts those that the span touches.
func (s span) pages() int64 { return (s.end+pageSize-1)/pageSize - s.firstPage() }

// segments splits a span where it goes from one file to the next.
func (s span) segments() iter.Seq[span] {
	return func(yield func(span) bool) {
		for at := s.start; at < s.end; {
			end := min(s.end, (at/segmentSize+1)*segmentSize)
			if !yield(span{at, end}) {
				return
			}
			at = end
		}
	}
}

// read returns a byte for each page that a span touches, which is pageWritten if
// the disk has the page. Unless p is nil, it copies those pages' bytes there.
func (d *disk) read(id objectID, s span, p []byte) []byte {
	marks := make([]byte, s.pages())
	if d == nil {
		return marks
	}
	for part := range s.segments() {
		var into []byte
		if p != nil {
			into = p[part.start-s.start : part.end-s.start]
		}
		own := marks[part.firstPage()-s.firstPage():][:part.pages()]
		err := d.useSegment(id, part.start, false, func(fd int, stat *unix.Stat_t) error {
			err := readSegment(fd, part.start%segmentSize, own, into)
			if time.Since(time.Unix(stat.Mtim.Unix())) > touchEvery && slices.Contains(own, pageWritten) {
				_ = unix.Utimes(d.path(id, part.start), nil) // at worst, the file is evicted too soon
			}
			return err
		})
		if err != nil {
			clear(own)
		}
	}
	return marks
}

// useSegment calls do with the file that has an offset of an object.
func (d *disk) useSegment(id objectID, offset int64, create bool, do func(fd int, stat *unix.Stat_t) error) error {
	return d.open.use(segmentID{id, offset / segmentSize}, func() string { return d.path(id, offset) }, create, do)
}

// readSegment reads the page marks before the bytes. They were written in the opposite order, so a marked page is always complete.
func readSegment(fd int, offset int64, marks, p []byte) error {
	_, err := unix.Pread(fd, marks, offset/pageSize)
	last := int64(bytes.LastIndexByte(marks, pageWritten))
	if err != nil || last < 0 || p == nil {
		return err
	}
	p = p[:min(int64(len(p)), (last+1)*pageSize-offset%pageSize)]
	n, err := unix.Pread(fd, p, headerSize+offset)
	if err == nil && n < len(p) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// write keeps whole pages, of which the last may be the short one at the object's
// end. It does nothing if the disk has no room, or has just failed.
func (d *disk) write(id objectID, p []byte, offset int64) (isKept bool) {
	if !d.usable() {
		return false
	}
	isKept = true
	for part := range (span{offset, offset + int64(len(p))}).segments() {
		cost := part.pages()*pageSize + headerSize
		err := d.reserve(cost)
		if err == nil {
			err = d.writeSegment(id, part, p[part.start-offset:part.end-offset])
		}
		d.record(d.finishWrite(cost), err)
		isKept = isKept && err == nil
	}
	return isKept
}

func (d *disk) writeSegment(id objectID, part span, p []byte) error {
	offset := part.start % segmentSize
	err := d.useSegment(id, part.start, true, func(fd int, _ *unix.Stat_t) error {
		if err := writeAll(fd, p, headerSize+offset); err != nil {
			return err
		}
		return writeAll(fd, bytes.Repeat([]byte{pageWritten}, int(part.pages())), offset/pageSize)
	})
	if err != nil {
		return &fs.PathError{Op: "write", Path: d.path(id, part.start), Err: err}
	}
	return nil
}

func writeAll(fd int, p []byte, offset int64) error {
	for len(p) > 0 {
		n, err := unix.Pwrite(fd, p, offset)
		if err == unix.EINTR {
			continue
		}
		if err != nil {
			return err
		}
		p, offset = p[n:], offset+int64(n)
	}
	return nil
}

// pauseAfterFailure is how long a disk that has refused a write is left alone.
const pauseAfterFailure = time.Second

// usable reports whether a write is worth trying.
func (d *disk) usable() bool {
	if d == nil {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.lastErr == nil || time.Since(d.failedAt) >= pauseAfterFailure
}

func (d *disk) record(used int64, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil && d.lastErr == nil {
		d.log.Warn("the cache cannot keep what is fetched, so reads will go to the store", "dir", d.dir, "error", err)
	}
	d.lastUsed = used
	d.lastErr = err
	if err != nil {
		d.failedAt = time.Now()
	}
}

func (d *disk) state() (used int64, err error) {
	if d == nil {
		return 0, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.lastUsed, d.lastErr
}
