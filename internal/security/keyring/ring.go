// Package keyring keeps the cluster's root keys, and derives other keys from them.
//
// Root keys are numbered from 1, and none is ever changed or removed. They are
// stored in the first bucket before they are used, and each node has a copy on its
// disk, so that it can start while the bucket is down. Both copies are wrapped by a
// master key, which is a file on the nodes. docs/how-to/encryption.md describes it all.
package keyring

import (
	"context"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

// A Key is 256 secret bits.
type Key [32]byte

func newKey() Key {
	var key Key
	rand.Read(key[:])
	return key
}

// derive returns a key that reveals nothing about k, or about its keys for other purposes.
func (k Key) derive(purpose string) Key {
	derived, err := hkdf.Expand(sha256.New, k[:], "tidemark: "+purpose, len(k))
	if err != nil {
		panic(err) // only a length of several kilobytes is refused
	}
	return Key(derived)
}

// fingerprint names a key without revealing it.
func (k Key) fingerprint() string {
	derived := k.derive("fingerprint")
	return hex.EncodeToString(derived[:8])
}

// A Version numbers a root key. The first is 1.
type Version uint32

// A Purpose says what a subkey is for. Changing its text changes the subkey.
type Purpose string

// The purposes.
const (
	APIKeys   Purpose = "API keys"
	Cursors   Purpose = "cursors of events"
	LayerKeys Purpose = "layer keys"
	Logs      Purpose = "shards' logs"
	Proofs    Purpose = "proofs of holds"
)

// ErrUnknownVersion means that this node has no root key of that version. Another
// node may have learnt of a new one a few seconds earlier, so it is worth a retry.
var ErrUnknownVersion = errors.New("this node does not have that root key")

// ErrLostVersion is an ErrUnknownVersion that is no longer worth a retry: the bucket's keyring has
// been read since the version was first wanted, and does not have it either.
var ErrLostVersion = fmt.Errorf("%w, nor has the bucket", ErrUnknownVersion)

// A Ring holds the root keys in memory. It is safe for concurrent use.
type Ring struct {
	roots atomic.Pointer[[]Key] // it only grows
	// wrappers has the cipher for layers' keys of each Version that has been used.
	wrappers sync.Map
	// doubt, if it is set, says why the other nodes may not have the current root key.
	doubt atomic.Pointer[error]
	// readsBegun numbers the reads of the bucket's keyring. lastRead is the number of the last one
	// that found no root key for the ring to learn.
	readsBegun, lastRead atomic.Uint64
	// missed has, for each Version that was wanted and unknown, the value of readsBegun at that time.
	missed sync.Map
	// hurry makes the Cache read the bucket's keyring at once. It is nil without a Cache.
	hurry chan struct{}
}

// NewRing returns a ring with the given root keys, the oldest first. A node gets
// its ring from Open, so this is for tests.
func NewRing(first Key, later ...Key) *Ring {
	ring := &Ring{}
	ring.set(append([]Key{first}, later...))
	return ring
}

func (r *Ring) set(roots []Key) { r.roots.Store(&roots) }

func (r *Ring) all() []Key { return *r.roots.Load() }

// CheckShared fails if the other nodes may not have the current root key, and could not get it.
func (r *Ring) CheckShared() error {
	if doubt := r.doubt.Load(); doubt != nil {
		return *doubt
	}
	return nil
}

// BucketLacksNewest reports whether the bucket's keyring was last seen without the current root key.
func (r *Ring) BucketLacksNewest() bool {
	doubt := r.CheckShared()
	return doubt != nil && doubt != errNotCompared
}

// CheckVersion returns ErrUnknownVersion or ErrLostVersion if the ring lacks a root key.
func (r *Ring) CheckVersion(version Version) error {
	lastRead := r.lastRead.Load() // before the lookup, so that the ring has what that read found
	if version >= 1 && version <= r.Current() {
		return nil
	}
	missedAt, _ := r.missed.LoadOrStore(version, r.readsBegun.Load())
	if lastRead > missedAt.(uint64) {
		return fmt.Errorf("%w: version %d", ErrLostVersion, version)
	}
	r.readSoon()
	return fmt.Errorf("%w: version %d", ErrUnknownVersion, version)
}

// awaitsKey reports whether the ring still lacks a root key that it was asked for.
func (r *Ring) awaitsKey() bool {
	for version := range r.missed.Range {
		if version.(Version) > r.Current() {
			return true
		}
	}
	return false
}

// Learns reports whether a Cache adds new root keys to the ring.
func (r *Ring) Learns() bool { return r.hurry != nil }

// readSoon ends the rest of the ring's Cache.
func (r *Ring) readSoon() {
	select {
	case r.hurry <- struct{}{}:
	default:
	}
}

// AwaitNewest waits until the ring has every root key that the bucket had when it was called.
func (r *Ring) AwaitNewest(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*refreshTimeout)
	defer cancel()
	for before := r.readsBegun.Load(); r.Learns() && r.lastRead.Load() <= before; {
		r.readSoon()
		if !clock.Sleep(ctx, 20*time.Millisecond) {
			return errors.New("this node cannot tell which root key is the newest; see tidemark status")
		}
	}
	return nil
}

// Current returns the version to use for whatever is made now. Store it with that
// thing, because the current version can rise at any time.
func (r *Ring) Current() Version { return Version(len(r.all())) }

// Subkey returns the key for a purpose under one root key. It is the same on every
// node and after every restore. It takes about a microsecond, so keep the result.
func (r *Ring) Subkey(purpose Purpose, version Version) (Key, error) {
	roots := r.all()
	if version < 1 || int64(version) > int64(len(roots)) {
		return Key{}, fmt.Errorf("%w: version %d", ErrUnknownVersion, version)
	}
	return roots[version-1].derive(string(purpose)), nil
}
