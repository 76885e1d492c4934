package apikey

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"
)

// vectors were made by a separate program, from the description in docs/how-to/grants.md.
type vectors struct {
	Root    string `json:"root_key_hex"`
	KeyJSON string `json:"key_json"`
	Key     string
	Grants  []struct{ Purpose, JSON, Grant string }
}

func load(t testing.TB) (vectors, *Key, *Verifier) {
	t.Helper()
	text, err := os.ReadFile("../../../api/testdata/grants.json")
	if err != nil {
		t.Fatal(err)
	}
	var v vectors
	if err := json.Unmarshal(text, &v); err != nil {
		t.Fatal(err)
	}
	root, _ := hex.DecodeString(v.Root)
	var claims Claims
	if err := json.Unmarshal([]byte(v.KeyJSON), &claims); err != nil {
		t.Fatal(err)
	}
	key, err := Issue(root, claims)
	if err != nil {
		t.Fatal(err)
	}
	return v, key, NewVerifier(func(version uint32) ([]byte, error) {
		if version != claims.Version {
			return nil, errors.New("no such version")
		}
		return root, nil
	})
}

func TestVectors(t *testing.T) {
	v, key, verifier := load(t)
	if key.Secret() != v.Key {
		t.Errorf("the key is %s, want %s", key.Secret(), v.Key)
	}
	if _, err := verifier.Key(v.Key); err != nil {
		t.Error(err)
	}
	for _, example := range v.Grants {
		g, _, err := verifier.Grant(example.Grant)
		if err != nil {
			t.Fatalf("%s: %v", example.Purpose, err)
		}
		signed, err := key.Sign(*g)
		if signed != example.Grant {
			t.Errorf("%s: signed %s (%v), want %s", example.Purpose, signed, err, example.Grant)
		}
	}
}

func TestEveryChangedByteIsRefused(t *testing.T) {
	v, _, verifier := load(t)
	checks := map[string]func(string) error{
		v.Key: func(text string) error {
			_, err := verifier.Key(text)
			return err
		},
		v.Grants[0].Grant: func(text string) error {
			_, _, err := verifier.Grant(text)
			return err
		},
	}
	for text, check := range checks {
		if err := check(text); err != nil {
			t.Fatal(err)
		}
		for i := range text {
			changed := []byte(text)
			changed[i] ^= 1
			if check(string(changed)) == nil || check(text[:i]) == nil {
				t.Errorf("%.5s was accepted with byte %d changed, or cut there", text, i)
			}
		}
	}
}

func TestAGrantIsNoKey(t *testing.T) {
	v, key, verifier := load(t)
	parts := strings.Split(v.Grants[0].Grant, ".")
	stolen := keyPrefix + parts[1] + "." + parts[3]
	if _, err := verifier.Key(stolen); !errors.Is(err, ErrForged) {
		t.Errorf("a grant's MAC passed for its key's: %v", err)
	}
	if strings.Contains(v.Grants[0].Grant, encoding.EncodeToString(key.mac)) {
		t.Error("the grant has the key's secret")
	}
}

// A key's bearer can sign anything, so the node has to check what Sign does.
func TestAGrantBeyondItsKeyIsRefused(t *testing.T) {
	v, key, verifier := load(t)
	for _, change := range [][2]string{
		{`"namespace":"ml"`, `"namespace":"templates"`},
		{`"namespace":"ml"`, `"namespace":"team"`},
		{`"deadline_unix_ms"`, `"deadline"`},
		{`7abc`, `7ABC`}, // or it would have two IDs, and could outlive its revocation
	} {
		text := strings.Replace(v.Grants[0].JSON, change[0], change[1], 1)
		signed := grantPrefix + key.encoded + "." + encoding.EncodeToString([]byte(text))
		_, _, err := verifier.Grant(signed + "." + encoding.EncodeToString(sum(key.mac, signed)))
		if err == nil || errors.Is(err, ErrForged) {
			t.Errorf("with %s: %v", change[1], err)
		}
	}
}

func BenchmarkVerifyGrant(b *testing.B) {
	v, _, verifier := load(b)
	b.ReportAllocs()
	for b.Loop() {
		if _, _, err := verifier.Grant(v.Grants[0].Grant); err != nil {
			b.Fatal(err)
		}
	}
}
