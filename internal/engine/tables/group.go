package tables

import "hash/maphash"

// A group has the changes of one of an overlay's batches. Most reads are of keys that it has not
// written, so it sets a bit for each key's hash, and searches only if that bit is set.
type group struct {
	forest
	written [1 << keyHashBits / 64]uint64
}

const keyHashBits = 15

type keyHash uint32

var hashSeed = maphash.MakeSeed()

func hashOf(key []byte) keyHash { return keyHash(maphash.Bytes(hashSeed, key) >> (64 - keyHashBits)) }

func newGroup(pages *pool) *group { return &group{forest: forest{pool: pages}} }

// mark must come before a key's first write.
func (g *group) mark(hash keyHash) { g.written[hash/64] |= 1 << (hash % 64) }

func (g *group) find(hash keyHash, key []byte) (change []byte, found bool) {
	if g.written[hash/64]&(1<<(hash%64)) == 0 {
		return nil, false
	}
	return g.get(key)
}

func (g *group) clear() {
	g.forest.clear()
	clear(g.written[:])
}
