package apikey

import (
	"crypto/hmac"
	"errors"
	"fmt"
	"strings"
	"sync"
)

// ErrNoRoot means that this node lacks the root key that a key names. It may have it soon.
var ErrNoRoot = errors.New("this node does not have the root key that it names")

// A Verifier checks keys and grants. It knows nothing of time or of revocations.
// It is safe for concurrent use.
type Verifier struct {
	root func(version uint32) ([]byte, error)

	// genuine has each key that has been seen with a right MAC, by its encoded claims. Only an
	// admin can make such a key, so other callers cannot make this cache grow.
	genuine sync.Map
}

// NewVerifier returns a Verifier that asks root for the root key of a version.
func NewVerifier(root func(version uint32) ([]byte, error)) *Verifier { return &Verifier{root: root} }

// Key returns the claims of a genuine key. The caller must not change them.
func (v *Verifier) Key(secret string) (*Claims, error) {
	rest, isKey := strings.CutPrefix(secret, keyPrefix)
	if !isKey || len(secret) > maxKey {
		return nil, errNotAKey
	}
	encoded, mac, _ := strings.Cut(rest, ".")
	key, err := v.check(encoded, mac, func(key *Key) []byte { return key.mac })
	if err != nil {
		return nil, err
	}
	return &key.Claims, nil
}

// Grant returns a genuine grant that its key may sign, and that key's claims.
func (v *Verifier) Grant(text string) (*Grant, *Claims, error) {
	parts, err := splitGrant(text)
	if err != nil {
		return nil, nil, err
	}
	key, err := v.check(parts.key, parts.mac, func(key *Key) []byte { return key.sum(parts.signed) })
	if err != nil {
		return nil, nil, err
	}
	g, err := parts.decode()
	if err != nil {
		return nil, nil, err
	}
	if err := g.Check(&key.Claims); err != nil {
		return nil, nil, err
	}
	return g, &key.Claims, nil
}

// check returns the key that has these claims, if the MAC is the one expected of that key.
func (v *Verifier) check(encodedClaims, encodedMAC string, expected func(*Key) []byte) (*Key, error) {
	key, known, err := v.derive(encodedClaims)
	if err != nil {
		return nil, err
	}
	mac, err := encoding.DecodeString(encodedMAC)
	if err != nil || !hmac.Equal(mac, expected(key)) {
		return nil, ErrForged
	}
	if !known {
		v.genuine.Store(key.encoded, key)
	}
	return key, nil
}

// derive returns the key that the cluster would issue for some claims. known says that the key has
// been verified before.
func (v *Verifier) derive(encodedClaims string) (_ *Key, known bool, _ error) {
	if key, found := v.genuine.Load(encodedClaims); found {
		return key.(*Key), true, nil
	}
	key := &Key{encoded: strings.Clone(encodedClaims)}
	if err := decodeJSON(encodedClaims, &key.Claims); err != nil {
		return nil, false, errNotAKey
	}
	root, err := v.root(key.Version)
	if err != nil {
		return nil, false, fmt.Errorf("%w: %w", ErrNoRoot, err)
	}
	key.setMAC(sum(root, keyPrefix+encodedClaims))
	return key, false, nil
}
