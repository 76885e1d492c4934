// Package mac computes HMAC-SHA-256 under a key that is used often. It keeps the key's state and its buffers, which would
// otherwise cost more than the hash of a short message.
package mac

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"sync"
)

// A Key is safe for concurrent use.
type Key struct{ pens sync.Pool }

type pen struct {
	hash.Hash
	buffer []byte
}

// NewKey keeps the secret, which nobody may change.
func NewKey(secret []byte) *Key {
	return &Key{pens: sync.Pool{New: func() any { return &pen{Hash: hmac.New(sha256.New, secret)} }}}
}

// Sum returns the MAC of a text and the bytes that follow it.
func (k *Key) Sum(text string, data []byte) [sha256.Size]byte {
	p := k.pens.Get().(*pen)
	defer k.pens.Put(p)
	p.buffer = append(append(p.buffer[:0], text...), data...)
	p.Reset()
	p.Write(p.buffer)
	p.buffer = p.Hash.Sum(p.buffer[:0])
	return [sha256.Size]byte(p.buffer)
}
