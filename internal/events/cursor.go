package events

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// A cursor is encrypted, because its places tell how busy the other tenants are, and a
// changed guard would hide events or show refused ones. It opens only for its own namespace.
const (
	cursorPrefix = "ev1."
	saltSize     = 16
)

// cipherOf returns a cipher for one cursor alone, which therefore needs no nonce.
func cipherOf(key [32]byte, salt []byte) (cipher.AEAD, error) {
	own, err := hkdf.Expand(sha256.New, key[:], string(salt), len(key))
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(own)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func sealCursor(key [32]byte, namespace string, cursor *api.EventCursor) (string, error) {
	plain, err := proto.Marshal(cursor)
	if err != nil {
		return "", err
	}
	salt := make([]byte, saltSize)
	rand.Read(salt)
	aead, err := cipherOf(key, salt)
	if err != nil {
		return "", err
	}
	sealed := aead.Seal(salt, make([]byte, aead.NonceSize()), plain, []byte(namespace))
	return cursorPrefix + base64.RawURLEncoding.EncodeToString(sealed), nil
}

func openCursor(key [32]byte, namespace, text string) (*api.EventCursor, error) {
	encoded, hasPrefix := strings.CutPrefix(text, cursorPrefix)
	sealed, err := base64.RawURLEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || len(sealed) < saltSize {
		return nil, errNotACursor()
	}
	aead, err := cipherOf(key, sealed[:saltSize])
	if err != nil {
		return nil, err
	}
	plain, err := aead.Open(nil, make([]byte, aead.NonceSize()), sealed[saltSize:], []byte(namespace))
	if err != nil {
		return nil, errNotACursor()
	}
	cursor := &api.EventCursor{}
	return cursor, proto.Unmarshal(plain, cursor)
}

func errNotACursor() error {
	return api.Errorf(api.InvalidArgument, "cursor: it is damaged, or is from another namespace or repository")
}
