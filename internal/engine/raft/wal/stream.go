package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

// A stream's directory holds:
//
//	0000000000400a17.log   a segment, named after the position of its first byte in the stream
//	run-5f0c…              an empty file, which exists while the write-ahead log may have bytes that the segments lack
//
// The run's number is random, and every chunk in the write-ahead log carries it. So
// those chunks are never written into a directory that has been emptied, or replaced
// by a copy from another time.
//
// The write-ahead log's own directory has an empty file for each run that it keeps. A
// run without one has been separated from its last writes.
const (
	segmentName = "%016x.log"
	runName     = "run-%016x"
)

var errStopped = errors.New("the stream has been closed")

// Hooks tell a stream's owner how its writes progress. They are called by the node's one writer,
// and so must not wait for a disk. A position is always the end of an Append.
type Hooks struct {
	// Saved is called when the bytes up to a position are durable.
	Saved func(end uint64)
	// Failed is called when the stream can take no more.
	Failed func(error)
}

// A Stream is a sequence of bytes that only grows at its end, kept in segments.
type Stream struct {
	wal   *WAL
	dir   string
	hooks Hooks

	mu       sync.Mutex
	run      uint64 // 0 before Begin
	segment  uint64 // where the last segment begins
	end      uint64
	stopped  bool
	pending  []chunk // not yet in the write-ahead log
	unsynced []chunk // in the write-ahead log, and not yet durable in the segments

	files  sync.Mutex          // held for all work on the directory
	open   map[uint64]*os.File // the segments that have been written since their last sync
	copied int                 // how many of unsynced have been written to those
	damage error               // why unsynced is incomplete

	separated bool // see Separated
}

// A Segment is the part of a stream from one position up to another.
type Segment struct{ Start, End uint64 }

func (w *WAL) newStream(dir string, hooks Hooks) *Stream {
	return &Stream{wal: w, dir: dir, hooks: hooks, open: map[uint64]*os.File{}}
}

// OpenStream opens the stream in a directory, which must be closed or have failed.
// It first completes the segments with what only the write-ahead log has.
func (w *WAL) OpenStream(dir string, hooks Hooks) (*Stream, []Segment, error) {
	if earlier := w.stream(dir); earlier != nil {
		if err := earlier.Close(); err != nil {
			return nil, nil, err
		}
	}
	return w.newStream(dir, hooks).load()
}

func (s *Stream) load() (*Stream, []Segment, error) {
	runs, err := numberedFiles(s.dir, runName)
	if err != nil {
		return nil, nil, err
	}
	s.separated = len(runs) > 0
	segments, err := s.segments()
	if err != nil {
		return nil, nil, err
	}
	if len(segments) > 0 {
		s.segment = segments[len(segments)-1].Start
		s.end = segments[len(segments)-1].End
	}
	return s, segments, nil
}

// Separated reports whether the directory was found with a run that the write-ahead log could not
// complete, because the log had been deleted, or the directory had been moved or copied. The stream
// may then lack its last writes. Begin removes the evidence.
func (s *Stream) Separated() bool { return s.separated }

func (s *Stream) path(format string, number uint64) string {
	return filepath.Join(s.dir, fmt.Sprintf(format, number))
}

func (s *Stream) segments() ([]Segment, error) {
	starts, err := numberedFiles(s.dir, segmentName)
	if err != nil {
		return nil, err
	}
	var segments []Segment
	for _, start := range starts {
		info, err := os.Stat(s.path(segmentName, start))
		if err != nil {
			return nil, err
		}
		segments = append(segments, Segment{start, start + uint64(info.Size())})
	}
	return segments, nil
}

// readRun returns the run that has not been closed in a directory, or 0.
func readRun(dir string) (uint64, error) {
	runs, err := numberedFiles(dir, runName)
	if err != nil || len(runs) == 0 {
		return 0, err
	}
	if len(runs) > 1 {
		return 0, fmt.Errorf("%s has the files of several runs, as if one copy had been put over another", dir)
	}
	return runs[0], nil
}

// Begin readies the stream for Append, and cuts off what lies beyond a position.
func (s *Stream) Begin(last Segment) error {
	s.files.Lock()
	defer s.files.Unlock()
	if err := dirs.Make(s.dir); err != nil {
		return err
	}
	if err := s.cutOff(last); err != nil {
		return err
	}
	run := rand.Uint64N(math.MaxUint64) + 1
	// The directory may be a copy that was taken during a run.
	stale, err := numberedFiles(s.dir, runName)
	for _, other := range stale {
		err = errors.Join(err, dirs.Remove(s.path(runName, other)))
	}
	if err != nil {
		return err
	}
	// From here on Close removes the run's files, which would otherwise tell of lost writes.
	s.separated = false
	s.mu.Lock()
	s.run = run
	s.segment = last.Start
	s.end = last.End
	s.mu.Unlock()
	s.wal.mu.Lock()
	s.wal.streams[s.dir] = s
	s.wal.mu.Unlock()
	if err := dirs.Make(s.wal.opts.Dir); err != nil {
		return err
	}
	if err := dirs.WriteFile(s.wal.keptRunPath(run), nil); err != nil {
		return err
	}
	return dirs.WriteFile(s.path(runName, run), nil)
}

func (s *Stream) cutOff(last Segment) error {
	if s.end == last.End && s.segment == last.Start {
		return nil
	}
	if s.segment != last.Start {
		return dirs.Remove(s.path(segmentName, s.segment))
	}
	f, err := os.OpenFile(s.path(segmentName, last.Start), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.Truncate(int64(last.End-last.Start)), f.Sync(), f.Close())
}

// Append adds bytes, which now belong to the stream, and may begin a new segment with
// them. It does not wait. After a crash, the stream has either all of them or none.
func (s *Stream) Append(data []byte, newSegment bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		return
	}
	if newSegment {
		s.segment = s.end
	}
	s.pending = append(s.pending, chunk{run: s.run, segment: s.segment, position: s.end, data: data})
	s.end += uint64(len(data))
	if len(s.pending) == 1 {
		s.wal.enqueue(s)
	}
}

// take returns the chunks for the next batch.
func (s *Stream) take() []chunk {
	s.mu.Lock()
	defer s.mu.Unlock()
	chunks := s.pending
	s.pending = nil
	return chunks
}

func (s *Stream) saved(chunks []chunk) {
	s.mu.Lock()
	s.unsynced = append(s.unsynced, chunks...)
	s.mu.Unlock()
	s.hooks.Saved(chunks[len(chunks)-1].end())
}

func (s *Stream) fail(err error) {
	s.stop()
	s.hooks.Failed(err)
}

func (s *Stream) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = true
	s.pending = nil
}

// copyOut brings the segments up to date with the write-ahead log, and may sync them.
func (s *Stream) copyOut(sync bool) error {
	s.files.Lock()
	defer s.files.Unlock()
	return s.copyOutLocked(sync)
}

func (s *Stream) copyOutLocked(sync bool) error {
	s.mu.Lock()
	stopped := s.stopped
	chunks := s.unsynced
	s.mu.Unlock()
	if stopped {
		return errStopped
	}
	err := s.writeChunks(chunks[s.copied:])
	if err == nil && sync {
		err = s.syncSegments()
	}
	if err != nil {
		s.fail(err)
		return err
	}
	s.copied = len(chunks)
	if sync {
		s.mu.Lock()
		s.unsynced = slices.Clone(s.unsynced[s.copied:])
		s.mu.Unlock()
		s.copied = 0
	}
	return nil
}

var seriesBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writeChunks writes each series of adjacent chunks with one call.
func (s *Stream) writeChunks(chunks []chunk) error {
	buffer := seriesBuffers.Get().(*[]byte)
	defer seriesBuffers.Put(buffer)
	for len(chunks) > 0 {
		first := chunks[0]
		count := 1
		for count < len(chunks) && chunks[count].segment == first.segment && chunks[count].position == chunks[count-1].end() {
			count++
		}
		data := slices.Grow((*buffer)[:0], int(chunks[count-1].end()-first.position))
		if cap(data) <= keptBuffer {
			*buffer = data
		}
		for _, c := range chunks[:count] {
			data = append(data, c.data...)
		}
		f, err := s.openSegment(first.segment)
		if err != nil {
			return err
		}
		if _, err := f.WriteAt(data, int64(first.position-first.segment)); err != nil {
			return err
		}
		chunks = chunks[count:]
	}
	return nil
}

// openSegment makes a new segment and its name durable at once, so that after a
// crash no segment is missing before one that exists.
func (s *Stream) openSegment(start uint64) (*os.File, error) {
	if f := s.open[start]; f != nil {
		return f, nil
	}
	f, err := os.OpenFile(s.path(segmentName, start), os.O_WRONLY, 0)
	missing := errors.Is(err, fs.ErrNotExist)
	if missing {
		f, err = os.OpenFile(s.path(segmentName, start), os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err != nil {
		return nil, err
	}
	s.open[start] = f
	if missing {
		return f, errors.Join(f.Sync(), dirs.Sync(s.dir))
	}
	return f, nil
}

func (s *Stream) syncSegments() (err error) {
	for _, f := range s.open {
		err = errors.Join(err, f.Sync(), f.Close())
	}
	clear(s.open)
	return err
}

// Read returns a segment's bytes, or its first limit bytes. Only those that have been Saved are there.
func (s *Stream) Read(segment Segment, limit uint64) ([]byte, error) {
	if err := s.copyOut(false); err != nil {
		return nil, err
	}
	f, err := os.Open(s.path(segmentName, segment.Start))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := make([]byte, min(limit, segment.End-segment.Start))
	_, err = io.ReadFull(f, data)
	return data, err
}

// DropBefore deletes the segments before one that has been Saved.
func (s *Stream) DropBefore(start uint64) error {
	s.files.Lock()
	defer s.files.Unlock()
	if err := s.copyOutLocked(true); err != nil {
		return err
	}
	starts, err := numberedFiles(s.dir, segmentName)
	if err != nil {
		return err
	}
	for _, old := range starts {
		if old >= start {
			break
		}
		if err := dirs.Remove(s.path(segmentName, old)); err != nil {
			return err
		}
	}
	return nil
}

// Close drops the bytes that have not reached the write-ahead log, and makes the rest
// durable in the segments. The directory then needs nothing from outside. After an error
// the write-ahead log keeps the stream's bytes, and the next OpenStream tries again.
func (s *Stream) Close() error {
	s.stop()
	s.wal.writing.Lock() // waits for a batch that may have some of the stream's bytes
	s.mu.Lock()
	chunks := s.unsynced
	s.mu.Unlock()
	s.wal.writing.Unlock()

	s.files.Lock()
	defer s.files.Unlock()
	if s.wal.stream(s.dir) != s {
		return nil
	}
	// Only the closing matters. A failed sync may have lost any write, so finish repeats them all.
	_ = s.syncSegments()
	if err := s.finish(chunks); err != nil {
		return err
	}
	s.wal.release(s)
	return nil
}

func (s *Stream) finish(chunks []chunk) error {
	run, err := readRun(s.dir)
	if err != nil {
		return err
	}
	if s.run == 0 && run != 0 {
		return fmt.Errorf("%w; restart the node", s.damage) // its run was unreadable when the node started
	}
	if run != s.run || run == 0 {
		return nil // the directory has been emptied or replaced
	}
	if s.damage != nil {
		return s.damage
	}
	starts, err := numberedFiles(s.dir, segmentName)
	if err != nil {
		return err
	}
	dropped := func(c chunk) bool { return len(starts) > 0 && c.segment < starts[0] }
	err = s.writeChunks(slices.DeleteFunc(slices.Clone(chunks), dropped))
	if err := errors.Join(err, s.syncSegments()); err != nil {
		return err
	}
	if s.separated {
		return nil // the run's file stays, for OpenStream to find
	}
	return dirs.Remove(s.path(runName, run))
}
