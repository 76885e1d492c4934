package layer

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Key encrypts one build of one layer with AES-256-GCM. The layer's index has
// the keys of its ancestors, so the key of a chain's head opens the whole chain.
type Key [ids.EncryptionKeySize]byte

// String keeps a key out of logs.
func (Key) String() string { return "(a layer's key)" }

// Bytes returns the key as the API takes it. A nil Key gives nil.
func (k *Key) Bytes() []byte {
	if k == nil {
		return nil
	}
	return k[:]
}

func (k *Key) check() ids.KeyCheck { return ids.CheckOfKey(k[:]) }

// A KeyedSource knows the key of its chain. A *client.Hold is one.
type KeyedSource interface {
	Source
	// EncryptionKey returns the key of the last layer, or nil if that is not encrypted.
	EncryptionKey() []byte
}

// KeyOf returns the key that a source has, or nil.
func KeyOf(source Source) *Key {
	keyed, ok := source.(KeyedSource)
	if !ok || len(keyed.EncryptionKey()) != len(Key{}) {
		return nil
	}
	key := Key(keyed.EncryptionKey())
	return &key
}

// Key returns the key of layer i, which a pin of that layer may need, or nil if it is not
// encrypted.
func (c *Chain) Key(i int) *Key {
	if !c.indexes[i].encrypted {
		return nil
	}
	key := c.indexes[i].key
	return &key
}

// MoveOnto makes an object that was built on a chain fit on a merged copy of that
// chain instead, by giving its index the keys of its new ancestors. Nothing of the
// object may have been read yet, and it must point to none of the merged layers; see Builder.Replaced.
func (o *Object) MoveOnto(merged *Object) error {
	if o.Reach() > merged.index.depth {
		return errors.New("the new layer points to a layer that the merge replaces")
	}
	if o.Key == nil {
		return nil
	}
	if merged.Key == nil {
		return fmt.Errorf("%w: the merged layer is not encrypted like its child", ErrKey)
	}
	o.index.ancestors = append(slices.Clone(merged.index.ancestors), *merged.Key)
	last := len(o.segments) - 1
	o.Size = o.segments[last].offset
	o.segments = o.segments[:last]
	return o.addTail()
}

// CheckAncestors returns an error unless the object's key can decrypt all its ancestors, whose
// kinds are given root first, and it points only to those. The catalog can check only the key of a
// chain's last layer, so call this before storing an object.
func (o *Object) CheckAncestors(kinds []string) error {
	ancestors := o.index.ancestors
	if o.Key != nil && len(ancestors) != len(kinds) {
		return fmt.Errorf("%w: a new layer was built on %d layers, and would lie on %d", ErrKey, len(ancestors), len(kinds))
	}
	for i, kind := range kinds {
		check := ids.CheckInKind(kind)
		if check != "" && (o.Key == nil || ancestors[i].check() != check) {
			return fmt.Errorf("%w: a new layer does not have the key of its ancestor at depth %d", ErrKey, i+1)
		}
	}
	if o.Reach() > len(kinds) {
		return corrupt("it points to a layer at depth %d, and would lie on %d", o.Reach(), len(kinds))
	}
	return o.index.checkTargets(func(depth int) string { return kinds[depth] })
}

// Kinds returns the kinds of some layers.
func Kinds(layers []*api.Layer) []string {
	kinds := make([]string, len(layers))
	for i, l := range layers {
		kinds[i] = l.Spec.Kind
	}
	return kinds
}

// encryptionOverhead is the size of an AES-GCM nonce and tag.
const encryptionOverhead = nonceSize + 16

const nonceSize = 12

type nonce [nonceSize]byte

func newKey() *Key {
	key := new(Key)
	_, _ = rand.Read(key[:]) // it never fails
	return key
}

// A crypter encrypts and decrypts the parts of one layer. Its zero value leaves them unencrypted.
type crypter struct {
	key  Key
	aead cipher.AEAD
}

func newCrypter(key *Key) crypter {
	if key == nil {
		return crypter{}
	}
	// Neither call can fail with a key of this length.
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return crypter{*key, aead}
}

// encrypt appends the stored form of plain to dst. Each call uses a new random nonce.
func (s crypter) encrypt(dst, plain []byte) []byte {
	if s.aead == nil {
		return append(dst, plain...)
	}
	return s.aead.Seal(dst, nil, plain, nil)
}

// encryptAgain repeats an earlier call of encrypt. The bytes must be the same as then: a nonce
// that encrypts two texts reveals both.
func (s crypter) encryptAgain(dst, plain []byte, used nonce) ([]byte, error) {
	if s.aead == nil {
		return append(dst, plain...), nil
	}
	block, _ := aes.NewCipher(s.key[:]) // it cannot fail with a key of this length
	aead, err := cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	return aead.Seal(append(dst, used[:]...), used[:], plain, nil), nil
}

// open decrypts stored bytes. The result uses the memory of buf, or is stored itself if the layer
// is not encrypted.
func (s crypter) open(buf, stored []byte) ([]byte, error) {
	if s.aead == nil {
		return stored, nil
	}
	return s.aead.Open(buf[:0], nil, stored, nil)
}
