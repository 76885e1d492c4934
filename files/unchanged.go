package files

import (
	"context"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/layer"
)

// A watchedFile is an input of a push, which must not change while it is read. Its size and its
// modification time show most changes, but not a store through a mapping, which is how a VM writes its
// memory. So it is read twice. If both readings agree, the file had those bytes between the two.
type watchedFile struct {
	file    *os.File
	before  fs.FileInfo
	extents []layer.Extent
	seed    maphash.Seed

	mu    sync.Mutex
	built bool // the layer checks its own later reads
	reads []pastRead
}

type pastRead struct {
	offset, length int64
	sum            uint64
}

// ReadAt notes a hash of what it returns.
func (w *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := w.file.ReadAt(p, offset)
	read := pastRead{offset: offset, length: int64(n), sum: maphash.Bytes(w.seed, p[:n])}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.built {
		w.reads = append(w.reads, read)
	}
	return n, err
}

func (w *watchedFile) endFirstReading() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.built = true
}

func (w *watchedFile) changed() error { return fmt.Errorf("%s: %w", w.file.Name(), layer.ErrChanged) }

func (w *watchedFile) checkAttributes() error {
	now, err := w.file.Stat()
	if err != nil {
		return err
	}
	if now.Size() != w.before.Size() || !now.ModTime().Equal(w.before.ModTime()) {
		return w.changed()
	}
	return nil
}

// checkStillNamed is called once all inputs are open. If each path still has its file, they were all there
// at one moment. Otherwise a restore may have come between two of the opens.
func (w *watchedFile) checkStillNamed() error {
	now, err := os.Stat(w.file.Name())
	if err == nil && !os.SameFile(now, w.before) {
		return w.changed()
	}
	return err
}

// checkContent is the second reading. The first must have ended.
func (w *watchedFile) checkContent(ctx context.Context) error {
	filled, err := w.filledHoles()
	if err != nil {
		return err
	}
	// A hole that seems to have data may be unchanged, since some file systems report any cached page.
	zeros := make([]byte, layer.MaxChunkSize)
	reads := w.reads
	for _, e := range filled {
		for at := int64(0); at < e.Length; at += layer.MaxChunkSize {
			length := min(layer.MaxChunkSize, e.Length-at)
			reads = append(reads, pastRead{offset: e.Offset + at, length: length, sum: maphash.Bytes(w.seed, zeros[:length])})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	workers := runtime.GOMAXPROCS(0)
	for n := range workers {
		share := reads[len(reads)*n/workers : len(reads)*(n+1)/workers]
		group.Go(func() error { return w.repeat(ctx, share) })
	}
	return group.Wait()
}

func (w *watchedFile) repeat(ctx context.Context, reads []pastRead) error {
	var buffer []byte
	for _, read := range reads {
		if err := ctx.Err(); err != nil {
			return err
		}
		if int64(len(buffer)) < read.length {
			buffer = make([]byte, read.length)
		}
		n, err := w.file.ReadAt(buffer[:read.length], read.offset)
		if err != nil && err != io.EOF {
			return err
		}
		if maphash.Bytes(w.seed, buffer[:n]) != read.sum {
			return w.changed()
		}
	}
	return nil
}

// filledHoles returns the ranges that were holes when the file was opened, and are not now.
func (w *watchedFile) filledHoles() (filled []layer.Extent, err error) {
	size := w.before.Size()
	var holes []layer.Extent
	var end int64
	for _, e := range w.extents {
		if !e.Zero {
			holes = append(holes, layer.Extent{Offset: end, Length: e.Offset - end})
			end = e.Offset + e.Length
		}
	}
	for _, hole := range append(holes, layer.Extent{Offset: end, Length: size - end}) {
		for at := hole.Offset; at < hole.Offset+hole.Length; {
			from, to, err := nextData(w.file, at, hole.Offset+hole.Length)
			if err != nil {
				return nil, err
			}
			if from < to {
				filled = append(filled, layer.Extent{Offset: from, Length: to - from})
			}
			at = to
		}
	}
	return filled, nil
}

// checkInputs applies a check to each input of a push.
func (j *job) checkInputs(check func(*watchedFile) error) error {
	for _, input := range j.inputs {
		if err := check(input); err != nil {
			return err
		}
	}
	return nil
}
