package ids

import (
	"strconv"
	"strings"
)

// A Repository is the random name that a repository got when it was made.
type Repository string

// Spreads is how many key prefixes a shard's objects are spread over, because
// S3 limits the request rate of each prefix.
const Spreads = len(alphabet)

// Spread returns which of its shard's prefixes the layer's object is under.
func (l Layer) Spread() int {
	const goldenRatio = 0x9e3779b97f4a7c15 // scatters consecutive serials evenly
	return int(l.Serial * goldenRatio >> 59)
}

// ShardPrefix returns the start of the keys of one shard.
func (r Repository) ShardPrefix(shard Shard) string {
	return "layers/" + string(r) + "/" + strconv.Itoa(int(shard)) + "/"
}

// Prefix returns the start of the keys of one shard and spread. Under it,
// keys sort by serial.
func (r Repository) Prefix(shard Shard, spread int) string {
	return r.ShardPrefix(shard) + alphabet[spread:spread+1] + "/"
}

// Key returns the key of the layer's object.
func (r Repository) Key(l Layer) string { return r.Prefix(l.Shard, l.Spread()) + l.String() }

// ParseKey returns the layer of this repository that has exactly this key.
func (r Repository) ParseKey(key string) (Layer, bool) {
	l, err := ParseLayer(key[strings.LastIndexByte(key, '/')+1:])
	return l, err == nil && r.Key(l) == key
}

// Bucket returns which of a repository's n buckets has the layer's object.
func (l Layer) Bucket(n int) int { return l.Spread() % n }
