package overlay

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/layer"
)

// This file has all reads of a delta's data, and keeps the sums of its blocks. A block's sum is that
// of its bytes as a reader sees them, with zeros past the end of the file.

// readData reads written blocks, and checks them.
func (d *delta) readData(p []byte, offset int64) error {
	start := layer.RoundDown(offset)
	length := layer.RoundUp(offset+int64(len(p))) - start
	if length == int64(len(p)) {
		return d.readBlocks(p, start)
	}
	blocks := make([]byte, length)
	err := d.readBlocks(blocks, start)
	copy(p, blocks[offset-start:])
	return err
}

// readBlocks takes the lock changing only after a mismatch, which may mean no more than that a
// write, a hole or a truncation has overtaken the read.
func (d *delta) readBlocks(p []byte, start int64) error {
	if !d.sums.kept() {
		return d.readAndAskKernel(p, start)
	}
	if err := d.readUnchecked(p, start); err != nil {
		return err
	}
	pairs, err := d.sums.read(start/blockSize, len(p)/blockSize)
	if err != nil || acceptsAll(pairs, p) {
		return err
	}
	d.changing.Lock()
	defer d.changing.Unlock()
	return d.readLocked(p, start)
}

func acceptsAll(pairs []pair, blocks []byte) bool {
	for i, p := range pairs {
		if !p.accepts(sumOfBlock(blocks[i*blockSize:][:blockSize])) {
			return false
		}
	}
	return true
}

// readLocked reads whole blocks for the holder of the lock changing, to whom a mismatch is damage.
// Blocks that are not written read as zeros.
func (d *delta) readLocked(p []byte, start int64) error {
	if !d.sums.kept() {
		return d.readAndAskKernel(p, start)
	}
	if err := d.readUnchecked(p, start); err != nil {
		return err
	}
	pairs, err := d.sums.read(start/blockSize, len(p)/blockSize)
	if err != nil {
		return err
	}
	for i, pair := range pairs {
		block := p[i*blockSize:][:blockSize]
		at := start + int64(i)*blockSize
		if !d.isStored(at) {
			clear(block)
		} else if !pair.accepts(sumOfBlock(block)) {
			return d.dir.markDamaged(fmt.Errorf("the disk has lost what was written to %q at byte %d", d.name, at))
		}
	}
	return nil
}

// isStored reports whether the data file has a block, or fragments of it. It is for the holder of the lock changing.
func (d *delta) isStored(start int64) bool {
	return start < d.header.Size && (d.blocks.kind(start/blockSize) == Written || d.hasFragments(start))
}

func (d *delta) readUnchecked(p []byte, start int64) error {
	within := max(0, min(int64(len(p)), d.currentHeader().Size-start))
	n, err := d.data.ReadAt(p[:within], start)
	clear(p[n:])
	if err == io.EOF {
		return nil // a truncation has overtaken the read, or else the sums will tell
	}
	return err
}

// readAndAskKernel is the best that can be done for a delta that has no sums.
func (d *delta) readAndAskKernel(p []byte, start int64) error {
	err := d.readUnchecked(p, start)
	return cmp.Or(d.checkWriteback(d.data), err)
}

// checkWriteback asks the kernel whether it has failed to write some of the delta's files to the
// disk, in which case it may have dropped those bytes.
func (d *delta) checkWriteback(files ...*os.File) error {
	d.asking.Lock()
	defer d.asking.Unlock()
	for _, file := range files {
		err := d.writebackError(file)
		if isFailedWriteback(err) {
			return d.dir.markDamaged(fmt.Errorf("%s could not be written to the disk: %w", file.Name(), err))
		}
	}
	return d.dir.damage() // the kernel may have told another caller
}

func isFailedWriteback(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT)
}

// writebackError starts no write, unless there is no other way to find a loss. Overlayfs passes the
// error on only to a flush.
func (d *delta) writebackError(file *os.File) error {
	if d.onOverlayfs && !d.sums.kept() {
		return unix.Fdatasync(int(file.Fd()))
	}
	return unix.SyncFileRange(int(file.Fd()), 0, 1, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
}

// isOnOverlayfs says yes if it cannot tell.
func isOnOverlayfs(file *os.File) bool {
	var stat unix.Statfs_t
	err := unix.Fstatfs(int(file.Fd()), &stat)
	return err != nil || stat.Type == unix.OVERLAYFS_SUPER_MAGIC
}

// changeBytes calls change, after which a range must read as p, and keeps the sums of its blocks.
// The other bytes of a block that is not written yet are in partial, or else are zeros.
func (d *delta) changeBytes(p []byte, offset int64, partial fetched, change func() error) error {
	if !d.sums.kept() {
		return change()
	}
	start := layer.RoundDown(offset)
	end := offset + int64(len(p))
	pairs, err := d.sums.read(start/blockSize, int((layer.RoundUp(end)-start)/blockSize))
	if err != nil {
		return err
	}
	for i := range pairs {
		at := start + int64(i)*blockSize
		part := p[max(0, at-offset):min(int64(len(p)), at+blockSize-offset)]
		pairs[i], err = d.nextPair(pairs[i], at, part, max(0, offset-at), partial[at])
		if err != nil {
			return err
		}
	}
	return d.sums.around(start/blockSize, pairs, change)
}

// nextPair returns a block's sums before and after a part of it is replaced. The bytes that stay are
// checked first, or the new sum would vouch for their damage.
func (d *delta) nextPair(present pair, start int64, part []byte, skip int64, inherited []byte) (pair, error) {
	written := d.isStored(start)
	inDoubt := written && present.before != present.after
	block := part
	if len(part) < blockSize || inDoubt {
		block = make([]byte, blockSize)
		copy(block, inherited)
		if written {
			if err := d.readLocked(block, start); err != nil {
				return pair{}, err
			}
			present.after = sumOfBlock(block)
		}
		copy(block[skip:], part)
	}
	after := sumOfBlock(block)
	if !written {
		return pair{after, after}, nil
	}
	return pair{present.after, after}, nil
}
