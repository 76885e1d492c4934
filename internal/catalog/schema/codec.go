package schema

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/tenants"
)

// A row lists its fields once, for both encoding and decoding, so that the
// two cannot drift apart.
type row interface {
	fields(*codec)
}

// A codec appends fields to data or, when reading, takes them from it.
type codec struct {
	data    []byte
	reading bool
	damaged bool
	// skipsTexts makes reading leave out the texts that only a few readers need. Such a row must never be stored.
	skipsTexts bool
}

// Encode returns a row as it is stored.
func Encode(r row) []byte { return EncodeWithRoom(r, 64) }

// EncodeWithRoom is Encode for a caller that knows about how many bytes it will need.
func EncodeWithRoom(r row, room int) []byte {
	c := codec{data: make([]byte, 0, room)}
	r.fields(&c)
	return c.data
}

// Decode fills a row from its stored form, and reports whether that was intact.
func Decode(data []byte, r row) bool {
	c := codec{data: data, reading: true}
	r.fields(&c)
	return c.intact()
}

func (c *codec) intact() bool { return !c.damaged && len(c.data) == 0 }

func (c *codec) take(n uint64) []byte {
	if n > uint64(len(c.data)) {
		c.damaged = true
		return nil
	}
	taken := c.data[:n]
	c.data = c.data[n:]
	return taken
}

func number[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](c *codec, v *T) {
	if !c.reading {
		c.data = binary.AppendUvarint(c.data, uint64(*v))
		return
	}
	n := c.uvarint()
	*v = T(n)
	if uint64(*v) != n {
		c.damaged = true
	}
}

// nearTime codes a time by the bits in which it differs from another. That is short if they are close, or if the time is 0.
func nearTime(c *codec, other int64, time *int64) {
	other ^= 1 << 13 // The one time that loses its short code to 0 is then 8 s away, where few are.
	// This undoes itself.
	convert := func(n int64) int64 {
		if n == 0 || n == other {
			return n
		}
		return n ^ other
	}
	code := convert(*time)
	number(c, &code)
	*time = convert(code)
}

// uvarint reads a number, or 0 if the data is damaged.
func (c *codec) uvarint() uint64 {
	if len(c.data) > 0 && c.data[0] < 0x80 {
		n := c.data[0]
		c.data = c.data[1:]
		return uint64(n)
	}
	if len(c.data) >= 8 { // Serials and times take six to eight bytes, which a loop would be slow for.
		if word, size := cutUvarint(c.data); size <= 8 {
			c.data = c.data[size:]
			return joinUvarint(word)
		}
	}
	n, size := binary.Uvarint(c.data)
	if size <= 0 {
		c.damaged = true
		return 0
	}
	c.data = c.data[size:]
	return n
}

// cutUvarint takes at least eight bytes, and returns those of the number with which they begin. If that is longer, its size is 9.
func cutUvarint(data []byte) (word uint64, size int) {
	const continues = 0x8080808080808080
	word = binary.LittleEndian.Uint64(data)
	ends := ^word & continues
	return word & ((ends - 1) ^ ends), bits.TrailingZeros64(ends)>>3 + 1
}

func joinUvarint(w uint64) uint64 {
	w = w&0x007f007f007f007f | w&0x7f007f007f007f00>>1
	w = w&0x00003fff00003fff | w&0x3fff00003fff0000>>2
	return w&0x000000000fffffff | w&0x0fffffff00000000>>4
}

func (c *codec) fixed(v []byte) {
	if c.reading {
		copy(v, c.take(uint64(len(v))))
	} else {
		c.data = append(c.data, v...)
	}
}

func (c *codec) text(v *string) {
	size := uint64(len(*v))
	number(c, &size)
	if !c.reading {
		c.data = append(c.data, *v...)
		return
	}
	switch text := c.take(size); string(text) { // Only the last case allocates.
	case *v:
	case tenants.DefaultNamespace:
		*v = tenants.DefaultNamespace
	case SyntheticName:
		*v = SyntheticName
	default:
		*v = string(text)
	}
}

// rareText is text for one that skipsTexts leaves out.
func (c *codec) rareText(v *string) {
	if c.skipsTexts {
		c.take(c.uvarint())
	} else {
		c.text(v)
	}
}

// optional reports whether a row has its last fields. It is for fields that most rows do without,
// which then take no space. It is not a way to read older formats.
func (c *codec) optional(set bool) bool {
	if c.reading {
		return len(c.data) > 0
	}
	return set
}

// flags packs booleans into a number, which takes a second byte if any after the seventh is set.
func (c *codec) flags(flags ...*bool) {
	var bits uint16
	for i, f := range flags {
		if *f {
			bits |= 1 << i
		}
	}
	number(c, &bits)
	if c.reading {
		c.damaged = c.damaged || bits>>max(len(flags), 8) != 0
		for i, f := range flags {
			*f = bits&(1<<i) != 0
		}
	}
}

func list[T any](c *codec, items *[]T, fields func(*T, *codec)) {
	n := uint64(len(*items))
	number(c, &n)
	if c.reading {
		if n > uint64(len(c.data)) {
			c.damaged = true
			return
		}
		*items = slices.Grow([]T(nil), int(n))[:n]
	}
	if n == 0 {
		return
	}
	onHeap := *c // Calling a function value moves its arguments there, and most lists are empty.
	for i := range *items {
		fields(&(*items)[i], &onHeap)
	}
	*c = onHeap
}
