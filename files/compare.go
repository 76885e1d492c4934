package files

import (
	"bytes"
	"context"
	"errors"
	"os"

	"github.com/tidemark/tidemark/layer"
)

var errDiffers = errors.New("the file differs")

// A comparer takes the writes that would restore a file, and fails with errDiffers at one that would change it.
type comparer struct{ file *os.File }

func (c comparer) WriteAt(wanted []byte, offset int64) (int, error) {
	found := make([]byte, len(wanted))
	n, err := c.file.ReadAt(found, offset)
	if err == nil && !bytes.Equal(found, wanted) {
		err = errDiffers
	}
	return n, err
}

// hasImage reports whether a regular file has the same bytes as an image.
func hasImage(ctx context.Context, path string, chain *layer.Chain, image *layer.Image) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() != image.Size {
		return false, err
	}
	c := comparer{file}
	err = c.compareZeros(ctx, image)
	if err == nil {
		err = fill(ctx, chain, image, c, func(int64) {})
	}
	if errors.Is(err, errDiffers) {
		return false, nil
	}
	return err == nil, err
}

// compareZeros compares the ranges in which the file has data and the image has none.
func (c comparer) compareZeros(ctx context.Context, image *layer.Image) error {
	zeros := make([]byte, layer.MaxChunkSize)
	for at := int64(0); at < image.Size; {
		start, end, err := nextData(c.file, at, image.Size)
		if err != nil {
			return err
		}
		for p := range image.Pieces(start, end-start) {
			for done := int64(0); p.Chunk == nil && done < p.Length; done += layer.MaxChunkSize {
				_, err := c.WriteAt(zeros[:min(layer.MaxChunkSize, p.Length-done)], p.Offset+done)
				if err := errors.Join(err, ctx.Err()); err != nil {
					return err
				}
			}
		}
		at = end
	}
	return nil
}
