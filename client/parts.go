package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/store/parts"
)

const (
	// DefaultPartSize is the largest layer that Split leaves as one object, and the smallest part
	// size that it uses. One connection uploads that much in about a third of a second.
	DefaultPartSize = 32 << 20
	// A layer has at most maxParts parts, unless they are of the largest size.
	maxParts      = 32
	maxPartSize   = 4 << 30
	parallelParts = maxParts
	// readSize is how much of a Source is read at once.
	readSize = 1 << 20
)

// QuickPartSize returns the part size for SplitAbove with which a layer is durable soonest, at a modest price in
// requests. The number of parts grows with the square root of the size: 8 MiB have four, and 512 MiB have 32.
func QuickPartSize(size int64) int64 {
	const mib = 1 << 20
	partSize := int64(2 * mib)
	for partSize < DefaultPartSize && parts.Count(size, partSize) > int(2*partSize/mib) {
		partSize *= 2
	}
	return partSize
}

// Split is Scan for data of any size up to 2 TiB. Above DefaultPartSize it is hashed and uploaded
// in parts, in parallel, and its checksum is the hash of the parts' hashes.
func Split(ctx context.Context, kind string, data io.ReaderAt, size int64) (Source, error) {
	return SplitAbove(ctx, kind, data, size, DefaultPartSize)
}

// SplitAbove is Split with a different minimum part size, which must be a power of two from 64 KiB
// to 4 GiB.
func SplitAbove(ctx context.Context, kind string, data io.ReaderAt, size, partSize int64) (Source, error) {
	if partSize <= 0 {
		return Source{}, fmt.Errorf("a part cannot have %d bytes", partSize)
	}
	for parts.Count(size, partSize) > maxParts && partSize < maxPartSize {
		partSize *= 2
	}
	sums := make([][sha256.Size]byte, max(1, parts.Count(size, partSize)))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), 32))
	for i := range sums {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			offset, length := parts.Range(size, partSize, i)
			sum := parts.NewHash(0)
			source := &watchedSource{data: data}
			_, err := io.Copy(sum, source.section(offset, length))
			sums[i] = sum.Sum()
			return cmp.Or(source.failed(), err)
		})
	}
	if err := group.Wait(); err != nil {
		return Source{}, err
	}
	spec := &api.LayerSpec{Kind: kind, Size: size}
	whole := sums[0]
	if len(sums) > 1 {
		spec.PartSize = partSize
		whole = parts.Join(sums)
		for _, sum := range sums {
			spec.PartSha256 = append(spec.PartSha256, hex.EncodeToString(sum[:]))
		}
	}
	spec.Sha256 = hex.EncodeToString(whole[:])
	return Source{Spec: spec, Data: data}, nil
}

// An extent is the part of a layer's bytes that one object holds.
type extent struct {
	index        int
	offset, size int64
}

// extents returns an extent for each of a layer's objects.
func extents(spec *api.LayerSpec) []extent {
	if spec.PartSize <= 0 {
		return []extent{{size: spec.Size}}
	}
	all := make([]extent, parts.Count(spec.Size, spec.PartSize))
	for n := range all {
		offset, size := parts.Range(spec.Size, spec.PartSize, n)
		all[n] = extent{index: n, offset: offset, size: size}
	}
	return all
}

// onObject wraps a mover. It picks the presigned request for one object out of those for the whole
// layer.
type onObject struct {
	index int
	mover mover
}

func (o onObject) try(ctx context.Context, store *http.Client, t *api.Transfer) error {
	switch {
	case o.index < len(t.GetParts()):
		t = t.Parts[o.index]
	case t != nil && o.index > 0:
		return fmt.Errorf("the node gave no URL for part %d", o.index)
	}
	return o.mover.try(ctx, store, t)
}

// uploadObjects uploads each of a layer's objects separately, with its own retries.
func (d *Draft) uploadObjects(ctx context.Context, i int) error {
	source := d.sources[i]
	send := func(ctx context.Context, e extent) error {
		return d.move(ctx, i, d.sign, onObject{e.index, upload{&d.c.uploads, source.Data, e}})
	}
	all := extents(source.Spec)
	if len(all) == 1 {
		return send(ctx, all[0])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelParts)
	for _, e := range all {
		group.Go(func() error { return send(ctx, e) })
	}
	return group.Wait()
}
