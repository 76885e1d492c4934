package layer

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
)

// A Key encrypts one build of one layer with AES-256-GCM. The layer's index has
// the keys of its ancestors, so the key of a chain's head opens the whole chain.
type Key [32]byte

// String keeps a key out of logs.
func (Key) String() string { return "(a layer's key)" }

// sealOverhead is a nonce and a tag.
const sealOverhead = 12 + 16

func newKey() *Key {
	key := new(Key)
	_, _ = rand.Read(key[:]) // it never fails
	return key
}

// A sealer encrypts and decrypts the parts of one layer. Its zero value leaves them in the clear.
type sealer struct {
	key  Key
	aead cipher.AEAD
}

func newSealer(key *Key) sealer {
	if key == nil {
		return sealer{}
	}
	// Neither call can fail with a key of this length.
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return sealer{*key, aead}
}

// seal appends the stored form of plain to dst. Each call draws a new nonce.
func (s sealer) seal(dst, plain []byte) []byte {
	if s.aead == nil {
		return append(dst, plain...)
	}
	return s.aead.Seal(dst, nil, plain, nil)
}

// open returns the plain bytes, which are in buf or in stored.
func (s sealer) open(buf, stored []byte) ([]byte, error) {
	if s.aead == nil {
		return stored, nil
	}
	return s.aead.Open(buf[:0], nil, stored, nil)
}
