// Package ids defines the names of things: IDs, tokens and object keys.
//
// An ID is a letter for its kind, its shard in decimal, a dash, and a body in
// base 32, as in "l3-001mbq4t0c01a7hs". The body ends in a checksum, so that a
// mistyped ID is refused instead of naming something else.
package ids

import (
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
)

// A Shard is a part of the catalog. Shards are numbered from 0 with no gaps.
type Shard uint16

// MaxShards bounds the shard numbers that an ID may name.
const MaxShards = 4096

// A Layer names a layer. A shard never issues a serial twice, and never 0.
type Layer struct {
	Shard  Shard
	Serial uint64
}

// A Snapshot names a snapshot.
type Snapshot struct {
	Shard  Shard
	Serial uint64
}

// A Hold names a hold. It carries the number of its holder, because holds are
// stored by holder.
type Hold struct {
	Shard  Shard
	Holder uint32
	Serial uint64
}

// A Holder names one boot of one host. Its signature lets any shard check that the ID was really
// issued, without asking shard 0. The signature begins with a HolderTag, if the holder has one.
type Holder struct {
	Home      Shard
	Number    uint32
	Signature [9]byte
}

// The alphabet is in ASCII order, so a shard's IDs sort by serial.
const alphabet = "0123456789abcdefghijklmnopqrstuv"

var (
	encoding   = base32.NewEncoding(alphabet).WithPadding(base32.NoPadding)
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	be         = binary.BigEndian
)

// These are the sizes of the bodies, without their two-byte checksum. With the checksum they fill
// whole base-32 groups, so an ID has only one spelling.
const (
	shortBody = 8
	longBody  = 13
)

func (l Layer) String() string { return string(l.Append(make([]byte, 0, longest))) }

// Append appends the ID's text to b.
func (l Layer) Append(b []byte) []byte {
	var body [shortBody]byte
	be.PutUint64(body[:], l.Serial)
	return appendID(b, 'l', l.Shard, body[:])
}

func (s Snapshot) String() string { return format('s', s.Shard, be.AppendUint64(nil, s.Serial)) }

func (h Hold) String() string {
	var body [longBody]byte
	be.PutUint64(body[1:], h.Serial)
	be.PutUint32(body[9:], h.Holder)
	return format('p', h.Shard, body[:])
}

func (h Holder) String() string {
	return format('h', h.Home, append(be.AppendUint32(nil, h.Number), h.Signature[:]...))
}

// ParseLayer reads a layer's ID.
func ParseLayer(s string) (Layer, error) {
	shard, body, err := parse(s, 'l', "layer", shortBody)
	return Layer{shard, be.Uint64(body[:])}, err
}

// ParseSnapshot reads a snapshot's ID.
func ParseSnapshot(s string) (Snapshot, error) {
	shard, body, err := parse(s, 's', "snapshot", shortBody)
	return Snapshot{shard, be.Uint64(body[:])}, err
}

// ParseHold reads a hold's ID.
func ParseHold(s string) (Hold, error) {
	shard, body, err := parse(s, 'p', "hold", longBody)
	if err == nil && body[0] != 0 {
		err = malformed(s, "hold")
	}
	return Hold{Shard: shard, Serial: be.Uint64(body[1:]), Holder: be.Uint32(body[9:])}, err
}

// HoldersInPage is how many holder numbers one page of the list of hosts may cover. A number that
// has no host takes two bytes there.
const HoldersInPage = 1 << 16

// ParseHolder reads a holder's ID. It does not check the signature.
func ParseHolder(s string) (Holder, error) {
	home, body, err := parse(s, 'h', "holder", longBody)
	return Holder{home, be.Uint32(body[:]), [9]byte(body[4:longBody])}, err
}

// ShardOf returns the shard that an ID of any kind names, without checking
// the rest of it. It is for routing.
func ShardOf(id string) (Shard, bool) {
	head, _, ok := strings.Cut(id, "-")
	if !ok || len(head) < 2 || len(head) > 2 && head[1] == '0' {
		return 0, false
	}
	n, err := strconv.ParseUint(head[1:], 10, 16)
	return Shard(n), err == nil && n < MaxShards
}

// Check returns the shard of a well-formed ID of any kind.
func Check(id string) (Shard, error) {
	kind := byte('l')
	size := shortBody
	if id != "" && strings.IndexByte("sbph", id[0]) >= 0 {
		kind = id[0]
		if kind == 'p' || kind == 'h' {
			size = longBody
		}
	}
	shard, _, err := parse(id, kind, "valid", size)
	return shard, err
}

// checksum computes the low 16 bits of a CRC-32C. It does not call crc32.Update, because that would
// move body to the heap.
func checksum(kind byte, shard Shard, body []byte) uint16 {
	crc := ^(uint32(kind)<<16 | uint32(shard))
	for _, b := range body {
		crc = castagnoli[byte(crc)^b] ^ crc>>8
	}
	return uint16(^crc)
}

// longest is the size of the longest ID.
const longest = 30

func format(kind byte, shard Shard, body []byte) string {
	return string(appendID(make([]byte, 0, longest), kind, shard, body))
}

func appendID(b []byte, kind byte, shard Shard, body []byte) []byte {
	var raw [longBody + 2]byte
	checked := append(raw[:0], body...)
	checked = be.AppendUint16(checked, checksum(kind, shard, body))
	b = append(b, kind)
	b = strconv.AppendUint(b, uint64(shard), 10)
	b = append(b, '-')
	return encoding.AppendEncode(b, checked)
}

func parse(s string, kind byte, name string, size int) (Shard, [longBody + 2]byte, error) {
	var raw [longBody + 2]byte
	shard, ok := ShardOf(s)
	_, text, _ := strings.Cut(s, "-")
	if !ok || s[0] != kind || len(text) != encoding.EncodedLen(size+2) {
		return 0, raw, malformed(s, name)
	}
	n, err := encoding.Decode(raw[:], []byte(text))
	if err != nil || n != size+2 || be.Uint16(raw[size:]) != checksum(kind, shard, raw[:size]) {
		return 0, raw, malformed(s, name)
	}
	return shard, raw, nil
}

func malformed(s, name string) error { return malformedID{s, name} }

// A malformedID is formatted only when it is shown, since callers often try one kind of ID after another.
type malformedID struct{ text, kind string }

func (m malformedID) Error() string {
	return fmt.Sprintf("%.64q is not a %s ID; pass it exactly as Tidemark returned it", m.text, m.kind)
}
