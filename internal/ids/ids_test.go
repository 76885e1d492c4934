package ids

import (
	"fmt"
	"testing"
)

var samples = []fmt.Stringer{
	Layer{3, 1 << 52}, Snapshot{0, 1}, Hold{MaxShards - 1, 7, 9}, SignHolder([]byte("secret"), 12, 5),
}

func parsed[T fmt.Stringer](parse func(string) (T, error)) func(string) (fmt.Stringer, error) {
	return func(s string) (fmt.Stringer, error) { return parse(s) }
}

var parsers = []func(string) (fmt.Stringer, error){
	parsed(ParseLayer), parsed(ParseSnapshot), parsed(ParseHold), parsed(ParseHolder),
}

func TestAnIDParsesOnlyAsItself(t *testing.T) {
	for i, id := range samples {
		for j, parse := range parsers {
			if got, err := parse(id.String()); (err == nil) != (i == j) || err == nil && got != id {
				t.Errorf("parser %d made %v of %v, with error %v", j, got, id, err)
			}
		}
	}
}

func TestATypoNamesNothing(t *testing.T) {
	for _, id := range samples {
		for i := range id.String() {
			for _, c := range []byte(alphabet) {
				typo := []byte(id.String())
				typo[i] = c
				if _, err := Check(string(typo)); (err == nil) != (string(typo) == id.String()) {
					t.Errorf("%s, for %v: error %v", typo, id, err)
				}
			}
		}
	}
}

func TestOnlyTheSecretSignsAHolder(t *testing.T) {
	h := SignHolder([]byte("secret"), 1, 5)
	moved := h
	renumbered := h
	moved.Home = 2
	renumbered.Number = 6
	if !h.SignedBy([]byte("secret")) || h.SignedBy([]byte("other")) || moved.SignedBy([]byte("secret")) || renumbered.SignedBy([]byte("secret")) {
		t.Error("the signature does not bind the secret, the home and the number")
	}
}

func TestKeysSpreadEvenlyAndSortBySerial(t *testing.T) {
	const each = 1000
	var counts [HashPrefixes]int
	var last [HashPrefixes]string
	for serial := range uint64(each * HashPrefixes) {
		l := Layer{1, 1<<52 + serial}
		key := Repository("r").Key(l)
		if key <= last[l.HashPrefix()] {
			t.Fatalf("%s is not after %s", key, last[l.HashPrefix()])
		}
		last[l.HashPrefix()] = key
		counts[l.HashPrefix()]++
	}
	for hashPrefix, n := range counts {
		if n < each*9/10 || n > each*11/10 {
			t.Errorf("spread %d has %d keys, want about %d", hashPrefix, n, each)
		}
	}
}

// FuzzParse checks that whatever parses has exactly one spelling.
func FuzzParse(f *testing.F) {
	for _, id := range samples {
		f.Add(id.String())
	}
	f.Add(NewToken().String())
	f.Add(Repository("r").Key(Layer{3, 9}))
	f.Fuzz(func(t *testing.T, s string) {
		for _, parse := range parsers {
			if id, err := parse(s); err == nil && id.String() != s {
				t.Errorf("%q parsed as %v", s, id)
			}
		}
		if token, err := ParseToken(s); err == nil {
			if again, err := ParseToken(token.String()); err != nil || again != token {
				t.Errorf("%q parsed as %v, and that as %v", s, token, again)
			}
		}
		if _, ours := Repository("r").ParseKey(s); ours {
			if _, theirs := Repository("q").ParseKey(s); theirs {
				t.Errorf("two repositories claim %q", s)
			}
		}
	})
}
