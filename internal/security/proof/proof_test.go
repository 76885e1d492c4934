package proof

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestAProofIsGoodForOneHoldAndOneWeek(t *testing.T) {
	now := time.Now()
	clock := func() time.Time { return now }
	hold := ids.Hold{Shard: 1, Holder: 2, Serial: 3}
	chain := []schema.Entry{
		{ID: ids.Layer{Shard: 7, Serial: 1 << 63}, Spec: schema.Spec{Size: 1 << 40, PartShift: 23}},
		{ID: ids.Layer{Shard: 1, Serial: 5}},
	}
	proof := NewSigner("secret", "r", clock).Sign(hold, "web-17", chain)
	other := NewSigner("secret", "r", clock)
	got, err := other.Check(hold, proof)
	if err != nil || !slices.Equal(got, chain) {
		t.Fatalf("another node got %v, %v", got, err)
	}
	refuses := func(what string, s *Signer, hold ids.Hold, proof []byte, want error) {
		if _, err := s.Check(hold, proof); err != want {
			t.Errorf("%s: got %v, want %v", what, err, want)
		}
	}
	refuses("another holder", other, ids.Hold{Shard: 1, Holder: 9, Serial: 3}, proof, ErrInvalid)
	refuses("another key", NewSigner("guess", "r", clock), hold, proof, ErrInvalid)
	refuses("another repository", NewSigner("secret", "s", clock), hold, proof, ErrInvalid)
	for i := range proof {
		changed := bytes.Clone(proof)
		changed[i] ^= 1
		refuses("a changed byte", other, hold, changed, ErrInvalid)
		refuses("a part", other, hold, proof[:i], ErrInvalid)
	}
	now = now.Add(Life + time.Minute)
	refuses("too old", other, hold, proof, ErrExpired)
}

// A proof that names no machine shows nothing about its bearer.
func TestOnlyAProofThatNamesItsBearerIsEvidenceForLong(t *testing.T) {
	now := time.Now()
	s := NewSigner("secret", "r", func() time.Time { return now })
	hold := ids.Hold{Shard: 1, Holder: 2, Serial: 3}
	chain := make([]schema.Entry, 2)
	named := s.Sign(hold, "web-17", chain)
	nameless := s.Sign(hold, "", chain)
	want := func(what string, proof []byte, machine string, want error) {
		if err := s.CheckBearer(hold, proof, machine); err != want {
			t.Errorf("%s: got %v, want %v", what, err, want)
		}
	}
	want("another's proof", named, "thief", ErrForeign)
	want("a new proof with no name", nameless, "web-17", ErrForeign)
	now = now.Add(2 * time.Hour)
	want("an old one", nameless, "thief", ErrForeign)
	want("its own old proof", named, "web-17", nil)
}
