package volume

import (
	"context"
	"io"

	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/internal/agent/pipeline"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

// A checkpoint that rewrites nearly all of its parent's last layer takes that layer's place. No merge could help a guest
// that always rewrites the same blocks: a merged layer and the next checkpoint are already twice what it reads.
// See journal/merge-policy.md.

const (
	// A layer counts as rewritten if at most mostUnchanged of sampledBlocks are unchanged. The checkpoint
	// uploads those again, which adds about a seventh to it at most.
	sampledBlocks = 64
	mostUnchanged = 8
)

// rewritesLastLayer reports whether a view's layer should take the place of a parent's last. Either answer
// gives the right files, so after an error it says no. The caller must hold the lock Volume.publishing.
func (s *stacker) rewritesLastLayer(ctx context.Context, p parent, view *overlay.View) bool {
	if s.merge != nil && !isClosed(s.merge.done) {
		return false // That would cancel the merge, and so would each later checkpoint.
	}
	depth := p.chain.depth()
	if depth == 0 || p.isShared || p.chain.storedAbove(depth-1) < layer.SmallWaste {
		return false
	}
	indexes, err := p.chain.indexes(ctx)
	if err != nil {
		return false
	}
	unchanged := 0
	written := map[string][]layer.Extent{}
	for name, blocks := range indexes.SampleLastLayer(sampledBlocks) {
		for _, block := range blocks {
			if inherits(view, name, block) {
				unchanged++
			} else {
				written[name] = append(written[name], block)
			}
		}
	}
	// A VM's mapped memory reports every page that it has ever written, so only the content shows what has changed.
	ctx = cache.GivingUpOnWrongBytes(ctx, pipeline.WrongBytesPatience)
	for name, blocks := range written {
		if unchanged > mostUnchanged {
			break
		}
		equal, err := countEqual(ctx, view, indexes.Image(name), blocks)
		if err != nil {
			return false
		}
		unchanged += equal
	}
	return len(written) > 0 && unchanged <= mostUnchanged
}

// inherits reports whether a view takes some of a block from its base.
func inherits(view *overlay.View, name string, block layer.Extent) bool {
	size, _ := view.Size(name)
	if block.Offset >= size {
		return false
	}
	for piece := range view.Pieces(name, block.Offset, min(block.Offset+block.Length, size)) {
		if piece.Kind == overlay.Inherited {
			return true
		}
	}
	return false
}

// countEqual returns how many of some blocks are the same in a view and in a stored file.
func countEqual(ctx context.Context, view *overlay.View, stored *layer.Image, blocks []layer.Extent) (equal int, _ error) {
	if _, exists := view.Size(stored.Name); !exists {
		return 0, nil
	}
	sums, err := stored.Sums(ctx, blocks)
	if err != nil {
		return 0, err
	}
	data := make([]byte, layer.BlockSize)
	for i, block := range blocks {
		clear(data)
		if _, err := view.ReadAt(ctx, stored.Name, data, block.Offset); err != nil && err != io.EOF {
			return 0, err
		}
		if layer.SumOf(data) == sums[i] {
			equal++
		}
	}
	return equal, nil
}
