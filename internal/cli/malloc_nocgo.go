//go:build !cgo

package cli

// Releases are built without cgo, so that Pebble keeps its cache on Go's heap. With cgo it calls
// C's allocator while it holds the cache's locks, and readers then queue behind a holder that
// has lost its processor (journal/cache-without-cgo.md).
const pebbleUsesGoHeap = true
