package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/dirs"
	"github.com/tidemark/tidemark/layer"
)

// RestoreOptions may be empty.
type RestoreOptions struct {
	// Names are the files to restore. The default is all.
	Names    []string
	Progress Progress
	// IndexBudget bounds the memory for the chain's indexes. The default is
	// layer.DefaultIndexBudget.
	IndexBudget int64
}

// Restore writes the files of a held chain into dir, sparse, and returns them.
// No file gets its name until all are verified and on disk.
func Restore(ctx context.Context, hold layer.Source, dir string, o RestoreOptions) ([]*layer.Image, error) {
	chain, err := layer.OpenWithin(ctx, hold, cmp.Or(o.IndexBudget, layer.DefaultIndexBudget))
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
	var total int64
	for _, m := range images {
		path := filepath.Join(dir, m.Name)
		if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
			return nil, fmt.Errorf("%s would be replaced, and is not a regular file", path)
		}
		total += dataIn(m.Pieces(0, m.Size))
	}
	advance := o.Progress.begin("restore", total)
	var staged []string
	for _, m := range images {
		file, err := os.CreateTemp(dir, ".tidemark-*")
		if err != nil {
			return nil, err
		}
		defer os.Remove(file.Name())
		staged = append(staged, file.Name())
		err = synced(file, func() error { return fill(ctx, chain, file, m.Size, m.Pieces(0, m.Size), advance) })
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("restoring %s: %w", m.Name, err)
		}
	}
	for i, m := range images {
		if err := os.Rename(staged[i], filepath.Join(dir, m.Name)); err != nil {
			return nil, err
		}
	}
	return images, dirs.Sync(dir)
}

func choose(chain *layer.Chain, names []string) (images []*layer.Image, err error) {
	if len(names) == 0 {
		return chain.Images(), nil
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

// synced makes what write does durable. It also syncs meanwhile, so that the
// disk works while the network does.
func synced(file *os.File, write func() error) error {
	written := make(chan error)
	go func() { written <- write() }()
	var failed error // a sync reports a failure only once
	for {
		select {
		case err := <-written:
			if err = cmp.Or(err, failed); err != nil {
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

// parallelReads times layer.MaxRead is the memory that a restore needs.
const parallelReads = 16

// fill writes pieces into an empty file, and leaves holes for zeros.
func fill(ctx context.Context, chain *layer.Chain, file *os.File, size int64, pieces iter.Seq[layer.Piece], advance func(int64)) error {
	if err := file.Truncate(size); err != nil {
		return err
	}
	var writing sync.Mutex // the kernel would take writes in turn too, but spin while it waits
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for b := range batches(pieces) {
		if reading.Err() != nil {
			break
		}
		group.Go(func() error {
			return chain.Read(reading, b.chunks, func(c *layer.Chunk, data []byte) error {
				writing.Lock()
				defer writing.Unlock()
				for ; len(b.pieces) > 0 && b.pieces[0].Chunk == c; b.pieces = b.pieces[1:] {
					p := b.pieces[0]
					if _, err := file.WriteAt(data[p.Skip:][:p.Length], p.Offset); err != nil {
						return err
					}
					advance(p.Length)
				}
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err() // if it has ended, batches may have been left out
}

// A batch is chunks that one request can fetch, and the pieces wanted of them.
type batch struct {
	chunks []*layer.Chunk
	pieces []layer.Piece
}

// takes reports whether c belongs in the batch. The bound on chunks keeps all
// cores busy when they are small but decode to much.
func (b *batch) takes(c *layer.Chunk) bool {
	last := b.chunks[len(b.chunks)-1]
	return c == last || c.Offset == last.Offset+last.Stored && c.Offset+c.Stored-b.chunks[0].Offset <= layer.MaxRead && len(b.chunks) < 64
}

// batches fetches no chunk twice, because each layer has a file's chunks in the file's order.
func batches(pieces iter.Seq[layer.Piece]) iter.Seq[*batch] {
	return func(yield func(*batch) bool) {
		begun := map[int]*batch{}
		for p := range pieces {
			if p.Chunk == nil {
				continue
			}
			b := begun[p.Layer]
			if b == nil || !b.takes(p.Chunk) {
				if b != nil && !yield(b) {
					return
				}
				b = &batch{}
				begun[p.Layer] = b
			}
			if len(b.chunks) == 0 || b.chunks[len(b.chunks)-1] != p.Chunk {
				b.chunks = append(b.chunks, p.Chunk)
			}
			b.pieces = append(b.pieces, p)
		}
		for _, b := range begun {
			if !yield(b) {
				return
			}
		}
	}
}
