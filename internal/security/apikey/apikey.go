// Package apikey makes and reads API keys, and the grants that are signed with
// them. docs/how-to/grants.md has the format, and api/testdata/grants.json has examples.
//
// A key is its claims and their MAC under a root key of the cluster. A grant is
// signed with that MAC, and carries the key's claims but not the MAC. So a node
// checks both with no lookup, and a host that is given a grant learns no secret.
package apikey

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/mac"
)

const (
	keyPrefix   = "tmk1."
	grantPrefix = "tmg1."

	// maxKey keeps a key well within the limit on a request's headers.
	maxKey = 4 << 10
)

var encoding = base64.RawURLEncoding.Strict()

// ErrForged means that a key or a grant is well formed, but its MAC is wrong.
var ErrForged = errors.New("its signature is wrong; it has been changed, or is from another cluster")

var errNotAKey = errors.New("this is not an API key; `tidemark api-key create` makes one")

// A Scope lists namespaces, or hosts. An entry that ends in "*" matches every name with that prefix.
type Scope []string

// Usual returns the namespace that a user with this scope writes to if the request names none.
func (s Scope) Usual() string {
	const fallback = "default"
	if s.Has(fallback) || len(s) == 0 || strings.HasSuffix(s[0], "*") {
		return fallback
	}
	return s[0]
}

// Has reports whether the scope includes a namespace.
func (s Scope) Has(namespace string) bool {
	return slices.ContainsFunc(s, func(entry string) bool {
		if prefix, isPattern := strings.CutSuffix(entry, "*"); isPattern {
			return strings.HasPrefix(namespace, prefix)
		}
		return entry == namespace
	})
}

// Claims say what a key may do. They are not secret.
type Claims struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Version is the version of the root key that signed the key.
	Version     uint32 `json:"version"`
	Read        Scope  `json:"read,omitempty"`
	Write       Scope  `json:"write,omitempty"`
	SignsGrants bool   `json:"signs_grants,omitempty"`
	Admin       bool   `json:"admin,omitempty"`
	Metrics     bool   `json:"metrics,omitempty"`
	Hosts       Scope  `json:"hosts,omitempty"`
	ExpiresMs   int64  `json:"expires_unix_ms"`
}

// MayRead reports whether the key may read a namespace.
func (c *Claims) MayRead(namespace string) bool {
	return c.Read.Has(namespace) || c.MayWrite(namespace)
}

// MayWrite reports whether the key may write to a namespace.
func (c *Claims) MayWrite(namespace string) bool { return c.Admin || c.Write.Has(namespace) }

// Identity returns who the key's bearer is.
func (c *Claims) Identity() *certs.Identity {
	who := &certs.Identity{
		ID: c.ID, Role: certs.User, Name: c.Name, Expires: time.UnixMilli(c.ExpiresMs),
		IsKey: true, Root: RootID(c.Version), Namespaces: c.Write, ReadOnly: c.Read, SignsGrants: c.SignsGrants, Metrics: c.Metrics,
		Hosts: c.Hosts,
	}
	if c.Admin {
		who.Role = certs.Admin
	}
	return who
}

// Check returns an error if a key with these claims should not be made.
func (c *Claims) Check() error {
	const maxName = 64
	if c.Name == "" || len(c.Name) > maxName || strings.ContainsAny(c.Name, "/ \t\n") {
		return fmt.Errorf("name: give one of up to %d bytes, with no slash and no space", maxName)
	}
	namespaces := slices.Concat(c.Read, c.Write)
	if c.Admin && len(namespaces) > 0 {
		return errors.New("an admin's key has every namespace, so give it none")
	}
	if !c.Admin && !c.Metrics && len(namespaces) == 0 {
		return errors.New("give namespaces to read or to write")
	}
	for _, namespace := range namespaces {
		if namespace == "" || strings.ContainsAny(strings.TrimSuffix(namespace, "*"), "/*\x00") {
			return fmt.Errorf("namespace: %.64q is empty, or has a slash, or a * before its end", namespace)
		}
	}
	if c.Admin && len(c.Hosts) > 0 {
		return errors.New("an admin's key has every host, so give it none")
	}
	for _, host := range c.Hosts {
		// A lone * would cover the machines of admins too, whose commands send no heartbeats.
		if stem := strings.TrimSuffix(host, "*"); stem == "" || strings.ContainsAny(stem, "/*\x00") {
			return fmt.Errorf("hosts: %.64q is neither a host's name with no slash, nor a prefix and a *", host)
		}
	}
	return nil
}

var idForm = regexp.MustCompile(`^(key-[0-9a-f]{20}|root-[1-9][0-9]{0,8}|grant-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})$`)

// NewID returns the ID for a new key.
func NewID() string {
	var random [10]byte
	rand.Read(random[:])
	return "key-" + hex.EncodeToString(random[:])
}

// IDOfRequest returns the ID of the key that a credential asks for with a token.
func IDOfRequest(credential, token string) string {
	sum := sha256.Sum256([]byte(credential + " " + token))
	return "key-" + hex.EncodeToString(sum[:10])
}

// RootID returns the ID under which all keys of one version are revoked together. That is needed
// because whoever has stolen the root key can make keys with IDs that nobody knows.
func RootID(version uint32) string { return "root-" + strconv.FormatUint(uint64(version), 10) }

// IsID reports whether id has the form of a key's ID, a grant's or a root key's.
func IsID(id string) bool { return idForm.MatchString(id) }

// A Key is an API key, with its secret.
type Key struct {
	Claims
	encoded string // the claims, exactly as they were signed
	mac     []byte
	signer  *mac.Key // has mac for its secret
}

func (k *Key) setMAC(secret []byte) {
	k.mac = secret
	k.signer = mac.NewKey(secret)
}

// sum signs a grant or a bound credential.
func (k *Key) sum(message string) []byte {
	sum := k.signer.Sum(message, nil)
	return sum[:]
}

// Issue makes a key. The root key must be the one that claims.Version names.
func Issue(root []byte, claims Claims) (*Key, error) {
	if err := claims.Check(); err != nil {
		return nil, err
	}
	encoded, err := encodeJSON(claims)
	if err != nil {
		return nil, err
	}
	key := &Key{Claims: claims, encoded: encoded}
	key.setMAC(sum(root, keyPrefix+encoded))
	if len(key.Secret()) > maxKey {
		return nil, fmt.Errorf("a key has at most %d bytes; name fewer namespaces, or use a pattern such as team-*", maxKey)
	}
	return key, nil
}

// ParseKey reads a key. It cannot tell whether the key is genuine; a Verifier can.
func ParseKey(secret string) (*Key, error) {
	rest, isKey := strings.CutPrefix(secret, keyPrefix)
	if !isKey || len(secret) > maxKey {
		return nil, errNotAKey
	}
	encoded, encodedMAC, _ := strings.Cut(rest, ".")
	mac, err := encoding.DecodeString(encodedMAC)
	if err != nil || len(mac) != sha256.Size {
		return nil, errNotAKey
	}
	key := &Key{encoded: encoded}
	key.setMAC(mac)
	if err := decodeJSON(encoded, &key.Claims); err != nil {
		return nil, errNotAKey
	}
	return key, nil
}

// Secret returns the text that the key's bearer keeps.
func (k *Key) Secret() string { return keyPrefix + k.encoded + "." + encoding.EncodeToString(k.mac) }

// String returns the key's ID, so that printing a key gives nothing away.
func (k *Key) String() string { return k.ID }

func sum(key []byte, message string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

func encodeJSON(value any) (string, error) {
	text, err := json.Marshal(value)
	return encoding.EncodeToString(text), err
}

// decodeJSON refuses unknown fields, because a misspelt or a newer one may be a restriction.
func decodeJSON(encoded string, value any) error {
	text, err := encoding.DecodeString(encoded)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}
