// Package parts has the checksum of a layer that is stored in parts. It is the SHA-256 of the
// parts' SHA-256s, so parts are hashed and verified in parallel.
package parts

import (
	"crypto/sha256"
	"hash"
)

// Count returns how many parts a layer has. Only the last may be short.
func Count(size, partSize int64) int { return int((size + partSize - 1) / partSize) }

// Range returns where part i is. The first is 0.
func Range(size, partSize int64, i int) (offset, length int64) {
	offset = int64(i) * partSize
	return offset, min(partSize, size-offset)
}

// Join returns a layer's checksum, given those of its parts.
func Join(sums [][sha256.Size]byte) [sha256.Size]byte {
	var all []byte
	for _, sum := range sums {
		all = append(all, sum[:]...)
	}
	return sha256.Sum256(all)
}

// A Hash finds a layer's checksum from its bytes, in order.
type Hash struct {
	partSize, filled int64
	part             hash.Hash
	sums             [][sha256.Size]byte
}

// NewHash takes a partSize of 0 for a layer in one piece, whose checksum is its SHA-256.
func NewHash(partSize int64) *Hash { return &Hash{partSize: partSize, part: sha256.New()} }

// Write never fails.
func (h *Hash) Write(p []byte) (int, error) {
	total := len(p)
	for h.partSize > 0 && int64(len(p)) > h.partSize-h.filled {
		n := h.partSize - h.filled
		h.part.Write(p[:n])
		h.sums = append(h.sums, [sha256.Size]byte(h.part.Sum(nil)))
		h.part.Reset()
		p = p[n:]
		h.filled = 0
	}
	h.part.Write(p)
	h.filled += int64(len(p))
	return total, nil
}

// Sum returns the checksum of what was written so far.
func (h *Hash) Sum() [sha256.Size]byte {
	last := [sha256.Size]byte(h.part.Sum(nil))
	if h.partSize == 0 {
		return last
	}
	return Join(append(h.sums, last))
}
