package apikey

import (
	"math/big"
	"strings"

	"github.com/tidemark/tidemark/internal/security/certs"
)

// A client cannot know that a server's certificate is revoked, so it does not send its key. It sends a bound key, which is
// the key's signature of that certificate's serial number. Nodes accept a bound key unless its certificate is revoked.
// So a thief with a revoked certificate learns nothing that a node accepts, and a proxy can still pass requests on.

const (
	boundPrefix = "tmb1."
	// maxBound leaves room for a serial number.
	maxBound = maxKey + 128
)

// BoundTo returns what to send in the key's place to a server whose certificate has this serial number.
func (k *Key) BoundTo(serial *big.Int) string {
	signed := boundPrefix + k.encoded + "." + serial.Text(16)
	return signed + "." + encoding.EncodeToString(k.sum(signed))
}

// Bearer returns who has sent a genuine key or bound key.
func (v *Verifier) Bearer(text string) (*certs.Identity, error) {
	if strings.HasPrefix(text, boundPrefix) {
		return v.bound(text)
	}
	claims, err := v.Key(text)
	if err != nil {
		return nil, err
	}
	return claims.Identity(), nil
}

func (v *Verifier) bound(text string) (*certs.Identity, error) {
	parts := strings.SplitN(strings.TrimPrefix(text, boundPrefix), ".", 3)
	if len(parts) != 3 || len(text) > maxBound {
		return nil, errNotAKey
	}
	claims, digits, mac := parts[0], parts[1], parts[2]
	key, err := v.check(claims, mac, func(key *Key) []byte { return key.sum(strings.TrimSuffix(text, "."+mac)) })
	if err != nil {
		return nil, err
	}
	serial, isNumber := new(big.Int).SetString(digits, 16)
	if !isNumber {
		return nil, errNotAKey
	}
	who := key.Identity()
	who.ShownTo = certs.ID(certs.Node, serial)
	return who, nil
}
