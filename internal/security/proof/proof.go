// Package proof signs and checks evidence that a hold existed. While a hold's
// shard is down, such a proof lets any node sign URLs for the hold's chain.
//
// A proof protects nothing and grants nothing new. It names objects that its
// bearer was already allowed to read, and whose keys are never used again. While a
// shard that has gone back in time deletes nothing, it also lets its bearer pin that chain again.
package proof

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/mac"
)

// Life is how long a proof is accepted after the shard last confirmed the hold.
// It bounds both the outage that a VM can read through, and the time in which a
// former holder can use an outage to read the chain again.
const Life = 7 * 24 * time.Hour

// The reasons why a proof is refused.
var (
	ErrInvalid = errors.New("the proof is not for this hold, or this node has another key for the first store than its signer")
	ErrForeign = errors.New("the proof was not given to this host")
	ErrExpired = errors.New("the proof is more than a week old")
)

// A Signer makes and checks proofs. It is safe for concurrent use.
type Signer struct {
	key *mac.Key
	now func() time.Time
}

// NewSigner returns a Signer. It derives its key from a secret that every node has without asking a
// shard.
func NewSigner(secret string, repository ids.Repository, now func() time.Time) *Signer {
	key := mac.NewKey([]byte(secret)).Sum("tidemark proof of a hold, version 1, in "+string(repository), nil)
	return &Signer{key: mac.NewKey(key[:]), now: now}
}

// Sign returns a proof of a hold that its shard has just confirmed. It has the
// time, what determines the objects of each layer, and a MAC that covers the hold's ID too.
// It also has a hash of the holder's machine, unless that is unknown and so "".
func (s *Signer) Sign(hold ids.Hold, machine string, chain []schema.Entry) []byte {
	body := make([]byte, 0, 64+12*len(chain))
	body = binary.AppendVarint(body, s.now().Unix())
	var previous uint64
	for _, e := range chain {
		body = binary.AppendVarint(body, int64(e.ID.Shard))
		body = binary.AppendVarint(body, int64(e.ID.Serial-previous))
		body = binary.AppendVarint(body, e.Spec.Size)
		body = binary.AppendVarint(body, int64(e.Spec.PartShift))
		previous = e.ID.Serial
	}
	if machine != "" {
		body = binary.AppendVarint(body, hashOf(machine))
	}
	sum := s.sum(hold, body)
	return append(body, sum[:]...)
}

func hashOf(machine string) int64 {
	sum := sha256.Sum256([]byte(machine))
	return int64(binary.BigEndian.Uint64(sum[:]))
}

func (s *Signer) sum(hold ids.Hold, body []byte) [sha256.Size]byte {
	return s.key.Sum(hold.String()+" ", body)
}

// open returns the numbers of a proof that is genuine and has not expired.
func (s *Signer) open(hold ids.Hold, proof []byte) ([]int64, error) {
	_, proof = Split(proof)
	size := len(proof) - sha256.Size
	if size < 1 {
		return nil, ErrInvalid
	}
	if sum := s.sum(hold, proof[:size]); !hmac.Equal(proof[size:], sum[:]) {
		return nil, ErrInvalid
	}
	var numbers []int64
	for body := proof[:size]; len(body) > 0; {
		number, n := binary.Varint(body)
		if n <= 0 {
			return nil, ErrInvalid
		}
		numbers = append(numbers, number)
		body = body[n:]
	}
	if s.age(numbers) > Life {
		return nil, ErrExpired
	}
	return numbers, nil
}

// age is an absolute value, so that a signer whose clock was far ahead cannot have made a proof that lasts for ever.
func (s *Signer) age(numbers []int64) time.Duration {
	return s.now().Sub(time.Unix(numbers[0], 0)).Abs()
}

// numbersPerLayer is how many of a proof's numbers describe one layer.
const numbersPerLayer = 4

func namesMachine(numbers []int64) bool { return len(numbers[1:])%numbersPerLayer == 1 }

// CheckBearer returns an error unless a proof is valid and names this machine.
func (s *Signer) CheckBearer(hold ids.Hold, proof []byte, machine string) error {
	numbers, err := s.open(hold, proof)
	if err != nil {
		return err
	}
	if !namesMachine(numbers) || numbers[len(numbers)-1] != hashOf(machine) {
		return ErrForeign
	}
	return nil
}

// Check returns the chain that a proof was signed for, without its kinds and checksums.
func (s *Signer) Check(hold ids.Hold, proof []byte) ([]schema.Entry, error) {
	return s.CheckRecent(hold, proof, Life)
}

// CheckRecent is Check for a proof that must have been signed within some time.
func (s *Signer) CheckRecent(hold ids.Hold, proof []byte, within time.Duration) ([]schema.Entry, error) {
	numbers, err := s.open(hold, proof)
	if err != nil {
		return nil, err
	}
	if s.age(numbers) > within {
		return nil, fmt.Errorf("the proof is more than %v old", within)
	}
	var chain []schema.Entry
	var serial uint64
	for fields := numbers[1:]; len(fields) >= numbersPerLayer; fields = fields[numbersPerLayer:] {
		serial += uint64(fields[1])
		chain = append(chain, schema.Entry{
			ID:   ids.Layer{Shard: ids.Shard(fields[0]), Serial: serial},
			Spec: schema.Spec{Size: fields[2], PartShift: uint8(fields[3])},
		})
	}
	return chain, nil
}
