package layer

import (
	"slices"

	"github.com/klauspost/compress/s2"
)

// isNoise guesses that zstd would not shrink some blocks, in a fifth of the time
// that it takes to find out. A wrong guess costs only space.
func isNoise(blocks []byte) bool {
	if !evenlySpread(blocks) {
		return false
	}
	// The search takes ever longer strides while it finds nothing, so it starts afresh now and then.
	for piece := range slices.Chunk(blocks, 64<<10) {
		if s2.EstimateBlockSize(piece) > 0 {
			return false
		}
	}
	return true
}

// evenlySpread reports whether, in a sample, two bytes are equal hardly more often than by chance.
func evenlySpread(blocks []byte) bool {
	var seen [256]int
	var bytes, pairs, equal int
	for piece := range slices.Chunk(blocks, BlockSize/4) {
		for _, b := range piece[len(piece)/2:][:16] {
			pairs = pairs + bytes
			equal = equal + seen[b]
			bytes = bytes + 1
			seen[b] = seen[b] + 1
		}
	}
	return equal*len(seen) <= pairs+pairs/10
}
