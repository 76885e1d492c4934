// Package lazy reads a snapshot's files without restoring them first, so that
// a VM can resume at once.
//
//	hold, err := host.Pin(ctx, id)
//	snapshot, err := lazy.Open(ctx, hold, lazy.Options{})
//	disk := snapshot.File("disk") // an io.ReaderAt
//	...
//	snapshot.Close()
//	hold.Release(ctx)
//
// Opening costs one round trip to the store at any depth, and a small read at
// most one more. Every byte is verified before it is cached or returned.
//
// A read waits for as long as the store is away or gives wrong answers, because
// a guest bears a slow disk better than a failing one. If the holder is fenced,
// reads give the right bytes for as long as those can be had, and then
// client.ErrReleased.
package lazy

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/layer"
)

// The defaults of Options.
const (
	DefaultCache     = 256 << 20
	DefaultReadAhead = 16 << 20
)

// Options has sizes in bytes, of which zero means the default, and less means none.
type Options struct {
	// Cache bounds the bytes that are kept, for all files together. Chunks on
	// their way from the store can take 96 MiB more, and their buffers.
	Cache int64
	// ReadAhead bounds how far fetching runs ahead of a sequential reader.
	// No more than a quarter of Cache is used for that.
	ReadAhead int64
	// GiveUpAfter fails a read whose bytes the store has denied, or given wrong,
	// for this long. With zero, only the end of the hold fails a read.
	GiveUpAfter time.Duration
}

// A Snapshot is the files of a held chain. It is safe for concurrent use.
type Snapshot struct {
	cache *cache
	files []*File
}

// Open reads the indexes of a *client.Hold's chain. The hold must last until
// Close. The context bounds only Open.
func Open(ctx context.Context, hold layer.Source, o Options) (*Snapshot, error) {
	retries := retrier{limit: o.GiveUpAfter}
	chain, err := layer.Open(ctx, hold)
	for err != nil && retries.wait(ctx, err) {
		chain, err = layer.Open(ctx, hold)
	}
	if err != nil {
		return nil, err
	}
	s := &Snapshot{cache: newCache(chain, cmp.Or(o.Cache, DefaultCache), o.GiveUpAfter)}
	window := min(cmp.Or(o.ReadAhead, DefaultReadAhead), s.cache.limit/4)
	for _, image := range chain.Images() {
		s.files = append(s.files, &File{image: image, cache: s.cache, window: window})
	}
	return s, nil
}

// Files returns the files, sorted by name. The caller must not change the slice.
func (s *Snapshot) Files() []*File { return s.files }

// File returns the file of that name, or nil.
func (s *Snapshot) File(name string) *File {
	if i := slices.IndexFunc(s.files, func(f *File) bool { return f.Name() == name }); i >= 0 {
		return s.files[i]
	}
	return nil
}

// Close ends all fetches. Reads that wait for one, or would need one, fail with
// fs.ErrClosed. It does not release the hold.
func (s *Snapshot) Close() { s.cache.close() }

// A File is one file of the merged chain.
type File struct {
	image   *layer.Image
	cache   *cache
	window  int64
	streams streams
}

// Name returns the name under which the file was pushed.
func (f *File) Name() string { return f.image.Name }

// Size returns the file's length in bytes.
func (f *File) Size() int64 { return f.image.Size }

// ReadAt is that of io.ReaderAt. After an error other than io.EOF, it counts no
// bytes as read. Errors are not cached, so the read may be tried again.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("reading %s at the negative offset %d", f.Name(), offset)
	}
	n := max(0, min(int64(len(p)), f.Size()-offset))
	if n > 0 {
		f.readAhead(offset, n)
	}
	if err := f.fill(p[:n], offset); err != nil {
		return 0, fmt.Errorf("reading %s at byte %d: %w", f.Name(), offset, err)
	}
	if n < int64(len(p)) {
		return int(n), io.EOF
	}
	return len(p), nil
}

// fill fetches what the cache lacks in batches, each of them all at once.
func (f *File) fill(p []byte, offset int64) error {
	missing := map[*layer.Chunk][]layer.Piece{}
	fetch := func() error {
		defer clear(missing)
		return f.cache.fetch(slices.Collect(maps.Keys(missing)), func(chunk *layer.Chunk, data []byte) {
			for _, piece := range missing[chunk] {
				copy(p[piece.Offset-offset:][:piece.Length], data[piece.Skip:])
			}
		})
	}
	for piece := range f.image.Pieces(offset, int64(len(p))) {
		to := p[piece.Offset-offset:][:piece.Length]
		if piece.Chunk == nil {
			clear(to)
		} else if data := f.cache.get(piece.Chunk); data != nil {
			copy(to, data[piece.Skip:])
		} else if missing[piece.Chunk] = append(missing[piece.Chunk], piece); len(missing) == batchChunks {
			if err := fetch(); err != nil {
				return err
			}
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return fetch()
}
