package rows

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark/tidemark/internal/engine"
)

// A checkpoint's file is a header and then pages. Each page is an engine.Batch, and applying them in
// order gives the rows. A page begins with its length, that length's complement, and the checksum of
// all pages so far. The header is written last.

const (
	checkpointMagic = "tidemark rows 1\n"
	pageHeaderSize  = 12
	// Writing back every so many bytes keeps the final sync of a file from delaying the logs' syncs.
	writeBackBytes = 512 << 10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	headerSize = len(summary{}.header())
)

// A summary is what a checkpoint's header says. Its fields are stored.
type summary struct {
	Index  uint64   // of the last entry that the rows include
	Moved  lastMove // the cold rows must have had this move; zero if they are not needed
	Memory uint64   // about how much the rows take
	Size   uint64   // of the file
	Sum    uint32   // of all pages
}

func (s summary) header() []byte {
	data, _ := binary.Append([]byte(checkpointMagic), be, s) // it cannot fail for numbers
	return be.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// A checkpointWriter writes a new file. The caller fills in the first three fields of its summary.
type checkpointWriter struct {
	summary
	file    vfs.File
	page    *engine.Batch // it begins with room for its header
	proceed func() error  // is asked before each page is written
}

func (r *Rows) createCheckpoint(path string, pace func(uint64) error) (*checkpointWriter, error) {
	r.opts.Breaker.Fence()
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	w := &checkpointWriter{
		summary: summary{Size: uint64(headerSize)},
		file:    vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes, NoSyncOnClose: true}),
		page:    engine.BatchOf(make([]byte, pageHeaderSize)),
		proceed: func() error { return errors.Join(pace(pageBytes), r.stopped(), r.opts.Room.Disk(0)) },
	}
	if _, err := w.file.Write(make([]byte, headerSize)); err != nil {
		return nil, errors.Join(err, w.file.Close())
	}
	return w, nil
}

func (w *checkpointWriter) add(op engine.Op, key, value []byte) error {
	w.page.Add(op, key, value)
	if len(w.page.Bytes()) < pageBytes {
		return nil
	}
	if err := w.proceed(); err != nil {
		return err
	}
	return w.writePage()
}

func (w *checkpointWriter) writePage() error {
	page := w.page.Bytes()
	size := uint32(len(page) - pageHeaderSize)
	w.Sum = crc32.Update(w.Sum, castagnoli, page[pageHeaderSize:])
	w.Size += uint64(len(page))
	be.AppendUint32(be.AppendUint32(be.AppendUint32(page[:0], size), ^size), w.Sum)
	w.page = engine.BatchOf(page[:pageHeaderSize])
	_, err := w.file.Write(page)
	return err
}

// finish closes the file. It first completes it and syncs it, unless the caller has failed.
func (w *checkpointWriter) finish(err error) error {
	if err == nil {
		err = w.writePage()
	}
	if err == nil {
		_, err = w.file.WriteAt(w.header(), 0)
	}
	if err == nil {
		err = w.file.Sync()
	}
	return errors.Join(err, w.file.Close())
}

// A checkpointReader is an open file whose header is sound.
type checkpointReader struct {
	summary summary
	file    *os.File
}

func openCheckpoint(path string) (*checkpointReader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	c := &checkpointReader{file: file}
	if err := c.readHeader(); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *checkpointReader) readHeader() error {
	header := make([]byte, headerSize)
	if err := c.read(header); err != nil {
		return err
	}
	_, _ = binary.Decode(header[len(checkpointMagic):], be, &c.summary) // there are enough bytes
	if !slices.Equal(header, c.summary.header()) {
		return c.damaged("has a damaged header, or is from a later version")
	}
	return nil
}

func (c *checkpointReader) read(data []byte) error {
	_, err := io.ReadFull(c.file, data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return c.damaged("has lost its end")
	}
	return err
}

func (c *checkpointReader) damaged(how string) error {
	return fmt.Errorf("%w: %s %s", ErrUnreadable, c.file.Name(), how)
}

// each visits the pages, each of which is valid only during its visit.
func (c *checkpointReader) each(visit func(*engine.Batch) error) error {
	var sum uint32
	var page []byte
	header := make([]byte, pageHeaderSize)
	for at := uint64(headerSize); at < c.summary.Size; at += uint64(pageHeaderSize + len(page)) {
		if err := c.read(header); err != nil {
			return err
		}
		size := be.Uint32(header)
		if be.Uint32(header[4:]) != ^size || uint64(size) > c.summary.Size-at {
			return c.damaged(fmt.Sprint("has a damaged length at byte ", at))
		}
		page = slices.Grow(page[:0], int(size))[:size]
		if err := c.read(page); err != nil {
			return err
		}
		sum = crc32.Update(sum, castagnoli, page)
		if sum != be.Uint32(header[8:]) {
			return c.damaged(fmt.Sprint("has a damaged page at byte ", at))
		}
		if err := visit(engine.BatchOf(page)); err != nil {
			return err
		}
	}
	if sum != c.summary.Sum {
		return c.damaged("has the pages of another checkpoint")
	}
	return nil
}

func (c *checkpointReader) close() { _ = c.file.Close() } // nothing was written
