//go:build !cgo

package layer

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The options are constant and valid, so the constructor cannot fail.
var encoder = sync.OnceValue(func() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(true),
		zstd.WithWindowSize(MaxChunkSize), zstd.WithEncoderConcurrency(cores()))
	return e
})

// A compressor uses the Go library, which is always quick because it is too slow for more.
type compressor struct{}

// compress returns a frame with a checksum of the data, in the memory of buf if that has room.
func (*compressor) compress(buf, data []byte, _ effort) ([]byte, error) {
	return encoder().EncodeAll(data, buf[:0]), nil
}
