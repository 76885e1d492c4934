package keyring

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"golang.org/x/crypto/chacha20poly1305"
)

// ErrBadWrap means that a wrapped key is damaged, or was wrapped by another cluster.
var ErrBadWrap = errors.New("the wrapped key does not open under this cluster's root key")

// layerAEAD is XChaCha20-Poly1305. One subkey wraps the key of every new layer for
// years, and AES-GCM's random nonces are safe for only 2^32 messages.
func (r *Ring) layerAEAD(version Version) (cipher.AEAD, error) {
	if known, found := r.wrappers.Load(version); found {
		return known.(cipher.AEAD), nil
	}
	subkey, err := r.Subkey(LayerKeys, version)
	if err != nil {
		return nil, err
	}
	aead, err := chacha20poly1305.NewX(subkey[:])
	if err == nil {
		r.wrappers.Store(version, aead)
	}
	return aead, err
}

// Wrap encrypts a layer's key for the catalog. The result has the version of the
// current root key, a nonce, and the ciphertext with its tag. It fails as CheckShared
// does, because the next leader must be able to unwrap the key.
func (r *Ring) Wrap(key []byte) ([]byte, error) {
	if err := r.CheckShared(); err != nil {
		return nil, fmt.Errorf("this node takes no layer's key: %w", err)
	}
	version := r.Current()
	aead, err := r.layerAEAD(version)
	if err != nil {
		return nil, err
	}
	var nonce [chacha20poly1305.NonceSizeX]byte
	rand.Read(nonce[:])
	wrapped := binary.AppendUvarint(make([]byte, 0, 80), uint64(version))
	wrapped = append(wrapped, nonce[:]...)
	return aead.Seal(wrapped, nonce[:], key, nil), nil
}

// Unwrap returns the key that Wrap was given, or fails with ErrBadWrap, ErrUnknownVersion or
// ErrLostVersion.
func (r *Ring) Unwrap(wrapped []byte) ([]byte, error) {
	version, n := binary.Uvarint(wrapped)
	if n <= 0 || version == 0 || version > math.MaxUint32 || len(wrapped) < n+chacha20poly1305.NonceSizeX {
		return nil, ErrBadWrap
	}
	if err := r.CheckVersion(Version(version)); err != nil {
		return nil, err
	}
	aead, err := r.layerAEAD(Version(version))
	if err != nil {
		return nil, err
	}
	nonce := wrapped[n:][:chacha20poly1305.NonceSizeX]
	key, err := aead.Open(nil, nonce, wrapped[n+len(nonce):], nil)
	if err != nil {
		return nil, ErrBadWrap
	}
	return key, nil
}

// MayYetOpen reports whether an error from Unwrap or CheckVersion may only mean that this node is about to learn
// of a new root key. It then proves nothing about the wrapped key.
func MayYetOpen(err error) bool {
	return errors.Is(err, ErrUnknownVersion) && !errors.Is(err, ErrLostVersion)
}
