//go:build cgo

package layer

import (
	"encoding/binary"

	"github.com/DataDog/zstd"
	"github.com/cespare/xxhash/v2"
)

// A compressor uses libzstd, which takes about half the time of the Go library. Untrusted frames are still decoded in Go.
type compressor struct{ context zstd.Ctx }

// compress returns a frame with a checksum of the data, in the memory of buf if that has room.
func (c *compressor) compress(buf, data []byte, e effort) ([]byte, error) {
	if c.context == nil {
		c.context = zstd.NewCtx()
	}
	levels := [...]int{quick: 1, thorough: 3}
	frame, err := c.context.CompressLevel(buf, data, levels[e])
	if err != nil {
		return nil, err
	}
	// The binding cannot ask for a checksum. It is a flag in the frame's header, and four bytes at its end (RFC 8878).
	const descriptor, hasChecksum = 4, 1 << 2
	frame[descriptor] |= hasChecksum
	return binary.LittleEndian.AppendUint32(frame, uint32(xxhash.Sum64(data))), nil
}
