package parts

import (
	"crypto/sha256"
	"slices"
	"testing"
)

func TestAHashAgreesWithItsParts(t *testing.T) {
	for size := 1; size <= 13; size++ {
		data := []byte("thirteen byte")[:size]
		var sums [][sha256.Size]byte
		for i := range Count(int64(size), 4) {
			offset, length := Range(int64(size), 4, i)
			sums = append(sums, sha256.Sum256(data[offset:offset+length]))
		}
		for step := 1; step <= size; step++ {
			split := NewHash(4)
			whole := NewHash(0)
			for piece := range slices.Chunk(data, step) {
				split.Write(piece)
				whole.Write(piece)
				split.Sum() // asking must not disturb it
			}
			if split.Sum() != Join(sums) || whole.Sum() != sha256.Sum256(data) {
				t.Errorf("%d bytes, %d at a time: a wrong checksum", size, step)
			}
		}
	}
}
