package volume

import (
	"bytes"
	"context"
	"iter"

	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/layer"
)

// The Image of a capture that was not durable yet has its own links to the captured pages. It keeps them for as long as it lasts.

// An imageBase lies below those pages. Unlike a disk's, its reads keep nothing decoded, since the kernel keeps the pages.
type imageBase struct {
	*chain
	image *Image
}

func (b imageBase) ReadAt(ctx context.Context, _ string, p []byte, offset int64) error {
	return b.image.fillFromChain(ctx, p, offset)
}

func (i *Image) linkCapture(capture *overlay.Shared) error {
	if err := capture.LinkInto(i.m.disk.path(imagesDir, i.id), i.m.disk.witnessOf(imagesDir, i.id), i.file); err != nil {
		return err
	}
	return i.openCapture()
}

func (i *Image) openCapture() (err error) {
	i.capture, err = overlay.Open(i.m.disk.path(imagesDir, i.id), imageBase{i.chain, i}, overlay.Options{
		Witness: i.m.disk.witnessOf(imagesDir, i.id), Fault: i.m.options.fault,
		MapBytes: i.m.options.MapBytes, Pool: &i.m.overlays,
	})
	return err
}

func (i *Image) closeCapture() {
	if i.capture != nil {
		i.capture.Close()
	}
}

func (i *Image) fillFromCapture(ctx context.Context, p []byte, offset int64) error {
	view, err := i.capture.View(overlay.Newest)
	if err != nil {
		return err
	}
	defer view.Release()
	_, err = view.ReadAt(ctx, i.file, p, offset)
	return err
}

// Correct turns some bytes of the Image's chain into the Image's own. It returns a copy if they may differ, and waits only for the local disk.
func (i *Image) Correct(p []byte, offset int64) ([]byte, error) {
	if i.capture == nil {
		return p, nil
	}
	view, err := i.capture.View(overlay.Newest)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	isCopy := false
	for piece := range view.Pieces(i.file, offset, offset+int64(len(p))) {
		if piece.Kind == overlay.Inherited {
			continue
		}
		if !isCopy {
			p, isCopy = bytes.Clone(p), true
		}
		if _, err := view.ReadAt(context.Background(), i.file, p[piece.From-offset:piece.To-offset], piece.From); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// Captured yields the ranges that a capture has written over the Image's chain. Its VM has used them lately.
func (i *Image) Captured() iter.Seq[layer.Extent] {
	return func(yield func(layer.Extent) bool) {
		if i.capture == nil {
			return
		}
		view, err := i.capture.View(overlay.Newest)
		if err != nil {
			return // a read reports it
		}
		defer view.Release()
		for piece := range view.Pieces(i.file, 0, i.size) {
			if piece.Kind == overlay.Written && !yield(layer.Extent{Offset: piece.From, Length: piece.To - piece.From}) {
				return
			}
		}
	}
}
