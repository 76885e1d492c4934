package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
)

var errMislabelled = errors.New("its layers do not have what its labels say")

// holdBase returns a hold on the snapshot whose layers may be shared, or nil.
func (j *importJob) holdBase(ctx context.Context) (*client.Hold, error) {
	if named := cmp.Or(j.options.Base, j.host.GrantedSnapshot()); named != "" {
		return j.host.Pin(ctx, named)
	}
	if _, has := j.host.Grant(); has {
		return nil, nil
	}
	namespace := cmp.Or(j.options.Namespace, j.host.Client().UsualNamespace())
	found, err := FindImageBase(ctx, j.host.Client(), namespace, j.stages)
	if errors.Is(err, api.PermissionDenied) { // A host may list nothing.
		return nil, nil
	}
	if found == "" {
		return nil, err
	}
	hold, err := j.host.Pin(ctx, found)
	if errors.Is(err, api.SnapshotDeleted) || errors.Is(err, api.NotFound) {
		return nil, nil
	}
	return hold, err
}

// adopt unpacks the layers that the image has in common with a base. If the base has the same
// bytes, its layers become the first of the stack. Otherwise that stage is stored anew.
func (j *importJob) adopt(ctx context.Context, hold *client.Hold) error {
	snapshot, _, err := j.host.Snapshot(ctx, hold.Snapshot())
	if errors.Is(err, api.SnapshotDeleted) || errors.Is(err, api.NotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	claimed := stagesOf(snapshot)
	depth, layers := commonStage(claimed[:min(len(claimed), len(hold.Chain()))], j.stages)
	if depth == 0 {
		j.reject(hold, errors.New("it is no import of the same first layers, on a disk of the same size"))
		return nil
	}
	if err := j.unpack(ctx, layers); err != nil {
		return err
	}
	chain, err := openHedged(ctx, hold, openingWith(nil))
	if err == nil {
		chain = chain.Prefix(depth)
		err = j.compare(ctx, chain)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		j.reject(hold, err)
		return j.storeStage(ctx)
	}
	j.stack = stack{hold: hold, layers: hold.Chain()[:depth]}
	j.chain = chain
	j.stored = claimed[:depth]
	return nil
}

func (j *importJob) reject(hold *client.Hold, why error) {
	if j.options.OnBadBase != nil {
		j.options.OnBadBase(fmt.Errorf("nothing is shared with %s: %w", hold.Snapshot(), why))
	}
}

// compare returns an error unless a chain has just the disk as it is now. It reads every byte, and checks each block's sum
// too. Whoever wrote the chain can have lied about those sums, and the layers that are built on it rely on them.
func (j *importJob) compare(ctx context.Context, chain *layer.Chain) error {
	stored := chain.Image(ImageDisk)
	if stored == nil {
		return errMislabelled
	}
	if stored.Size != j.options.Size || len(chain.Images()) > 1 {
		return errMislabelled
	}
	zeros := make([]byte, layer.MaxChunkSize)
	buffer := make([]byte, layer.MaxChunkSize)
	for _, e := range j.unstored {
		for p := range stored.Pieces(e.Offset, e.Length) {
			for at := int64(0); p.Chunk == nil && at < p.Length; at += layer.MaxChunkSize {
				if err := wantBytes(j.file, p.Offset+at, zeros[:min(layer.MaxChunkSize, p.Length-at)], buffer); err != nil {
					return err
				}
			}
		}
	}
	advance := j.progress.begin("check base", dataIn(stored.Pieces(0, stored.Size)))
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for chunks, pieces := range reads(stored) {
		if reading.Err() != nil {
			break
		}
		group.Go(func() error { return j.compareChunks(reading, chain, chunks, pieces, advance) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (j *importJob) compareChunks(ctx context.Context, chain *layer.Chain, chunks []*layer.Chunk, pieces batch, advance func(int64)) error {
	// Each block's sum is checked once, however often the disk repeats that block.
	var blocks []layer.Extent
	var sums []layer.Sum
	buffer := make([]byte, layer.MaxChunkSize)
	err := chain.Read(ctx, chunks, func(c *layer.Chunk, data []byte) error {
		var seen [layer.MaxChunkSize / layer.BlockSize]bool
		for _, p := range pieces[c] {
			if p.Length%layer.BlockSize != 0 {
				return errMislabelled
			}
			if err := wantBytes(j.file, p.Offset, data[p.Skip:][:p.Length], buffer); err != nil {
				return err
			}
			for at := p.Skip; at < p.Skip+p.Length; at += layer.BlockSize {
				if !seen[at/layer.BlockSize] {
					seen[at/layer.BlockSize] = true
					blocks = append(blocks, layer.Extent{Offset: p.Offset + at - p.Skip, Length: layer.BlockSize})
					sums = append(sums, layer.SumOf(data[at:][:layer.BlockSize]))
				}
			}
			advance(p.Length)
		}
		return nil
	})
	if err != nil {
		return err
	}
	claimed, err := chain.Image(ImageDisk).Sums(ctx, blocks)
	if err == nil && !slices.Equal(claimed, sums) {
		return errors.New("its blocks do not match their sums")
	}
	return err
}

func wantBytes(file io.ReaderAt, offset int64, want, buffer []byte) error {
	got := buffer[:len(want)]
	if _, err := file.ReadAt(got, offset); err != nil {
		return err
	}
	if !bytes.Equal(got, want) {
		return errMislabelled
	}
	return nil
}
