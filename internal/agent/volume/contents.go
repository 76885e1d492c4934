package volume

import (
	"context"

	"github.com/tidemark/tidemark/internal/agent/overlay"
)

// Contents are the files of a volume or of a checkpoint, beside those of the snapshot on which they lie.
// They must be released.
type Contents struct{ view *overlay.View }

// Contents returns the volume's files, which may go on changing.
func (v *Volume) Contents() (Contents, error) {
	view, err := v.view()
	return Contents{view}, err
}

// Contents returns the files that the checkpoint's snapshot will have. Call it before Publish or Discard.
func (c *Checkpoint) Contents() (Contents, error) {
	view, err := c.v.overlay.View(c.generation)
	return Contents{view}, err
}

// Release ends the caller's use of the Contents.
func (c Contents) Release() { c.view.Release() }

// Sizes returns the size of each file.
func (c Contents) Sizes() map[string]int64 { return c.view.Sizes() }

// ReadAt is as in io.ReaderAt, for the file of that name.
func (c Contents) ReadAt(ctx context.Context, name string, p []byte, offset int64) (int, error) {
	return c.view.ReadAt(ctx, name, p, offset)
}

// SavedSize returns the size that a file has in the snapshot below, or 0 if it is new.
func (c Contents) SavedSize(name string) int64 { return c.view.BaseSizes()[name] }

// ReadSaved fills p from the file in the snapshot below.
func (c Contents) ReadSaved(ctx context.Context, name string, p []byte, offset int64) error {
	return c.view.Base().ReadAt(ctx, name, p, offset)
}

// IsChanged reports whether a file is new, or has been written, punched or resized since the snapshot below.
func (c Contents) IsChanged(name string) bool {
	size, _ := c.view.Size(name)
	if saved, isSaved := c.view.BaseSizes()[name]; !isSaved || saved != size {
		return true
	}
	for piece := range c.view.Pieces(name, 0, size) {
		if piece.Kind != overlay.Inherited {
			return true
		}
	}
	return false
}
