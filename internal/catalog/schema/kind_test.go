package schema

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
)

const someTail = "Az09-_abcdefghijklmnopqrstuvwxyz"

func storedKind(kind string) []byte {
	var c codec
	c.kind(&kind)
	return c.data
}

func TestTheKindsOfFilesAreStoredShort(t *testing.T) {
	const usualTail = "c2l4dGVlbiBieXRlcy4uLgABhqAAABQA" // an index of 100,000 bytes, and 5,120 blocks
	for kind, size := range map[string]int{
		"disk":                1,
		"files3:" + usualTail: 22,
		"files3+aes:" + usualTail + string(ids.CheckOfKey(nil)): 31,
	} {
		if got := len(storedKind(kind)); got != size {
			t.Errorf("%q takes %d bytes; want %d", kind, got, size)
		}
	}
}

func FuzzAKindComesBackAsItWas(f *testing.F) {
	for _, start := range []string{"", "disk", "memory", SyntheticName, "files2:", "files2+aes:", "files3:", "files3+aes:"} {
		for _, tail := range []string{"", someTail, someTail[1:], someTail + "a", someTail[1:] + "\n", someTail[1:] + "=", strings.Repeat("\r", 32)} {
			f.Add(start + tail)
			f.Add(start + tail + string(ids.CheckOfKey(nil)))
		}
	}
	f.Fuzz(func(t *testing.T, kind string) {
		asText := codec{data: []byte{0}} // as formats 8 to 10 have the kinds of files
		asText.text(&kind)
		for _, stored := range [][]byte{storedKind(kind), asText.data} {
			c := codec{data: stored, reading: true}
			var got string
			c.kind(&got)
			if got != kind || !c.intact() {
				t.Errorf("%q is stored as %q, and comes back as %q", kind, stored, got)
			}
			short := codec{data: stored[:len(stored)-1], reading: true}
			short.kind(&got)
			if short.intact() {
				t.Errorf("%q is read without its last byte", stored)
			}
		}
	})
}
