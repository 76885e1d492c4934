package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

const documentFormat = 1

// What can be wrong with a stored keyring.
var (
	// ErrWrongMaster means that none of the available master keys opens it.
	ErrWrongMaster = errors.New("wrong master key")
	// ErrConflict means that two copies have different root keys under one version.
	ErrConflict = errors.New("the bucket's root keys are not those on this node's disk")
	errDamaged  = errors.New("the keyring is damaged, or is of another repository or version")
)

// A document is a keyring as it is stored, in the bucket or on a node's disk.
type document struct {
	Format     int            `json:"format"`
	Repository ids.Repository `json:"repository"`
	// Roots are the root keys' fingerprints, by which copies can be compared without a master key.
	Roots   []string  `json:"roots"`
	Wrapped []wrapped `json:"wrapped"`
}

// A wrapped is all the root keys, end to end, encrypted under one master key.
type wrapped struct {
	Master string `json:"master"`
	Data   []byte `json:"data"`
}

// newAEAD returns AES-256-GCM that puts a random nonce before each message.
func newAEAD(key Key) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // only a key of the wrong length is refused
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // only a cipher other than AES is refused
	}
	return aead
}

func masterAEAD(master Key) cipher.AEAD { return newAEAD(master.derive("root keys")) }

func fingerprints(roots []Key) []string {
	var names []string
	for _, root := range roots {
		names = append(names, root.fingerprint())
	}
	return names
}

// encode returns a document that each of the master keys opens. Its bytes differ
// each time, as a conditional write needs.
func encode(repository ids.Repository, roots []Key, masters ...Key) []byte {
	d := document{Format: documentFormat, Repository: repository, Roots: fingerprints(roots)}
	var plain []byte
	for _, root := range roots {
		plain = append(plain, root[:]...)
	}
	for _, master := range masters {
		data := masterAEAD(master).Seal(nil, nil, plain, []byte(repository))
		d.Wrapped = append(d.Wrapped, wrapped{Master: masterName(master), Data: data})
	}
	text, _ := json.MarshalIndent(d, "", "  ") // nothing in it can fail
	return append(text, '\n')
}

func decode(repository ids.Repository, text []byte) (document, error) {
	var d document
	err := json.Unmarshal(text, &d)
	if err != nil || d.Format != documentFormat || d.Repository != repository || len(d.Roots) == 0 || len(d.Wrapped) == 0 {
		return document{}, errDamaged
	}
	return d, nil
}

// open returns the root keys, and the first of the document's master keys that is among masters.
func (d document) open(masters []Key) (roots []Key, opener Key, err error) {
	for _, w := range d.Wrapped {
		i := slices.IndexFunc(masters, func(master Key) bool { return masterName(master) == w.Master })
		if i < 0 {
			continue
		}
		plain, err := masterAEAD(masters[i]).Open(nil, nil, w.Data, []byte(d.Repository))
		if err != nil || len(plain) != len(d.Roots)*len(Key{}) {
			return nil, Key{}, errDamaged
		}
		for root := range slices.Chunk(plain, len(Key{})) {
			roots = append(roots, Key(root))
		}
		if !slices.Equal(fingerprints(roots), d.Roots) {
			return nil, Key{}, errDamaged
		}
		return roots, masters[i], nil
	}
	return nil, Key{}, d.wrongMaster(masters)
}

func (d document) wrongMaster(masters []Key) error {
	wanted := d.Wrapped[0].Master
	switch {
	case wanted == masterName(noMaster):
		return fmt.Errorf("%w: the root keys are not wrapped by any master key yet; run tidemark keys rotate to wrap them", ErrWrongMaster)
	case masters[0] == noMaster:
		return fmt.Errorf("%w: the root keys are wrapped by master key %s, and the config has no master_key", ErrWrongMaster, wanted)
	}
	return fmt.Errorf("%w: the root keys are wrapped by master key %s, which is not in the file that master_key names", ErrWrongMaster, wanted)
}

// agree reports whether two lists have the same root key under each version that both have.
func agree[T comparable](a, b []T) bool {
	shared := min(len(a), len(b))
	return slices.Equal(a[:shared], b[:shared])
}
