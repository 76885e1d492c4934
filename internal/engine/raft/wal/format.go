package wal

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A file of the log is a sequence of batches, each of which was written with one call and then
// synced. A batch begins on a block boundary, so that writing it never touches a block that an
// earlier sync has made durable. It consists of:
//
//	checksum  4 bytes, of the rest of the header and of the table
//	salt      8 bytes, the file's name, which tells this use of the file from earlier ones
//	number    8 bytes, higher than that of any earlier batch
//	count     4 bytes
//	table     for each chunk, its run, segment, position, size and checksum
//	data      the chunks' bytes
const (
	blockSize  = 4096
	headerSize = 24
	rowSize    = 32
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	be         = binary.BigEndian
)

// A chunk is some bytes of one segment of a stream.
type chunk struct {
	run      uint64
	segment  uint64 // the position at which the segment begins
	position uint64
	data     []byte
	damaged  bool // it was read back with a wrong checksum
	flipped  bool // one flipped bit explains that
}

func (c chunk) end() uint64 { return c.position + uint64(len(c.data)) }

type batch struct {
	number uint64
	chunks []chunk
}

func (b batch) damaged() bool {
	return slices.ContainsFunc(b.chunks, func(c chunk) bool { return c.damaged })
}

func wholeBlocks(size int) int { return (size + blockSize - 1) / blockSize * blockSize }

// size returns how many bytes encode needs.
func (b batch) size() int {
	size := headerSize + rowSize*len(b.chunks)
	for _, c := range b.chunks {
		size += len(c.data)
	}
	return wholeBlocks(size)
}

// encode fills a buffer of the batch's size.
func (b batch) encode(buffer []byte, salt uint64) {
	out := buffer[:4]
	out = be.AppendUint64(out, salt)
	out = be.AppendUint64(out, b.number)
	out = be.AppendUint32(out, uint32(len(b.chunks)))
	for _, c := range b.chunks {
		out = be.AppendUint64(out, c.run)
		out = be.AppendUint64(out, c.segment)
		out = be.AppendUint64(out, c.position)
		out = be.AppendUint32(out, uint32(len(c.data)))
		out = be.AppendUint32(out, crc32.Checksum(c.data, castagnoli))
	}
	be.PutUint32(out, crc32.Checksum(out[4:], castagnoli))
	for _, c := range b.chunks {
		out = append(out, c.data...)
	}
	clear(buffer[len(out):])
}

// decodeBatch reads the batch at the start of data. The size is 0 if there is no
// intact header and table there.
func decodeBatch(data []byte, salt uint64) (b batch, size int) {
	if len(data) < headerSize || be.Uint64(data[4:]) != salt {
		return batch{}, 0
	}
	size = headerSize + rowSize*int(be.Uint32(data[20:]))
	if size > len(data) || crc32.Checksum(data[4:size], castagnoli) != be.Uint32(data) {
		return batch{}, 0
	}
	b.number = be.Uint64(data[12:])
	for row := range slices.Chunk(data[headerSize:size], rowSize) {
		c := chunk{run: be.Uint64(row), segment: be.Uint64(row[8:]), position: be.Uint64(row[16:]), damaged: true}
		end := size + int(be.Uint32(row[24:]))
		if end <= len(data) {
			c.data = data[size:end:end]
			c.damaged = crc32.Checksum(c.data, castagnoli) != be.Uint32(row[28:])
			c.flipped = c.damaged && offByOneBit(c.data, be.Uint32(row[28:]))
		}
		b.chunks = append(b.chunks, c)
		size = end
	}
	return b, wholeBlocks(size)
}

// contents is what can be read from one file.
type contents struct {
	batches []batch
	// unreadableBefore is the number of the last batch that follows one whose table is damaged, or 0.
	unreadableBefore uint64
	// flipped says that the faulty batch at the end was written whole, and so may have been synced.
	flipped bool
}

// last returns the number of the last intact batch, or 0.
func (c contents) last() uint64 {
	if len(c.batches) == 0 {
		return 0
	}
	return c.batches[len(c.batches)-1].number
}

// decodeFile reads a file's batches, and distinguishes a torn last write from damage. A batch is
// written only after the one before it has been synced. So a faulty batch with no other after it
// may never have been synced, and is left out. A faulty batch that has another after it was synced,
// and so is damaged.
func decodeFile(data []byte, salt uint64) (found contents) {
	skipped := false
	end := 0 // of the last batch with an intact table
	for offset := 0; offset < len(data); {
		b, size := decodeBatch(data[offset:], salt)
		if size == 0 {
			skipped = true
			offset += blockSize
			continue
		}
		if skipped {
			found.unreadableBefore = b.number
			skipped = false
		}
		found.batches = append(found.batches, b)
		offset += size
		end = min(offset, len(data))
	}
	found.flipped = tableHasFlipped(data[end:], salt)
	last := len(found.batches) - 1
	if last >= 0 && found.batches[last].damaged() {
		found.flipped = found.flipped || slices.ContainsFunc(found.batches[last].chunks, func(c chunk) bool { return c.flipped })
		found.batches = found.batches[:last]
	}
	return found
}
