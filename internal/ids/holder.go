package ids

import (
	"crypto/hmac"
	"crypto/sha256"
	"strings"
)

// A HolderTag is a hash of a holder's machine, followed by one of its host and boot ID. If the
// catalog and the bucket are rolled back together, a number can be issued again, and only their tags
// then tell the two holders apart. Holders of earlier versions have the tag 0.
type HolderTag uint32

const tagSize = 4

// TagOfBoot returns the tag of a new holder, which is never 0.
func TagOfBoot(host, bootID string) HolderTag {
	return HolderTag(hashOfMachine(host))<<16 | HolderTag(max(shortHash(host+"\x00"+bootID), 1))
}

func hashOfMachine(host string) uint16 {
	machine, _, _ := strings.Cut(host, "/")
	return shortHash(machine)
}

func shortHash(text string) uint16 {
	sum := sha256.Sum256([]byte(text))
	return be.Uint16(sum[:])
}

// TaggedFor reports whether the ID begins as the tag of a host's machine does. That proves nothing,
// and a holder with no tag fails it for its own host.
func (h Holder) TaggedFor(host string) bool { return be.Uint16(h.Signature[:]) == hashOfMachine(host) }

// SignHolder makes the ID of a holder that has no tag.
func SignHolder(secret []byte, home Shard, number uint32) Holder {
	return SignTaggedHolder(secret, home, number, 0)
}

// SignTaggedHolder makes the ID of a holder with the repository's secret.
func SignTaggedHolder(secret []byte, home Shard, number uint32, tag HolderTag) Holder {
	var signature []byte
	if tag != 0 {
		signature = be.AppendUint32(nil, uint32(tag))
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write(be.AppendUint32(be.AppendUint16(nil, uint16(home)), number))
	mac.Write(signature)
	return Holder{home, number, [9]byte(mac.Sum(signature))}
}

// Verify reports whether the repository with this secret issued h, and returns its tag.
func (h Holder) Verify(secret []byte) (_ HolderTag, issued bool) {
	for _, tag := range []HolderTag{HolderTag(be.Uint32(h.Signature[:tagSize])), 0} {
		want := SignTaggedHolder(secret, h.Home, h.Number, tag)
		if hmac.Equal(h.Signature[:], want.Signature[:]) {
			return tag, true
		}
	}
	return 0, false
}

// SignedBy reports whether the repository with this secret issued h.
func (h Holder) SignedBy(secret []byte) bool {
	_, issued := h.Verify(secret)
	return issued
}
