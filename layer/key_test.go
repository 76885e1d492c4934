package layer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
)

func TestAnEncryptedLayerShowsNothing(t *testing.T) {
	data := noise(2 * ChunkSize)
	var clear stack
	clear.push(t, named("secret-name", data))
	s := stack{encrypt: true}
	s.push(t, named("secret-name", data))
	firstKey := *s.key
	s.push(t, named("secret-name", data))
	sum := SumOf(data[:BlockSize])
	for what, text := range map[string][]byte{"data": data[:16], "a name": []byte("secret-name"), "a block's sum": sum[:]} {
		if !bytes.Contains(clear.objects[0], text) || bytes.Contains(s.objects[1], text) {
			t.Errorf("%s is not hidden by encryption", what)
		}
	}
	if *s.key == firstKey || bytes.Contains(s.objects[1], firstKey[:]) || bytes.Contains(s.objects[1], s.objects[0][:12]) {
		t.Error("two builds share a key or a nonce, or the parent's key shows")
	}
	if bytes.Contains(fmt.Appendf(nil, "%v %x", s.key, s.key), fmt.Appendf(nil, "%x", s.key[:4])) {
		t.Error("a key can be printed")
	}
}

func TestOnlyTheHeadsKeyOpensAChain(t *testing.T) {
	var s stack
	s.push(t, named("template", noise(10)))
	s.encrypt = true
	s.push(t, named("first", noise(20)))
	parentKey := s.key
	// The child of an encrypted layer is encrypted unasked, since its index has the parent's key.
	b := newBuilder(t)
	b.Parent = s.open(t)
	s.addObject(must(b.Build(t.Context(), named("second", noise(30)))))

	pool := NewIndexPool(1 << 20)
	chain := must(OpenWith(t.Context(), &s, OpenOptions{Key: s.key, Pool: pool}))
	for _, key := range []*Key{nil, parentKey, {}} {
		for _, pool := range []*IndexPool{nil, pool} {
			_, err := OpenWith(t.Context(), &s, OpenOptions{Key: key, Pool: pool})
			if !errors.Is(err, ErrKey) {
				t.Errorf("got %v", err)
			}
		}
	}
	wantFiles(t, chain, map[string][]byte{"template": noise(10), "first": noise(20), "second": noise(30)})
}

// A former reader knows the key, so encryption alone would not stop these.
func TestTheKeyDoesNotLetAnybodyChangeALayer(t *testing.T) {
	const stored = ChunkSize + encryptionOverhead
	for name, tamper := range map[string]func(object []byte, key *Key){
		"swapped": func(object []byte, _ *Key) {
			copy(object, slices.Concat(object[stored:2*stored], object[:stored]))
		},
		"forged": func(object []byte, key *Key) { copy(object, newCrypter(key).encrypt(nil, noise(ChunkSize + 1)[1:])) },
	} {
		s := stack{encrypt: true}
		s.push(t, all(noise(2*ChunkSize), nil))
		tamper(s.objects[0], s.key)
		_, err := read(s.image(t), 0, BlockSize)
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// If the bytes of an upload could change between tries, one nonce would cover two plaintexts.
func TestAnEncryptedObjectDoesNotChangeWithItsFile(t *testing.T) {
	data := noise(2 * ChunkSize)
	b := newBuilder(t)
	b.Encrypt = true
	o := must(b.Build(t.Context(), all(data, nil)))
	before := must(io.ReadAll(io.NewSectionReader(o, 0, o.Size)))
	clear(data)
	if !bytes.Equal(before, must(io.ReadAll(io.NewSectionReader(o, 0, o.Size)))) {
		t.Error("the object has changed")
	}
}
