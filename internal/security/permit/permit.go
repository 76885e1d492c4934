// Package permit signs and checks the permits with which a host reads a layer's stored bytes from other hosts.
//
// The leader of the layer's shard signs them with a key that it makes up and never stores. Each host learns the public
// half from that leader, so a host can check permits and cannot make any. Times count from when the key was made,
// so no two clocks need agree.
package permit

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"
)

// Life is how long a permit is accepted.
const Life = 10 * time.Minute

// The reasons why a permit is refused.
var (
	ErrInvalid = errors.New("the permit is not from the leader that this host knows")
	ErrExpired = errors.New("the permit has expired")
	ErrForeign = errors.New("the permit is for another credential, or for other layers")
)

// A Permit lets one host read some layers.
type Permit struct {
	// Credential is the ID of the host's certificate. It is empty in a cluster that has no credentials.
	Credential string
	// Address and Zone say where that host serves its own cache.
	Address, Zone string
	Layers        []string
	// Signed is the age of the signer's key when it signed.
	Signed time.Duration
}

// A Signer makes permits. It is safe for concurrent use.
type Signer struct {
	private ed25519.PrivateKey
	made    time.Time
}

// NewSigner returns a Signer with a new key.
func NewSigner() *Signer {
	_, private, _ := ed25519.GenerateKey(nil) // the system's randomness does not fail
	return &Signer{private: private, made: time.Now()}
}

// Key returns the public key and its age, from which NewChecker makes a Checker.
func (s *Signer) Key() (public []byte, age time.Duration) {
	return s.private.Public().(ed25519.PublicKey), time.Since(s.made)
}

// Sign returns a permit that is valid for Life from now.
func (s *Signer) Sign(p Permit) []byte {
	p.Signed = time.Since(s.made)
	body, _ := json.Marshal(p) // it has only strings and a number
	return append(ed25519.Sign(s.private, body), body...)
}

// A Checker accepts the permits of one Signer. The zero Checker accepts none. It is safe for concurrent use.
type Checker struct {
	public ed25519.PublicKey
	made   time.Time
	// opened has the Permit of each text whose signature is right. Checking that again would cost as much as serving a request.
	opened *sync.Map
}

// NewChecker takes what Signer.Key has just returned.
func NewChecker(public []byte, age time.Duration) Checker {
	return Checker{public: public, made: time.Now().Add(-age), opened: &sync.Map{}}
}

// Check returns a permit's content if it lets the bearer of a credential read a layer now.
func (c Checker) Check(signed []byte, credential, layer string) (Permit, error) {
	switch p, isValid := c.open(signed); {
	case !isValid:
		return Permit{}, ErrInvalid
	case time.Since(c.made) > p.Signed+Life:
		return Permit{}, ErrExpired
	case p.Credential != credential || !slices.Contains(p.Layers, layer):
		return Permit{}, ErrForeign
	default:
		return p, nil
	}
}

func (c Checker) open(signed []byte) (p Permit, isValid bool) {
	if len(c.public) != ed25519.PublicKeySize || len(signed) < ed25519.SignatureSize {
		return p, false
	}
	if known, isKnown := c.opened.Load(string(signed)); isKnown {
		return known.(Permit), true
	}
	signature, body := signed[:ed25519.SignatureSize], signed[ed25519.SignatureSize:]
	if !ed25519.Verify(c.public, body, signature) || json.Unmarshal(body, &p) != nil {
		return Permit{}, false
	}
	c.opened.Store(string(signed), p)
	return p, true
}
