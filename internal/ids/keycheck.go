package ids

import (
	"crypto/sha256"
	"encoding/base64"
	"strings"
)

// EncryptionKeySize is the length of a layer's encryption key.
const EncryptionKeySize = 32

// A KeyCheck recognises a layer's encryption key and reveals nothing about it. The
// kind of an encrypted layer ends with one, so a node can refuse a wrong key without
// reading the layer. A layer that is not encrypted has the empty KeyCheck.
type KeyCheck string

const (
	keyCheckPrefix = ";key="
	keyCheckBytes  = 9
	keyCheckLength = len(keyCheckPrefix) + keyCheckBytes/3*4
)

// CheckOfKey returns the KeyCheck of a key.
func CheckOfKey(key []byte) KeyCheck {
	sum := sha256.Sum256(append([]byte("tidemark key check"), key...))
	return KeyCheck(keyCheckPrefix + base64.RawURLEncoding.EncodeToString(sum[:keyCheckBytes]))
}

// CheckInKind returns the KeyCheck with which a layer's kind ends, if it has one.
func CheckInKind(kind string) KeyCheck {
	end := kind[max(0, len(kind)-keyCheckLength):]
	if len(end) != keyCheckLength || !strings.HasPrefix(end, keyCheckPrefix) {
		return ""
	}
	return KeyCheck(end)
}
