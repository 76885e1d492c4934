package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

// The log's directory holds:
//
//	5e21….wal      a file of batches, named after its salt
//	expect-5e21…   an empty file that shows that 5e21….wal must exist
//	run-5f0c….wal  an empty file for each run of a stream whose chunks the log keeps
const (
	fileName     = "%016x.wal"
	expectedName = "expect-%016x"
	keptRunName  = "run-%016x.wal"
)

// A file is one use of a file of the write-ahead log. A recycled file gets a new value of this
// type.
type file struct {
	salt   uint64
	handle *os.File // nil for a file from an earlier run of the node
	size   int64    // the bytes written in this use
	last   uint64   // the number of its last intact batch
	failed bool
	users  map[*Stream]bool
}

func (w *WAL) path(f *file) string { return filepath.Join(w.opts.Dir, fmt.Sprintf(fileName, f.salt)) }

func (w *WAL) expectedPath(salt uint64) string {
	return filepath.Join(w.opts.Dir, fmt.Sprintf(expectedName, salt))
}

// expect makes a file's name durable, and then notes that the file must be there.
func (w *WAL) expect(f *file) error {
	if err := dirs.Sync(w.opts.Dir); err != nil {
		return err
	}
	return dirs.WriteFile(w.expectedPath(f.salt), nil)
}

func (w *WAL) keptRunPath(run uint64) string {
	return filepath.Join(w.opts.Dir, fmt.Sprintf(keptRunName, run))
}

// dropRun must come before the removal of the files that have the run's chunks.
func (w *WAL) dropRun(run uint64) {
	w.removePath(w.keptRunPath(run))
}

// stopExpecting must come before a file is removed or used again. If it returns false, as when the process
// has no descriptor left, the file must stay, or the next start would take it for lost.
func (w *WAL) stopExpecting(f *file) bool {
	w.forgetBatches(f.last)
	return w.removePath(w.expectedPath(f.salt))
}

// forgetBatches may fail. The next start then doubts streams that are whole, which is safe.
func (w *WAL) forgetBatches(upTo uint64) {
	if err := w.lastSync.forget(upTo); err != nil {
		w.opts.Log.Warn("cannot note that the write-ahead log has dropped its last batch", "error", err)
	}
}

func newFile() *file { return &file{salt: rand.Uint64(), users: map[*Stream]bool{}} }

func (f *file) append(blocks []byte) error {
	_, err := f.handle.WriteAt(blocks, f.size)
	if err == nil {
		err = syscall.Fdatasync(int(f.handle.Fd()))
	}
	f.size += int64(len(blocks))
	f.failed = err != nil
	return err
}

func (w *WAL) nextFile() (*file, error) {
	select {
	case f := <-w.spare:
		return f, nil
	default:
	}
	if err := dirs.Make(w.opts.Dir); err != nil {
		return nil, err
	}
	f := newFile()
	var err error
	f.handle, err = os.OpenFile(w.path(f), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := w.expect(f); err != nil {
		w.remove(f)
		return nil, err
	}
	return f, nil
}

// recycle gives a file a new name, and with that makes its old batches void. A sync is
// cheaper in a file that has its blocks already, because no metadata changes.
func (w *WAL) recycle(old *file) {
	if old.failed || old.size > 2*w.opts.fileBytes || len(w.spare) > 0 {
		w.remove(old)
		return
	}
	f := newFile()
	f.handle = old.handle
	if isFree := w.stopExpecting(old); !isFree {
		w.remove(old)
		return
	}
	if err := os.Rename(w.path(old), w.path(f)); err != nil {
		w.remove(old)
		return
	}
	if err := w.expect(f); err != nil {
		w.remove(f)
		return
	}
	w.spare <- f
}

func (w *WAL) remove(f *file) {
	if f.handle != nil {
		f.handle.Close() // all that matters has been synced
	}
	if isFree := w.stopExpecting(f); isFree {
		w.removePath(w.path(f))
	}
}

// removePath removes a file, and only logs a failure. That is safe, because the streams have all
// the bytes of a file that is left.
func (w *WAL) removePath(path string) (isGone bool) {
	err := dirs.Remove(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.opts.Log.Warn("cannot remove a file of the write-ahead log", "error", err)
		return false
	}
	return true
}

// recover hands each chunk on disk to the stream whose run wrote it. Those streams
// keep them in memory, and write them out when their directories are opened.
func (w *WAL) recover() error {
	files, err := w.readFiles()
	if err != nil {
		return err
	}
	keptRuns, err := w.keptRuns(files)
	if err != nil {
		return err
	}
	runs := map[uint64][]*Stream{} // a directory may be a copy of another
	for _, dir := range w.opts.Streams {
		s := w.newStream(dir, Hooks{})
		s.stopped = true
		var err error
		s.run, err = readRun(dir)
		if err != nil {
			s.damage = err
		}
		if s.run != 0 || err != nil {
			s.separated = !slices.Contains(keptRuns, s.run)
			w.streams[dir] = s
			runs[s.run] = append(runs[s.run], s)
		}
	}
	for _, run := range keptRuns {
		// It may belong to a stream whose run cannot be read just now.
		if len(runs[run]) == 0 && len(runs[0]) == 0 {
			w.dropRun(run)
		}
	}
	batches, unreadableBefore := w.keepFiles(files, runs)
	// If a damaged chunk is followed by an intact one of the same stream, the stream's own files
	// will show whether they have the damaged part. If it was the stream's last chunk, nothing
	// would show that the stream has lost its end, so the stream counts as damaged.
	intactTo := map[*Stream]uint64{}
	for _, b := range batches {
		w.number = b.number
		for _, c := range b.chunks {
			for _, s := range runs[c.run] {
				if c.damaged {
					s.damage = ErrDamaged
					continue
				}
				s.damage = nil
				s.unsynced = append(s.unsynced, c)
				intactTo[s] = b.number
			}
		}
	}
	for _, s := range w.streams {
		if intactTo[s] < unreadableBefore {
			s.damage = ErrDamaged
		}
	}
	return nil
}

// keptRuns returns the runs for which the log still has every chunk that their streams may lack. If
// the log has lost a file or its end, it returns none.
func (w *WAL) keptRuns(files map[uint64]contents) ([]uint64, error) {
	runs, runsErr := numberedFiles(w.opts.Dir, keptRunName)
	expected, expectedErr := numberedFiles(w.opts.Dir, expectedName)
	if err := errors.Join(runsErr, expectedErr, w.lastSync.read()); err != nil {
		return nil, err
	}
	missing := slices.DeleteFunc(expected, func(salt uint64) bool {
		_, found := files[salt]
		return found
	})
	var last uint64
	flipped := false
	for _, found := range files {
		last = max(last, found.last())
		flipped = flipped || found.flipped
	}
	switch {
	case len(runs)+len(expected)+len(files) == 0: // the log is new, or was closed cleanly
	case len(missing) > 0:
		w.opts.Log.Warn("a file of the write-ahead log is missing", "file", fmt.Sprintf(fileName, missing[0]))
	case last < w.lastSync.number:
		w.opts.Log.Warn("the write-ahead log has lost its end, or is an old copy", "last_batch", last, "last_synced", w.lastSync.number)
	case flipped:
		w.opts.Log.Warn("a bit has flipped in the last batch of the write-ahead log")
	default:
		return runs, nil
	}
	// The runs go before the evidence does, so that the verdict outlasts a crash.
	for _, run := range runs {
		w.dropRun(run)
	}
	for _, salt := range missing {
		w.removePath(w.expectedPath(salt))
	}
	w.forgetBatches(math.MaxUint64)
	return nil, nil
}

// readFiles returns what each file has, by its salt.
func (w *WAL) readFiles() (map[uint64]contents, error) {
	salts, err := numberedFiles(w.opts.Dir, fileName)
	if err != nil {
		return nil, err
	}
	files := map[uint64]contents{}
	for _, salt := range salts {
		data, err := os.ReadFile(w.path(&file{salt: salt}))
		if err != nil {
			return nil, err
		}
		files[salt] = decodeFile(data, salt)
	}
	return files, nil
}

// keepFiles returns all batches in order, and removes the files that no stream needs.
func (w *WAL) keepFiles(files map[uint64]contents, runs map[uint64][]*Stream) (batches []batch, unreadableBefore uint64) {
	for salt, found := range files {
		f := newFile()
		f.salt = salt
		f.last = found.last()
		batches = append(batches, found.batches...)
		unreadableBefore = max(unreadableBefore, found.unreadableBefore)
		for _, s := range w.streams {
			if found.unreadableBefore > 0 || s.run == 0 {
				f.users[s] = true
			}
		}
		for _, b := range found.batches {
			for _, c := range b.chunks {
				for _, s := range runs[c.run] {
					f.users[s] = true
				}
			}
		}
		if len(f.users) > 0 {
			w.kept = append(w.kept, f)
		} else {
			w.remove(f)
		}
	}
	slices.SortFunc(batches, func(a, b batch) int { return cmp.Compare(a.number, b.number) })
	return batches, unreadableBefore
}

// numberedFiles returns, in order, the numbers of the files in dir whose names fit a format.
func numberedFiles(dir, format string) (numbers []uint64, err error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		var n uint64
		_, unfit := fmt.Sscanf(entry.Name(), format, &n)
		if unfit == nil && entry.Name() == fmt.Sprintf(format, n) {
			numbers = append(numbers, n)
		}
	}
	return numbers, err
}
