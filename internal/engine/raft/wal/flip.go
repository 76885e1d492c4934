package wal

import (
	"hash/crc32"
	"math/bits"
)

// A power cut leaves whole sectors of a batch unwritten, so a batch that is wrong in just
// one bit was not torn. That tells the two apart when the cut has also left lastSync behind.

// offByOneBit reports whether one flipped bit, in the data or in its checksum, explains
// why they disagree. A CRC is linear, so each bit of the data changes it by a fixed value.
// The values of neighbouring bits are one step of the CRC's shift register apart.
func offByOneBit(data []byte, checksum uint32) bool {
	difference := crc32.Checksum(data, castagnoli) ^ checksum
	change := uint32(1)
	for range 8 * len(data) {
		change = change>>1 ^ change&1*crc32.Castagnoli
		if change == difference {
			return true
		}
	}
	return bits.OnesCount32(difference) == 1
}

// tableHasFlipped reports whether data begins with a header and a table that are wrong in one bit.
func tableHasFlipped(data []byte, salt uint64) bool {
	if len(data) < headerSize || bits.OnesCount64(be.Uint64(data[4:])^salt) > 1 {
		return false
	}
	// The bit may be in the count, which says how much the checksum covers.
	count := be.Uint32(data[20:])
	counts := []uint32{count}
	for bit := range 32 {
		counts = append(counts, count^1<<bit)
	}
	for _, count := range counts {
		size := headerSize + rowSize*int(count)
		if size <= min(len(data), maxFlippedTable) && offByOneBit(data[4:size], be.Uint32(data)) {
			return true
		}
	}
	return false
}

// maxFlippedTable bounds the search, and with that the chance that a torn table passes for a flipped one.
const maxFlippedTable = 1 << 20
