package format4

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sort"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/parts"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/layer"
)

// A layer of the kind "files1:" is its chunks, the sums of its blocks, its index, that index's length in 4 bytes, and "TMF1".
// The index is the number of files, and for each of them, in varints:
//
//	its name; 2 × its size + whether it is whole; the number of its extents
//	for each extent: the blocks since the last; 2 × its blocks + whether it is zeros
//	for each chunk, until those have all the other extents' blocks: its blocks; its stored length; 16 bytes of a sum
//
// A chunk is a zstd frame, unless it is as long as its blocks.
const (
	filesKind   = "files1:"
	magic       = "TMF1"
	footerSize  = 4 + len(magic)
	chunkBlocks = 64
	mostBlocks  = 1 << 38
	mostIndex   = 256 << 20
)

// A converter has the temporary files of one snapshot's new layers.
type converter struct {
	*source
	dir   string
	files []*os.File
}

func (c *converter) newFile() (*os.File, error) {
	f, err := os.CreateTemp(c.dir, "layer")
	if err != nil {
		return nil, err
	}
	c.files = append(c.files, f)
	return f, os.Remove(f.Name())
}

func (c *converter) close() {
	for _, f := range c.files {
		f.Close()
	}
}

// convert returns a layer with the same files in today's format. One of any other kind keeps its bytes.
func (c *converter) convert(ctx context.Context, l oldLayer) (client.Source, error) {
	object, err := c.newFile()
	if err == nil {
		err = store.Patiently(ctx, func() error { return c.download(ctx, l, object) })
	}
	if err != nil {
		return client.Source{}, err
	}
	if !strings.HasPrefix(l.kind, filesKind) {
		return client.SplitAbove(ctx, l.kind, object, l.size, client.DefaultPartSize)
	}
	blocks, err := c.newFile()
	if err != nil {
		return client.Source{}, err
	}
	inputs, err := unpack(object, l.size, blocks)
	if errors.Is(err, errMalformed) {
		err = fmt.Errorf("%w: %v: %w", errLost, l.id, err)
	}
	if err != nil {
		return client.Source{}, err
	}
	builder := layer.Builder{Workers: 4, NewScratch: func() (layer.Scratch, error) { return c.newFile() }}
	built, err := builder.Build(ctx, inputs...)
	if err != nil {
		return client.Source{}, err
	}
	return client.SplitAbove(ctx, built.Kind, built, built.Size, client.DefaultPartSize)
}

// download checks the whole object, so the sums inside it need not be.
func (c *converter) download(ctx context.Context, l oldLayer, to *os.File) error {
	body, err := c.buckets[l.id.Bucket(len(c.buckets))].Open(ctx, c.repository.Key(l.id))
	if errors.Is(err, s3.ErrMissing) {
		return fmt.Errorf("%w: %v is missing", errLost, l.id)
	}
	if err != nil {
		return err
	}
	defer body.Close()
	hash := parts.NewHash(l.partSize)
	size, err := io.Copy(io.MultiWriter(io.NewOffsetWriter(to, 0), hash), body)
	if err == nil && (size != l.size || hash.Sum() != l.sum) {
		return fmt.Errorf("%w: %v is damaged", errLost, l.id)
	}
	return err
}

// An unpacker writes the blocks of a layer's files to one file, end to end.
type unpacker struct {
	index   reader
	chunks  io.Reader
	decoder *zstd.Decoder
	blocks  *os.File
	written int64
}

func unpack(object io.ReaderAt, size int64, blocks *os.File) (inputs []layer.Input, _ error) {
	index, err := readIndex(object, size)
	if err != nil {
		return nil, err
	}
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(chunkBlocks*layer.BlockSize)) // its options are valid
	defer decoder.Close()
	u := unpacker{index: reader{rest: index}, chunks: io.NewSectionReader(object, 0, size), decoder: decoder, blocks: blocks}
	for range u.index.upTo(uint64(len(index))) {
		input, err := u.file()
		if err != nil {
			return nil, err
		}
		inputs = append(inputs, input)
	}
	return inputs, u.index.err
}

func readIndex(object io.ReaderAt, size int64) ([]byte, error) {
	end := size - int64(footerSize)
	if end < 0 {
		return nil, errMalformed
	}
	footer := make([]byte, footerSize)
	if _, err := object.ReadAt(footer, end); err != nil {
		return nil, err
	}
	length := int64(binary.BigEndian.Uint32(footer))
	if string(footer[4:]) != magic || length > min(end, mostIndex) {
		return nil, errMalformed
	}
	index := make([]byte, length)
	_, err := object.ReadAt(index, end-length)
	return index, err
}

func (u *unpacker) file() (layer.Input, error) {
	r := &u.index
	content := &content{blocks: u.blocks}
	in := layer.Input{Name: r.text(), Data: content}
	flagged := r.upTo(2*mostBlocks*layer.BlockSize + 1)
	in.Size, in.Whole = int64(flagged>>1), flagged&1 == 1
	end, stored := int64(0), u.written
	for range r.upTo(uint64(len(r.rest))) {
		start := end + layer.BlockSize*int64(r.upTo(mostBlocks))
		flagged := r.upTo(2*mostBlocks + 1)
		end = start + layer.BlockSize*int64(flagged>>1)
		extent := layer.Extent{Offset: start, Length: min(end, in.Size) - start, Zero: flagged&1 == 1}
		if extent.Length <= 0 {
			return in, errMalformed
		}
		in.Extents = append(in.Extents, extent)
		if !extent.Zero {
			content.runs = append(content.runs, run{start, end, stored})
			stored += end - start
		}
	}
	for u.written < stored {
		if err := u.chunk(min(chunkBlocks, (stored-u.written)/layer.BlockSize)); err != nil {
			return in, err
		}
	}
	return in, r.err
}

func (u *unpacker) chunk(mostBlocks int64) (err error) {
	size := layer.BlockSize * u.index.upTo(uint64(mostBlocks))
	data := make([]byte, u.index.upTo(size))
	u.index.fill(make([]byte, sha256.Size/2))
	if _, err := io.ReadFull(u.chunks, data); err == io.EOF || err == io.ErrUnexpectedEOF {
		return errMalformed
	} else if err != nil {
		return err
	}
	if uint64(len(data)) < size {
		data, err = u.decoder.DecodeAll(data, nil)
	}
	if err != nil || size == 0 || uint64(len(data)) != size {
		return errMalformed
	}
	u.written += int64(size)
	_, err = u.blocks.Write(data)
	return err
}

// A run is a range of a file, and where its bytes are among the unpacked blocks.
type run struct{ start, end, at int64 }

// A content reads one file from the unpacked blocks. What the layer does not have reads as zeros.
type content struct {
	blocks io.ReaderAt
	runs   []run
}

func (c *content) ReadAt(p []byte, offset int64) (int, error) {
	clear(p)
	end := offset + int64(len(p))
	first := sort.Search(len(c.runs), func(i int) bool { return c.runs[i].end > offset })
	for _, r := range c.runs[first:] {
		from, to := max(r.start, offset), min(r.end, end)
		if from >= to {
			break
		}
		if _, err := c.blocks.ReadAt(p[from-offset:to-offset], r.at+from-r.start); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}
