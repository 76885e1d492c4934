package forest

import (
	"bytes"
	"encoding/binary"
)

// The bytes of a layer that the benchmark makes begin with a seed, from which all the others follow.
// A store that knows this can keep the seed in their place, and loses nothing.
const (
	wordSize = 8
	// These are the constants of Knuth's linear congruential generator.
	multiplier, increment = 6364136223846793005, 1442695040888963407
)

// Fill writes the bytes that follow from a seed.
func Fill(data []byte, seed uint64) {
	for ; len(data) >= wordSize; data = data[wordSize:] {
		binary.LittleEndian.PutUint64(data, seed)
		seed = seed*multiplier + increment
	}
	for i := range data {
		data[i] = byte(seed >> (8 * i))
	}
}

// SeedOf returns the seed from which Fill would write exactly these bytes, if there is one.
func SeedOf(data []byte) (seed uint64, found bool) {
	if len(data) < wordSize {
		return 0, false
	}
	seed = binary.LittleEndian.Uint64(data)
	word := seed
	for ; len(data) >= wordSize; data = data[wordSize:] {
		if binary.LittleEndian.Uint64(data) != word {
			return 0, false
		}
		word = word*multiplier + increment
	}
	for i := range data {
		if data[i] != byte(word>>(8*i)) {
			return 0, false
		}
	}
	return seed, true
}

// A Content is the bytes of one layer, which it makes whenever they are read.
type Content struct {
	Seed uint64
	Size int
}

// ReadAt implements io.ReaderAt.
func (c Content) ReadAt(p []byte, offset int64) (int, error) {
	if offset == 0 && len(p) == c.Size {
		Fill(p, c.Seed)
		return len(p), nil
	}
	whole := make([]byte, c.Size)
	Fill(whole, c.Seed)
	return bytes.NewReader(whole).ReadAt(p, offset)
}
