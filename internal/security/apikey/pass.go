package apikey

import "strings"

// A key's bearer shows a host's agent a pass, and never the key. A pass is the key's signature of that host's name. A node
// only tells that host whose pass it is, and takes it for nothing else. So a host that is taken over gains nothing by one.

const passPrefix = "tmh1."

// MaxPass is the length of the longest pass.
const MaxPass = maxKey + 512

// PassFor returns what to show a host's agent in the key's place.
func (k *Key) PassFor(host string) string {
	signed := passPrefix + k.encoded + "." + encoding.EncodeToString([]byte(host))
	return signed + "." + encoding.EncodeToString(sum(k.mac, signed))
}

// IsPass reports whether a text has the form of a pass.
func IsPass(text string) bool {
	return strings.HasPrefix(text, passPrefix) && strings.Count(text, ".") == 3 && len(text) <= MaxPass
}

// Pass returns the claims of the key that has made a pass for this host.
func (v *Verifier) Pass(text, host string) (*Claims, error) {
	if !IsPass(text) {
		return nil, errNotAKey
	}
	parts := strings.Split(text, ".")
	signed := passPrefix + parts[1] + "." + encoding.EncodeToString([]byte(host))
	key, err := v.check(parts[1], parts[3], func(key *Key) []byte { return sum(key.mac, signed) })
	if err != nil {
		return nil, err
	}
	return &key.Claims, nil
}
