package layer

import (
	"slices"

	"github.com/klauspost/compress/s2"
)

// isNoise guesses whether some blocks are incompressible, in a fifth of the time that zstd takes to
// find out. A wrong guess costs only space.
func isNoise(blocks []byte) bool {
	if !evenlySpread(blocks) {
		return false
	}
	// The estimator skips ahead faster and faster while it finds no matches, so we restart it every
	// 64 KiB.
	for piece := range slices.Chunk(blocks, 64<<10) {
		if s2.EstimateBlockSize(piece) > 0 {
			return false
		}
	}
	return true
}

// evenlySpread reports whether a sample of the bytes looks uniformly random: two of its bytes are
// equal hardly more often than by chance.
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
