// Package wal is a node's write-ahead log. It makes the writes of all the node's
// replicas durable together, in batches.
//
// Each replica keeps its own log in a Stream: append-only files in the replica's
// directory. What is appended to a stream goes to the write-ahead log first, and to the
// stream's files a little later. When a file of the write-ahead log is full, the streams
// are synced and the file is used again. So the write-ahead log holds only the last few
// seconds, no replica's lag can make it grow, and it is empty after a clean stop. After
// a crash, opening a stream writes its part again (journal/raft-library.md).
package wal

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

// ErrWrite wraps a failure to write the write-ahead log. It says nothing about any replica's own files.
var ErrWrite = errors.New("writing the node's write-ahead log")

// ErrDamaged means that writes to a stream were lost with a damaged part of the write-ahead log.
var ErrDamaged = errors.New("the node's write-ahead log is damaged where it may have had this replica's last writes")

const (
	defaultFileBytes = 16 << 20
	// Writes block while this many full files are waiting to be retired.
	maxFullFiles = 4
	// The streams' own files are brought up to date this often, without a sync.
	copyEvery = 250 * time.Millisecond
	// A write that takes this long is logged.
	slowWrite = 500 * time.Millisecond
	// A buffer up to this size is kept for the next batch.
	keptBuffer = 4 << 20
)

// Options configure a WAL.
type Options struct {
	Dir string
	// LastSync is a file outside Dir, by which the log notices that it has lost its end.
	LastSync string
	// Streams has the directory of every stream that exists. Whatever the log has for any other is dropped.
	Streams []string
	Log     *slog.Logger

	fileBytes int64 // only tests set it
}

// A WAL is one node's write-ahead log.
type WAL struct {
	opts    Options
	work    chan struct{} // wakes the writer
	closing chan struct{}
	full    chan *file
	spare   chan *file
	workers sync.WaitGroup

	writeBegan atomic.Pointer[time.Time] // nil between writes
	batchTook  atomic.Int64              // see BatchTook
	lastSync   lastSync

	// writing is held from taking a batch until its streams have heard the outcome.
	writing sync.Mutex
	current *file // or nil
	number  uint64
	buffer  []byte

	mu      sync.Mutex
	waiting []*Stream          // have something to write
	streams map[string]*Stream // by directory, until their own files have everything
	// kept has the files that are no longer written to, and that a stream still needs.
	kept []*file
}

// Open reads what the last run has left. It needs no free space, so it works on a full disk.
func Open(opts Options) (*WAL, error) {
	if opts.fileBytes == 0 {
		opts.fileBytes = defaultFileBytes
	}
	w := &WAL{
		opts: opts, streams: map[string]*Stream{}, lastSync: lastSync{path: opts.LastSync},
		work: make(chan struct{}, 1), closing: make(chan struct{}), full: make(chan *file, maxFullFiles), spare: make(chan *file, 1),
	}
	if err := w.recover(); err != nil {
		return nil, fmt.Errorf("reading the node's write-ahead log: %w", err)
	}
	w.workers.Go(w.writeBatches)
	w.workers.Go(w.tendFiles)
	return w, nil
}

// Close removes the files that no stream needs. The streams should be closed first.
func (w *WAL) Close() {
	close(w.closing)
	w.workers.Wait()
	select {
	case f := <-w.spare:
		w.remove(f)
	default:
	}
	w.lastSync.close()
}

// WriteTakes returns for how long the present write has been under way, or 0. A batch and its note in
// LastSync count as two writes.
func (w *WAL) WriteTakes() time.Duration {
	if began := w.writeBegan.Load(); began != nil {
		return time.Since(*began)
	}
	return 0
}

// BatchTook returns how long the last batch took, with its note in LastSync.
func (w *WAL) BatchTook() time.Duration { return time.Duration(w.batchTook.Load()) }

// Pause holds up all writes until resume is called. Tests use it to imitate a disk that hangs.
func (w *WAL) Pause() (resume func()) {
	w.writing.Lock()
	return w.writing.Unlock
}

func (w *WAL) enqueue(s *Stream) {
	w.mu.Lock()
	w.waiting = append(w.waiting, s)
	w.mu.Unlock()
	select {
	case w.work <- struct{}{}:
	default:
	}
}

func (w *WAL) writeBatches() {
	defer close(w.full)
	for {
		select {
		case <-w.work:
		case <-w.closing:
			w.leaveFile()
			return
		}
		began := time.Now()
		w.writeBegan.Store(&began)
		w.writeBatch(began)
		w.writeBegan.Store(nil)
		if took := time.Since(began); took > slowWrite {
			w.opts.Log.Warn("the log's disk was slow", "took", took)
		}
	}
}

// A part is one stream's share of a batch.
type part struct {
	stream *Stream
	chunks []chunk
}

func (w *WAL) writeBatch(began time.Time) {
	w.writing.Lock()
	defer w.writing.Unlock()
	parts := w.takeParts()
	if len(parts) == 0 {
		return
	}
	err := w.write(parts)
	w.batchTook.Store(int64(time.Since(began)))
	for _, p := range parts {
		if err != nil {
			p.stream.fail(fmt.Errorf("%w: %w", ErrWrite, err))
		} else {
			p.stream.saved(p.chunks)
		}
	}
	if err != nil {
		w.leaveFile() // nothing may follow a batch that failed, or it would look like damage
	} else if w.current.size >= w.opts.fileBytes {
		// With an empty batch behind it, damage to the file's last writes does not look like a torn end.
		_ = w.write(nil)
		w.leaveFile()
	}
}

func (w *WAL) takeParts() []part {
	w.mu.Lock()
	waiting := w.waiting
	w.waiting = nil
	w.mu.Unlock()
	parts := make([]part, 0, len(waiting))
	for _, s := range waiting {
		if chunks := s.take(); len(chunks) > 0 {
			parts = append(parts, part{s, chunks})
		}
	}
	return parts
}

func (w *WAL) write(parts []part) error {
	if w.current == nil {
		next, err := w.nextFile()
		if err != nil {
			return err
		}
		w.current = next
	}
	w.number++
	b := batch{number: w.number}
	for _, p := range parts {
		b.chunks = append(b.chunks, p.chunks...)
		w.current.users[p.stream] = true
	}
	size := b.size()
	buffer := slices.Grow(w.buffer[:0], size)[:size]
	if size <= keptBuffer {
		w.buffer = buffer
	}
	b.encode(buffer, w.current.salt)
	if err := w.current.append(buffer); err != nil {
		return err
	}
	w.current.last = b.number
	w.writeBegan.Store(new(time.Now())) // the disk has answered, so it does not hang
	return w.lastSync.set(b.number)
}

func (w *WAL) leaveFile() {
	if w.current != nil {
		w.full <- w.current
		w.current = nil
	}
}

// tendFiles does the work that no commit waits for.
func (w *WAL) tendFiles() {
	timer := time.NewTimer(copyEvery)
	defer timer.Stop()
	for {
		select {
		case f, open := <-w.full:
			if !open {
				return
			}
			w.retire(f)
		case <-timer.C:
			timer.Reset(clock.UntilNext(copyEvery))
			w.mu.Lock()
			streams := slices.Collect(maps.Values(w.streams))
			w.mu.Unlock()
			for _, s := range streams {
				_ = s.copyOut(false) // the stream's owner is told of a failure
			}
		}
	}
}

// retire syncs the streams that have written to a full file, which is then free. If a
// stream cannot be synced, the file is kept for it. Such a stream takes no more
// writes, so it holds on to a few files at most.
func (w *WAL) retire(f *file) {
	for s := range f.users {
		err := s.copyOut(true)
		if err == nil {
			delete(f.users, s)
		}
	}
	w.mu.Lock()
	needed := w.needed(f)
	if needed {
		w.kept = append(w.kept, f)
	}
	w.mu.Unlock()
	if !needed {
		w.recycle(f)
	}
}

// needed reports whether a stream that has not been released has written to a file. The caller holds mu.
func (w *WAL) needed(f *file) bool {
	for s := range f.users {
		if w.streams[s.dir] == s {
			return true
		}
	}
	return false
}

// release forgets a stream, and removes the files that were kept only for it.
func (w *WAL) release(s *Stream) {
	w.dropRun(s.run)
	var unneeded []*file
	w.mu.Lock()
	if w.streams[s.dir] == s {
		delete(w.streams, s.dir)
	}
	w.kept = slices.DeleteFunc(w.kept, func(f *file) bool {
		if w.needed(f) {
			return false
		}
		unneeded = append(unneeded, f)
		return true
	})
	w.mu.Unlock()
	for _, f := range unneeded {
		w.remove(f)
	}
}

func (w *WAL) stream(dir string) *Stream {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.streams[dir]
}

// Forget drops what the log has for a stream whose directory has been moved away.
func (w *WAL) Forget(dir string) {
	if s := w.stream(dir); s != nil {
		s.stop()
		w.release(s)
	}
}
