// Package layer is the format of layers that hold files, such as a VM's
// memory, disk and state. docs/reference/layer-format.md describes it byte by byte.
//
// A Builder makes a layer. Open merges a chain of them into Images, any range of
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
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// BlockSize is the unit in which files are compared and stored.
	BlockSize = 4 << 10
	// ChunkSize is how much a Builder compresses together, unless the layer is huge.
	ChunkSize = 16 * BlockSize
	// MaxChunkSize is the most that any chunk decodes to.
	MaxChunkSize = 64 * BlockSize

	// HiddenPrefix begins the names of the files that are Tidemark's own.
	HiddenPrefix = ".tidemark."

	maxFileSize = 1 << 50
	maxBlocks   = 1<<32 - 1
	maxName     = 255
	maxTail     = 256 << 20
	sumSize     = 16
	// sumsPerPage is how many sums of blocks are verified together.
	sumsPerPage = 256

	footerSize = 8
)

var (
	// ErrCorrupt means that stored bytes do not match the checksums that the catalog has for them.
	ErrCorrupt = errors.New("the layer is corrupt")
	// ErrForeign means that a layer was not made by this package, or that a later version of the
	// package made it.
	ErrForeign = errors.New("the layer is not in a known file format")
	// ErrChanged means that a file was written to while a layer was made of it.
	ErrChanged = errors.New("the file changed while it was being read")
	// ErrKey means that a layer is encrypted, and its key is missing or wrong.
	ErrKey = errors.New("the layer's key is missing or wrong")
)

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

// A Sum is the first half of a SHA-256.
type Sum [sumSize]byte

// SumOf returns the sum of some bytes, such as a block.
func SumOf(data []byte) Sum {
	whole := sha256.Sum256(data)
	return Sum(whole[:sumSize])
}

// A descriptor is the information that is encoded in a layer's kind. It starts a chain of
// checksums: the catalog stores the kind, the kind has the sum of the object's tail, and the tail
// has the sums of everything else.
type descriptor struct {
	version2  bool // it has neither pointers nor hot chunks
	encrypted bool
	keyCheck  ids.KeyCheck // if it is encrypted
	tailSum   Sum
	tailSize  int64
	blocks    int64
}

// version is in the kind too, so that a reader refuses a layer before it fetches any of it.
func (d *descriptor) version() string {
	if d.version2 {
		return "2"
	}
	return "3"
}

func (d *descriptor) magic() string { return "TMF" + d.version() }

func (d *descriptor) kindPrefix() string {
	if d.encrypted {
		return "files" + d.version() + "+aes:"
	}
	return "files" + d.version() + ":"
}

func (d *descriptor) kind() string {
	raw := binary.BigEndian.AppendUint32(d.tailSum[:], uint32(d.tailSize))
	raw = binary.BigEndian.AppendUint32(raw, uint32(d.blocks))
	return d.kindPrefix() + base64.RawURLEncoding.EncodeToString(raw) + string(d.keyCheck)
}

func parseKind(kind string) (descriptor, error) {
	d := descriptor{version2: strings.HasPrefix(kind, "files2"), keyCheck: ids.CheckInKind(kind)}
	d.encrypted = d.keyCheck != ""
	text, known := strings.CutPrefix(strings.TrimSuffix(kind, string(d.keyCheck)), d.kindPrefix())
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if !known || err != nil || len(raw) != sumSize+8 {
		return descriptor{}, fmt.Errorf("%w: its kind is %q", ErrForeign, kind)
	}
	d.tailSum = Sum(raw)
	d.tailSize = int64(binary.BigEndian.Uint32(raw[sumSize:]))
	d.blocks = int64(binary.BigEndian.Uint32(raw[sumSize+4:]))
	return d, nil
}

// overhead is what encryption adds to each chunk, to each page of sums and to the index.
func (d *descriptor) overhead() int64 {
	if d.encrypted {
		return encryptionOverhead
	}
	return 0
}

func (d *descriptor) pages() int64 { return (d.blocks + sumsPerPage - 1) / sumsPerPage }

// pageOffset returns the offset of a page within the stored sums. For the page after the last, it
// returns their total size.
func (d *descriptor) pageOffset(page int64) int64 {
	return min(page*sumsPerPage, d.blocks)*sumSize + page*d.overhead()
}

func (d *descriptor) sumsSize() int64 { return d.pageOffset(d.pages()) }

// Sections says how many bytes at the end of a layer's object are its tail, and
// how many before those are the sums of its blocks. Both are 0 for a foreign layer.
func Sections(spec *api.LayerSpec) (sums, tail int64) {
	d, err := parseKind(spec.Kind)
	if err != nil || d.sumsSize()+d.tailSize > spec.Size {
		return 0, 0
	}
	return d.sumsSize(), d.tailSize
}

// CheckName refuses a name that is not safe as the last element of a path.
func CheckName(name string) error {
	if name == "" || name == "." || name == ".." || len(name) > maxName || strings.ContainsAny(name, "/\\\x00") {
		return fmt.Errorf("%q cannot name a file: it needs 1 to %d bytes, and no slashes", name, maxName)
	}
	return nil
}

// CheckNewName is CheckName for a name that is not stored yet, which must also be UTF-8. The API and
// a volume's records can carry no other. Layers with other names stay readable.
func CheckNewName(name string) error {
	if !utf8.ValidString(name) {
		return fmt.Errorf("%q cannot name a file: it is not UTF-8", name)
	}
	return CheckName(name)
}

// RoundDown returns the last block boundary at or before offset.
func RoundDown(offset int64) int64 { return offset &^ (BlockSize - 1) }

// RoundUp returns the first block boundary at or after offset.
func RoundUp(offset int64) int64 { return RoundDown(offset + BlockSize - 1) }

// cores returns how many cores to use. It is capped because each busy core needs memory.
func cores() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU(), 32) }

// The options are constant and valid, so the constructor cannot fail. A zstd frame has a checksum
// of the decoded bytes, which would reveal a bug in the compressor.
var decoder = sync.OnceValue(func() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxChunkSize), zstd.WithDecoderConcurrency(cores()))
	return d
})

// A chunkBuffer is a little larger than any chunk, which lets the decoder copy in larger steps.
type chunkBuffer [MaxChunkSize + 64]byte

var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}
