package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/layer"
)

// RestoreOptions may be empty.
type RestoreOptions struct {
	// Names are the files to restore. The default is all but Tidemark's own.
	Names    []string
	Progress Progress
	// IndexBudget bounds the memory for the chain's indexes. The default is
	// layer.DefaultIndexBudget.
	IndexBudget int64
	// AsIs skips the check that a saved VM in the directory will match the files beside it.
	//
	// That spares comparing the files that stay with the snapshot's. It is off because a guest corrupts a disk that has
	// changed while it slept. Turn it on if you know that they match, or are no VM's.
	// See journal/bugs/a-restore-by-name-mixed-two-vms.md.
	AsIs bool
}

// Restore writes the files of a held chain into dir, sparse, and returns them.
// No file gets its name until all are verified and on disk. After an error, dir has the files that it had.
// Restores into one directory take turns.
func Restore(ctx context.Context, hold layer.Source, dir string, o RestoreOptions) ([]*layer.Image, error) {
	chain, err := openHedged(ctx, hold, layer.OpenOptions{IndexBudget: o.IndexBudget})
	if err != nil {
		return nil, err
	}
	images, err := choose(chain, o.Names)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := awaitTurn(ctx, dir)
	if err != nil {
		return nil, err
	}
	defer dirs.Unlock(lock)
	var total int64
	for _, m := range images {
		if err := checkReplaceable(filepath.Join(dir, m.Name)); err != nil {
			return nil, err
		}
		total += dataIn(m.Pieces(0, m.Size))
	}
	if !o.AsIs {
		if err := checkNoOtherVM(ctx, chain, images, dir); err != nil {
			return nil, err
		}
	}
	advance := o.Progress.begin("restore", total)
	staged := make([]string, len(images))
	defer func() {
		for _, path := range staged {
			_ = os.Remove(path) // it is gone if it was renamed
		}
	}()
	group, filling := errgroup.WithContext(ctx)
	group.SetLimit(parallelFiles)
	for i, m := range images {
		group.Go(func() (err error) {
			staged[i], err = stage(filling, chain, m, dir, advance)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var replacements []*replacement
	for i, m := range images {
		replacements = append(replacements, &replacement{staged: staged[i], path: filepath.Join(dir, m.Name)})
	}
	if err := replaceAll(dir, replacements); err != nil {
		return nil, err
	}
	return images, nil
}

// stage writes an image to a temporary file in dir. It returns that file's path even with an error.
func stage(ctx context.Context, chain *layer.Chain, image *layer.Image, dir string, advance func(int64)) (string, error) {
	file, err := os.CreateTemp(dir, ".tidemark-*")
	if err != nil {
		return "", err
	}
	err = synced(file, func() error {
		if err := file.Truncate(image.Size); err != nil {
			return err
		}
		err := fill(ctx, chain, image, file, advance)
		if err != nil || image.Name != stateFile {
			return err
		}
		return attachVMM(ctx, chain, file, image.Size)
	})
	err = errors.Join(err, file.Close())
	if err != nil {
		err = fmt.Errorf("restoring %s: %w", image.Name, err)
	}
	return file.Name(), err
}

func choose(chain *layer.Chain, names []string) (images []*layer.Image, err error) {
	if len(names) == 0 {
		return slices.DeleteFunc(chain.Images(), (*layer.Image).Hidden), nil
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if chain.Image(name) == nil {
			return nil, noSuchFile(chain, name)
		}
		images = append(images, chain.Image(name))
	}
	return images, nil
}

func noSuchFile(chain *layer.Chain, name string) error {
	var names []string
	for _, m := range chain.Images() {
		names = append(names, m.Name)
	}
	return fmt.Errorf("%s: %w in the snapshot, which has: %s", name, fs.ErrNotExist, strings.Join(names, ", "))
}

// synced calls write, and then syncs the file. It also syncs periodically while write runs, so that
// writing to disk overlaps with the download.
func synced(file *os.File, write func() error) error {
	written := make(chan error)
	go func() { written <- write() }()
	var failed error // the kernel reports a failed sync only once, so remember it
	for {
		select {
		case err := <-written:
			err = cmp.Or(err, failed)
			if err != nil {
				return err
			}
			return file.Sync()
		case <-time.After(100 * time.Millisecond):
			failed = cmp.Or(failed, file.Sync())
		}
	}
}

// dataIn counts the bytes that are not known to be zeros.
func dataIn(pieces iter.Seq[layer.Piece]) (n int64) {
	for p := range pieces {
		if p.Chunk != nil {
			n += p.Length
		}
	}
	return n
}

const (
	// parallelFiles is how many files are restored at once. It is more than one because each file
	// takes only one write at a time.
	parallelFiles = 2
	// parallelReads is how many reads each file has in flight. Each read needs up to layer.MaxRead
	// bytes of memory.
	parallelReads = 16
	// chunksPerRead keeps all cores busy when chunks are small but decode to much.
	chunksPerRead = 256
	// piecesPerBatch bounds the memory that says where each chunk's bytes go.
	piecesPerBatch = 1 << 16
)

// fill writes an image into a file that is full of zeros.
func fill(ctx context.Context, chain *layer.Chain, image *layer.Image, file io.WriterAt, advance func(int64)) error {
	var writing sync.Mutex
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for chunks, pieces := range reads(image) {
		if reading.Err() != nil {
			break
		}
		group.Go(func() error {
			buffer := writeBuffers.Get().(*[writeSize]byte)
			defer writeBuffers.Put(buffer)
			out := joiningWriter{file: file, turn: &writing, pending: buffer[:0], advance: advance}
			err := chain.Read(reading, chunks, func(c *layer.Chunk, data []byte) error {
				return out.add(pieces[c], data)
			})
			if err != nil {
				return err
			}
			return out.flush()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err() // if ctx has ended, some reads may have been skipped
}

// writeSize is the most that one write to a file has. The kernel takes large writes faster.
const writeSize = 2 * layer.MaxChunkSize

var writeBuffers = sync.Pool{New: func() any { return new([writeSize]byte) }}

// A joiningWriter makes one write of pieces that follow each other in the file.
type joiningWriter struct {
	file    io.WriterAt
	turn    *sync.Mutex // the kernel would serialise the writes too, but it spins while it waits
	advance func(int64)
	pending []byte
	offset  int64 // the file offset of pending
}

// add writes the pieces that come from one chunk, whose decoded bytes are data.
func (w *joiningWriter) add(pieces []layer.Piece, data []byte) error {
	for _, p := range pieces {
		size := int64(len(w.pending))
		if p.Offset != w.offset+size || size+p.Length > writeSize {
			err := w.flush()
			if err != nil {
				return err
			}
			w.offset = p.Offset
		}
		w.pending = append(w.pending, data[p.Skip:][:p.Length]...)
	}
	return nil
}

func (w *joiningWriter) flush() error {
	w.turn.Lock()
	defer w.turn.Unlock()
	n, err := w.file.WriteAt(w.pending, w.offset)
	w.advance(int64(n))
	w.pending = w.pending[:0]
	return err
}

// A batch has the pieces of a part of a file, by their chunks.
type batch map[*layer.Chunk][]layer.Piece

// reads yields chunks that one request can fetch, with the batch that they belong to.
func reads(image *layer.Image) iter.Seq2[[]*layer.Chunk, batch] {
	return func(yield func([]*layer.Chunk, batch) bool) {
		for b := range batches(image) {
			for run := range layer.Runs(layer.SortChunks(slices.Collect(maps.Keys(b))), layer.MaxRead, layer.SmallGap) {
				for chunks := range slices.Chunk(run, chunksPerRead) {
					if !yield(chunks, b) {
						return
					}
				}
			}
		}
	}
}

func batches(image *layer.Image) iter.Seq[batch] {
	return func(yield func(batch) bool) {
		b := batch{}
		pieces := 0
		for p := range image.Pieces(0, image.Size) {
			if p.Chunk == nil {
				continue
			}
			b[p.Chunk] = append(b[p.Chunk], p)
			pieces++
			if pieces%piecesPerBatch != 0 {
				continue
			}
			if !yield(b) {
				return
			}
			b = batch{}
		}
		yield(b)
	}
}
