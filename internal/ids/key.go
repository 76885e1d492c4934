package ids

import (
	"fmt"
	"strconv"
	"strings"
)

// A Repository is the random name that a repository got when it was made.
type Repository string

// HashPrefixes is how many key prefixes a shard's objects are spread over, because
// S3 limits the request rate of each prefix.
const HashPrefixes = len(alphabet)

// HashPrefix returns which of its shard's prefixes the layer's object is under.
func (l Layer) HashPrefix() int {
	const goldenRatio = 0x9e3779b97f4a7c15 // Multiplying by this scatters consecutive serials evenly.
	return int(l.Serial * goldenRatio >> 59)
}

// ShardPrefix returns the start of the keys of one shard.
func (r Repository) ShardPrefix(shard Shard) string { return string(r.appendShard(nil, shard)) }

func (r Repository) appendShard(b []byte, shard Shard) []byte {
	b = append(b, "layers/"...)
	b = append(b, r...)
	b = append(b, '/')
	b = strconv.AppendUint(b, uint64(shard), 10)
	return append(b, '/')
}

// Prefix returns the start of the keys of one shard and one hash prefix. Under it, the keys sort by
// serial.
func (r Repository) Prefix(shard Shard, hashPrefix int) string {
	return string(r.AppendPrefix(nil, shard, hashPrefix))
}

// AppendPrefix appends Prefix to b.
func (r Repository) AppendPrefix(b []byte, shard Shard, hashPrefix int) []byte {
	return append(r.appendShard(b, shard), alphabet[hashPrefix], '/')
}

// Key returns the key of the layer's first object. Most layers have only that one.
func (r Repository) Key(l Layer) string { return string(r.AppendKey(make([]byte, 0, 64), l)) }

// AppendKey appends Key to b.
func (r Repository) AppendKey(b []byte, l Layer) []byte {
	return l.Append(r.AppendPrefix(b, l.Shard, l.HashPrefix()))
}

// MaxParts is the most objects that one layer can have.
const MaxParts = 512

// The parts of a spread layer take turns among SpreadPrefixes hash prefixes, which are spreadStride apart. So
// a crowd of hosts that all read one layer is not held to the request rate of one prefix.
const (
	SpreadPrefixes = 8
	spreadStride   = HashPrefixes / SpreadPrefixes
	// spreadParts is added to the numbers of such parts, so that a key shows by itself where it belongs.
	spreadParts = 1000
)

// CanSpread reports whether all of a spread layer's prefixes are in its own bucket, if a repository has so many.
func CanSpread(buckets int) bool { return spreadStride%buckets == 0 }

// PartNumber returns the number that is in the key of a layer's object n. The first is 0.
func PartNumber(n int, isSpread bool) int {
	if isSpread && n > 0 {
		return spreadParts + n
	}
	return n
}

// SpreadPrefix returns the hash prefix of object n of the layer, if that is spread.
func (l Layer) SpreadPrefix(n int) int { return spreadPrefix(l.HashPrefix(), n) }

func spreadPrefix(first, n int) int { return (first + n*spreadStride) % HashPrefixes }

// PartKey returns the key of the layer's object with a PartNumber. Under one
// prefix, the keys of a layer sort next to each other.
func (r Repository) PartKey(l Layer, number int) string { return KeyOfPart(r.Key(l), number) }

// KeyOfPart is PartKey for a caller that has the key of the layer's first object.
func KeyOfPart(key string, number int) string {
	if number == 0 {
		return key
	}
	part := fmt.Appendf(nil, "%s.%03d", key, number)
	if at := strings.LastIndexByte(key, '/') - 1; number > spreadParts && at >= 0 {
		part[at] = alphabet[spreadPrefix(strings.IndexByte(alphabet, key[at]), number-spreadParts)]
	}
	return string(part)
}

// ParseKey returns the layer of this repository that has an object with exactly this key.
func (r Repository) ParseKey(key string) (Layer, bool) {
	name, suffix, _ := strings.Cut(key[strings.LastIndexByte(key, '/')+1:], ".")
	l, err := ParseLayer(name)
	number, _ := strconv.Atoi(suffix) // If the number is malformed, the comparison below fails.
	n := number
	if number > spreadParts {
		n -= spreadParts
	}
	return l, err == nil && n >= 0 && n < MaxParts && r.PartKey(l, number) == key
}

// Bucket returns which of a repository's n buckets has the layer's objects.
func (l Layer) Bucket(n int) int { return l.HashPrefix() % n }
