package volume

import (
	"context"
	"io"

	"github.com/tidemark/tidemark/layer"
)

// Add is Checkpoint.Add for the file as it is now. If it fails, the file may have some of the extents.
func (f *File) Add(ctx context.Context, extents []layer.Extent, data io.ReaderAt) error {
	buffer := copyBuffers.Get().(*[256 << 10]byte)
	defer copyBuffers.Put(buffer)
	for _, e := range extents {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := f.v.afterChange(copyExtent(ctx, f.v.overlay.Writer, f.name, e, data, buffer[:])); err != nil {
			return err
		}
	}
	return nil
}
