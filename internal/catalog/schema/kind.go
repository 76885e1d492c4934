package schema

import (
	"encoding/base64"
	"encoding/binary"
	"strings"
)

// A kindForm describes kinds that are stored in fewer bytes than their text has, since every
// replica has every layer's kind in memory. Such a kind is the form's parts, one after another.
type kindForm []kindPart

// A kindPart is a fixed text, and then some bytes in base64. Their number is a multiple of
// three, so each such text has exactly one meaning, and the reverse.
type kindPart struct {
	text  string
	bytes int
}

// mostKindBytes bounds the bytes of a form's parts together.
const mostKindBytes = 33

// A row has its form's place in kindForms, counted from 1, and then those bytes. Any other kind is
// stored as 0 and its text. Add to the end only.
var kindForms = []kindForm{
	{{"memory", 0}},
	{{"disk", 0}},
	{{SyntheticName, 0}},
	{{"files2:", 24}},
	{{"files2+aes:", 24}, {";key=", 9}},
	{{"files3:", 24}},
	{{"files3+aes:", 24}, {";key=", 9}},
}

func (c *codec) kind(v *string) {
	if !c.reading {
		c.writeKind(*v)
		return
	}
	switch code := c.uvarint(); {
	case code == 0:
		c.text(v)
	case code > uint64(len(kindForms)):
		c.damaged = true
	default:
		*v = kindForms[code-1].read(c)
	}
}

func (c *codec) writeKind(kind string) {
	var raw [mostKindBytes]byte
	for i, form := range kindForms {
		if size, fits := form.parse(kind, raw[:]); fits {
			c.data = append(c.data, byte(i+1))
			c.kindBytes(raw[:size])
			return
		}
	}
	c.data = append(c.data, 0)
	c.text(&kind)
}

// kindBytes codes the bytes of a form's parts. If it has any, they begin with a checksum and two counts, which are seldom large.
func (c *codec) kindBytes(raw []byte) {
	const countsAt, countSize, countsEnd = 16, 4, 24
	if len(raw) == 0 {
		return
	}
	c.fixed(raw[:countsAt])
	for at := countsAt; at < countsEnd; at += countSize {
		count := binary.BigEndian.Uint32(raw[at:])
		number(c, &count)
		binary.BigEndian.PutUint32(raw[at:], count)
	}
	c.fixed(raw[countsEnd:])
}

// parse reports whether a kind has the form, and if so puts its bytes in raw.
func (f kindForm) parse(kind string, raw []byte) (size int, fits bool) {
	for _, part := range f {
		rest, found := strings.CutPrefix(kind, part.text)
		letters := part.bytes / 3 * 4
		if !found || len(rest) < letters {
			return 0, false
		}
		n, err := base64.RawURLEncoding.Decode(raw[size:], []byte(rest[:letters]))
		if err != nil || n != part.bytes { // The decoder skips line breaks.
			return 0, false
		}
		size += n
		kind = rest[letters:]
	}
	return size, kind == ""
}

func (f kindForm) read(c *codec) string {
	if f[0].bytes == 0 {
		return f[0].text // This needs no allocation.
	}
	raw := make([]byte, 0, mostKindBytes)
	for _, part := range f {
		raw = raw[:len(raw)+part.bytes]
	}
	c.kindBytes(raw)
	kind := make([]byte, 0, 64)
	for _, part := range f {
		kind = append(kind, part.text...)
		kind = base64.RawURLEncoding.AppendEncode(kind, raw[:part.bytes])
		raw = raw[part.bytes:]
	}
	return string(kind)
}
