package volume

import (
	"context"
	"io"

	"github.com/tidemark/tidemark/layer"
)

// Add is Checkpoint.Add for the file as it is now. If it fails, the file may have some of the extents.
// It is for a checkpoint that is under way, and so does not wait to record that there are unsaved changes.
func (f *File) Add(ctx context.Context, extents []layer.Extent, data io.ReaderAt) error {
	return f.v.writerOf(nil, f.name).Copy(ctx, f.name, extents, data)
}
