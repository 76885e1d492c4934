package localstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A segment ends when it reaches any of these limits. They bound, in order, its space on disk,
	// the memory for its keys, and the time for which a removed object's bytes stay in the log.
	segmentSize, segmentKeys, segmentAge = 1 << 30, 1 << 18, 30 * time.Second
	// maxSegments is how many there may be before the log takes no more objects.
	maxSegments = 8
	// maxFrame bounds the records that wait for one commit.
	maxFrame = 64 << 20
	// commitGap is the least time between the starts of two commits under
	// load. Each flushes the disk, which the catalog may be waiting for too.
	commitGap = 2 * time.Millisecond
)

// A log makes records durable, many with the same two flushes of the disk.
type log struct {
	dir  string
	disk *guardedDisk

	mu            sync.Mutex
	next, writing *commit    // either may be nil
	segments      []*segment // oldest first
	idle          []byte     // the last commit's buffer

	// Whoever holds fileMu may write to the last segment, or end it.
	fileMu sync.Mutex
	file   *os.File // the last segment's, unless that has ended
	keys   int      // how many records it has
	serial uint64
}

type commit struct {
	frame []byte
	keys  []string
	done  chan struct{}
	err   error
}

func (c *commit) wait() error {
	<-c.done
	return c.err
}

// openLog finds the segments of earlier runs, and makes them durable.
func openLog(dir string, disk *guardedDisk) (*log, error) {
	l := &log{dir: dir, disk: disk}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	l.shred(l.spare(), noPause)
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if !strings.HasSuffix(e.Name(), ".log") {
			continue
		}
		s := &segment{path: filepath.Join(dir, e.Name()), begun: time.Now().Add(-segmentAge), ended: time.Now(), names: map[string][]string{}}
		if _, err := fmt.Sscanf(e.Name(), "%d-", &l.serial); err != nil {
			return nil, fmt.Errorf("%s is not a segment of the log; move it away", s.path)
		}
		file, err := openFile(s.path, unix.O_RDONLY)
		if err != nil {
			return nil, err
		}
		err = errors.Join(disk.syncData(file), file.Close(), s.findFrames(), s.scan(func(_ kind, key string, _ []byte) error {
			s.add(key)
			return nil
		}))
		if err != nil {
			return nil, err
		}
		l.segments = append(l.segments, s)
	}
	return l, disk.syncDir(dir)
}

// spare returns the path at which a retired segment's file is kept for reuse. Writing over it needs
// no new blocks.
func (l *log) spare() string { return l.dir + "/spare" }

// shred removes a large file, if it is there, and frees it a little at a time. If the file system
// sends discards for freed blocks, freeing it all at once would stall the disk.
func (l *log) shred(path string, rest func(time.Duration)) {
	const step = 4 << 20
	l.fileMu.Lock() // so that it does not become a segment meanwhile
	file, err := openFile(path, unix.O_WRONLY)
	if err == nil {
		defer file.Close()
		err = os.Remove(path)
	}
	l.fileMu.Unlock()
	if err != nil {
		return
	}
	l.disk.disown(file)
	size, _ := file.Seek(0, io.SeekEnd)
	for size -= step; size > 0; size -= step {
		err = file.Truncate(size)
		if err != nil {
			return
		}
		rest(10 * time.Millisecond)
	}
}

// append adds a record to the next commit. The caller has the key locked.
func (l *log) append(k kind, key string, data []byte) *commit {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.next != nil && len(l.next.frame)+recordHeader+len(key)+len(data) > maxFrame {
		full := l.next
		l.mu.Unlock()
		<-full.done
		l.mu.Lock()
	}
	if l.next == nil {
		l.next = &commit{frame: append(l.idle[:0], make([]byte, frameHeader)...), done: make(chan struct{})}
		l.idle = nil
		if l.writing == nil { // and so runCommits has returned, or is about to
			go l.runCommits()
		}
	}
	l.next.frame = appendRecord(l.next.frame, k, key, data)
	l.next.keys = append(l.next.keys, strings.Clone(key)) // the HTTP server reuses a request's strings
	return l.next
}

func (l *log) runCommits() {
	for c := l.advance(); c != nil; c = l.advance() {
		began := time.Now()
		shared := len(c.keys) > 1
		c.err = l.write(c)
		close(c.done)
		if shared {
			time.Sleep(commitGap - time.Since(began))
		}
	}
}

// advance returns the commit to write now, if there is one.
func (l *log) advance() *commit {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writing != nil {
		l.idle = l.writing.frame
	}
	l.writing = l.next
	l.next = nil
	return l.writing
}

func (l *log) write(c *commit) error {
	l.fileMu.Lock()
	defer l.fileMu.Unlock()
	s, err := l.current()
	if err != nil {
		return err
	}
	c.frame = s.finish(c.frame)
	if err := l.writeFrame(s, c); err != nil {
		return err
	}
	// Only a later frame shows that this one was durable, so that damage to it cannot pass for a tear.
	if err := l.writeFrame(s, &commit{frame: s.finish(make([]byte, frameHeader, blockSize))}); err != nil {
		return err
	}
	if s.size >= segmentSize || l.keys >= segmentKeys {
		l.end()
	}
	return nil
}

// writeFrame appends a commit's finished frame to the last segment, and makes it durable.
func (l *log) writeFrame(s *segment, c *commit) error {
	if _, err := l.file.WriteAt(c.frame, s.size); err != nil {
		return err // the next frame will overwrite this one
	}
	l.mu.Lock()
	for _, key := range c.keys {
		s.add(key)
	}
	l.keys += len(c.keys)
	c.keys = nil
	s.size += int64(len(c.frame))
	l.mu.Unlock()
	return l.disk.syncData(l.file)
}

// current returns the segment to write to, and begins one if need be.
func (l *log) current() (*segment, error) {
	if err := l.disk.err(); err != nil {
		return nil, err
	}
	if l.file != nil {
		all := l.list()
		return all[len(all)-1], nil
	}
	l.serial++
	s := &segment{path: fmt.Sprintf("%s/%016d-%s.log", l.dir, l.serial, rand.Text()), begun: time.Now(), names: map[string][]string{}}
	if err := os.Rename(l.spare(), s.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	file, err := openFile(s.path, unix.O_WRONLY|unix.O_CREAT)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(l.disk.sync(file), l.disk.syncDir(l.dir)); err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(s.path))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.file = file
	l.keys = 0
	l.segments = append(l.segments, s)
	return s, nil
}

func (l *log) end() {
	l.mu.Lock()
	l.segments[len(l.segments)-1].ended = time.Now()
	l.mu.Unlock()
	l.file.Close()
	l.file = nil
}

func (l *log) list() []*segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.segments
}

// ended returns the segments that take no more records, oldest first. It ends
// the last one if that has reached an age.
func (l *log) ended(age time.Duration) []*segment {
	l.fileMu.Lock()
	defer l.fileMu.Unlock()
	all := l.list()
	if l.file == nil {
		return all
	}
	last := len(all) - 1
	if time.Since(all[last].begun) < age {
		return all[:last]
	}
	l.end()
	return all
}

// mentions reports whether a key has a record. The caller has the key locked.
func (l *log) mentions(key string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range []*commit{l.next, l.writing} {
		if c != nil && slices.Contains(c.keys, key) {
			return true
		}
	}
	return slices.ContainsFunc(l.segments, func(s *segment) bool { return s.mentions(key) })
}

// retire makes the oldest segment the spare. Its removal must be durable before the next segment is
// retired, or a replay could undo later records.
func (l *log) retire(rest func(time.Duration)) error {
	l.shred(l.spare(), rest)
	oldest := l.list()[0].path
	err := os.Rename(oldest, l.spare())
	if err != nil { // as on a full disk
		if err := os.RemoveAll(oldest); err != nil {
			return err
		}
	}
	if err := l.disk.syncDir(l.dir); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = slices.Clone(l.segments[1:])
	return nil
}

// scan numbers the records in their order. It is for a log that nobody writes to yet.
func (l *log) scan(visit func(number int, k kind, key string, data []byte) error) error {
	number := 0
	for _, s := range l.segments {
		err := s.scan(func(k kind, key string, data []byte) error {
			number++
			return visit(number, k, key, data)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
