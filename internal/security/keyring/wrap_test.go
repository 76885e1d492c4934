package keyring

import (
	"bytes"
	"slices"
	"testing"
)

func TestAWrappedKeyOpensOnlyWhole(t *testing.T) {
	key := newKey()
	first := NewRing(Key{1})
	both := NewRing(Key{1}, Key{2})
	wrapped, err := first.Wrap(key[:])
	must(t, err)
	opened, err := both.Unwrap(wrapped)
	must(t, err)
	if !bytes.Equal(opened, key[:]) || bytes.Contains(wrapped, key[:8]) {
		t.Fatal("the key does not come back, or is not hidden")
	}
	_, err = NewRing(Key{3}).Unwrap(wrapped)
	wantError(t, err, ErrBadWrap)
	for i := range wrapped {
		changed := slices.Clone(wrapped)
		changed[i] ^= 3
		for _, damaged := range [][]byte{changed, wrapped[:i]} {
			if _, err := both.Unwrap(damaged); err == nil {
				t.Fatalf("a key that is damaged at byte %d opens", i)
			}
		}
	}

	later, err := both.Wrap(key[:])
	must(t, err)
	_, err = first.Unwrap(later)
	wantError(t, err, ErrUnknownVersion)
}

// Each pin of an encrypted chain pays for one of these.
func BenchmarkUnwrap(b *testing.B) {
	ring := NewRing(newKey())
	wrapped, err := ring.Wrap(make([]byte, len(Key{})))
	b.ReportAllocs()
	for b.Loop() && err == nil {
		_, err = ring.Unwrap(wrapped)
	}
	if err != nil {
		b.Fatal(err)
	}
}
