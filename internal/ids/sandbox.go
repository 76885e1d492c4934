package ids

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// A Sandbox is the ID of a sandbox. A sandbox that is created under the name of a deleted one has another.
type Sandbox struct {
	Shard  Shard
	Serial uint64
}

func (s Sandbox) String() string { return format('b', s.Shard, be.AppendUint64(nil, s.Serial)) }

// ParseSandbox reads a sandbox's ID.
func ParseSandbox(s string) (Sandbox, error) {
	shard, body, err := parse(s, 'b', "sandbox", shortBody)
	return Sandbox{shard, be.Uint64(body[:])}, err
}

// A SandboxName is a name such as "acme/box".
type SandboxName struct {
	Namespace, Own string
}

func (n SandboxName) String() string { return n.Namespace + "/" + n.Own }

func isWordChar(c rune) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '_'
}

func isOwnName(s string) bool {
	isOther := func(c rune) bool { return !isWordChar(c) && c != '.' && c != '-' }
	return s != "" && isWordChar(rune(s[0])) && !strings.ContainsFunc(s, isOther)
}

// IsSandboxName tells a sandbox's name from an ID, which has no slash.
func IsSandboxName(s string) bool { return strings.Contains(s, "/") }

// ParseSandboxName splits a sandbox's name at its last slash.
func ParseSandboxName(s string) (SandboxName, error) {
	slash := strings.LastIndexByte(s, '/')
	name := SandboxName{Namespace: s[:max(slash, 0)], Own: s[slash+1:]}
	isNamespace := name.Namespace != "" && !strings.ContainsRune(name.Namespace, 0)
	if !isNamespace || !isOwnName(name.Own) || max(len(name.Namespace), len(name.Own)) > maxName {
		return SandboxName{}, fmt.Errorf(`%.64q is not like "acme/box"; give a namespace, a slash, and up to %d letters, digits and "_.-"`, s, maxName)
	}
	return name, nil
}

// Anchor returns the shard that a name belongs to among so many. It is the jump hash of Lamping and Veach:
// with more shards, a name either stays where it is or moves to one of the new ones. It must never change.
func (n SandboxName) Anchor(shards int) Shard {
	sum := sha256.Sum256([]byte(n.String()))
	random := be.Uint64(sum[:])
	var chosen uint64
	for next := uint64(0); next < uint64(shards); {
		chosen = next
		random = random*2862933555777941757 + 1
		next = (chosen + 1) << 31 / (random>>33 + 1)
	}
	return Shard(chosen)
}
