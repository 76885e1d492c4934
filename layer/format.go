// Package layer is the format of layers that hold files, such as a VM's
// memory, disk and state. docs/layer-format.md describes it byte by byte.
//
// Build makes a layer. Open merges a chain of them into Images, any range of
// which can be read and verified alone.
package layer

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// BlockSize is the unit in which files are compared and stored.
	BlockSize = 4 << 10
	// ChunkSize is the most that is compressed and verified together.
	ChunkSize = 64 * BlockSize

	maxFileSize = 1 << 50
	maxName     = 255
	maxTail     = 256 << 20
	sumSize     = 16

	// The version is in both, so that a reader refuses a layer before it fetches any of it.
	kindPrefix = "files1:"
	magic      = "TMF1"
	footerSize = 4 + len(magic)
)

var (
	// ErrCorrupt means that stored bytes are not what the catalog vouches for.
	ErrCorrupt = errors.New("the layer is corrupt")
	// ErrForeign means that a layer was not made by this package, or by a later version of it.
	ErrForeign = errors.New("the layer is not in a known file format")
	// ErrChanged means that a file was written to while a layer was made of it.
	ErrChanged = errors.New("the file changed while it was being read")
)

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

// A sum is the first half of a SHA-256.
type sum [sumSize]byte

func sumOf(data []byte) sum {
	whole := sha256.Sum256(data)
	return sum(whole[:sumSize])
}

// kindOf names a layer's tail. The catalog keeps the kind, so it vouches for
// the index, which vouches for each chunk.
func kindOf(tail []byte) string {
	s := sumOf(tail)
	return kindPrefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(s[:], uint32(len(tail))))
}

func tailSize(kind string) (int64, error) {
	text, ok := strings.CutPrefix(kind, kindPrefix)
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if !ok || err != nil || len(raw) != sumSize+4 {
		return 0, fmt.Errorf("%w: its kind is %q", ErrForeign, kind)
	}
	return int64(binary.BigEndian.Uint32(raw[sumSize:])), nil
}

// CheckName refuses a name that is not safe as the last element of a path.
func CheckName(name string) error {
	if name == "" || name == "." || name == ".." || len(name) > maxName || strings.ContainsAny(name, "/\\\x00") {
		return fmt.Errorf("%q cannot name a file: it needs 1 to %d bytes, and no slashes", name, maxName)
	}
	return nil
}

// RoundDown returns the last block boundary at or before offset.
func RoundDown(offset int64) int64 { return offset &^ (BlockSize - 1) }

// RoundUp returns the first block boundary at or after offset.
func RoundUp(offset int64) int64 { return RoundDown(offset + BlockSize - 1) }

// cores bounds the memory that goes with each busy core.
func cores() int { return min(runtime.GOMAXPROCS(0), 32) }

// The options are constant and valid, so neither constructor can fail.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(ChunkSize), zstd.WithEncoderConcurrency(cores()))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(ChunkSize), zstd.WithDecoderConcurrency(cores()))
		return d
	})
)

var chunkBuffers = sync.Pool{New: func() any { return new([ChunkSize]byte) }}
