package overlay

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"sort"
	"time"

	"github.com/tidemark/tidemark/layer"
)

// A write that covers part of a block needs the rest of it from below. If the store does not answer, the write is kept as
// a fragment: its bytes go to the data file, and their range to the header. The block stays Inherited, and has a sum as if
// it were written. A fragment counts only while its block is Inherited, and only below the header's Inherits.

const (
	// mostFragments fit into the header's page, beside the longest name.
	mostFragments = 380
	fragmentSize  = 10

	// DefaultFetchPatience is the default of Options.FetchPatience.
	DefaultFetchPatience = time.Second
	// If a write has waited for that long within awayFor, the others wait only briefPatience.
	briefPatience = 5 * time.Millisecond
	awayFor       = 10 * time.Second
)

// A fragment is a range within one block.
type fragment struct{ From, To int64 }

// encodeFragments returns a checksum, their number, and each one's offset and length. For none it is all zeros.
func encodeFragments(fragments []fragment) []byte {
	var body []byte
	for _, f := range fragments {
		body = binary.BigEndian.AppendUint64(body, uint64(f.From))
		body = binary.BigEndian.AppendUint16(body, uint16(f.To-f.From))
	}
	encoded := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body))
	return append(binary.BigEndian.AppendUint16(encoded, uint16(len(fragments))), body...)
}

func decodeFragments(encoded []byte) (fragments []fragment, _ error) {
	count := min(int(binary.BigEndian.Uint16(encoded[crc32.Size:])), mostFragments)
	body := encoded[crc32.Size+2:][:count*fragmentSize]
	if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(encoded) {
		return nil, errors.New("its list of partly written blocks does not match its checksum")
	}
	for entry := range slices.Chunk(body, fragmentSize) {
		from := int64(binary.BigEndian.Uint64(entry))
		fragments = append(fragments, fragment{from, from + int64(binary.BigEndian.Uint16(entry[8:]))})
	}
	return fragments, nil
}

// fragmentsFrom returns those that end after an offset, in order.
func (h header) fragmentsFrom(offset int64) []fragment {
	return h.Fragments[sort.Search(len(h.Fragments), func(i int) bool { return h.Fragments[i].To > offset }):]
}

// hasFragments reports whether a block has any that count.
func (d *delta) hasFragments(start int64) bool {
	next := d.header.fragmentsFrom(start)
	return len(next) > 0 && next[0].From < min(start+blockSize, d.header.Inherits) && d.blocks.kind(start/blockSize) == Inherited
}

// cutAtFragment shortens an inherited piece to its first fragment, or to what comes before that.
func (d *delta) cutAtFragment(piece Piece) Piece {
	next := d.header.fragmentsFrom(piece.From)
	switch {
	case len(next) == 0:
	case next[0].From <= piece.From:
		piece.Kind, piece.To = Written, min(piece.To, next[0].To)
	default:
		piece.To = min(piece.To, next[0].From)
	}
	return piece
}

// withFragment returns the fragments that count, and one more, which it joins with those that it touches in its block.
func (d *delta) withFragment(added fragment) (all []fragment, joined fragment) {
	for _, f := range d.header.Fragments {
		isInBlock := layer.RoundDown(f.From) == layer.RoundDown(added.From)
		switch {
		case isInBlock && f.From <= added.To && added.From <= f.To:
			added = fragment{min(f.From, added.From), max(f.To, added.To)}
		case d.hasFragments(layer.RoundDown(f.From)):
			all = append(all, f)
		}
	}
	i, _ := slices.BinarySearchFunc(all, added, func(a, b fragment) int { return cmp.Compare(a.From, b.From) })
	return slices.Insert(all, i, added), added
}

// givenUp stands in fetched for a block that the store has not sent in time.
var givenUp = []byte{}

func (f fetched) hasGivenUp(start int64) bool { return f[start] != nil && len(f[start]) == 0 }

// planFragments returns the parts of a write, at most two, that are to be fragments, and the range that is left. A
// block that has fragments and can take no more is made whole first, which changes nothing that can be read.
func (d *delta) planFragments(from, to int64, below fetched) (parts []fragment, rest fragment, _ error) {
	rest = fragment{from, to}
	if len(d.header.Fragments) == 0 && below == nil {
		return nil, rest, nil
	}
	for _, start := range slices.Compact([]int64{layer.RoundDown(from), layer.RoundDown(to - 1)}) {
		part := fragment{max(from, start), min(to, start+blockSize)}
		isWhole := part.From == start && part.To >= min(start+blockSize, d.header.Size)
		isGivenUp := below.hasGivenUp(start) && d.blocks.kind(start/blockSize) == Inherited
		if isWhole || !isGivenUp && !d.hasFragments(start) {
			continue
		}
		all, _ := d.withFragment(part)
		if len(all)+len(parts) > mostFragments || start+blockSize > d.header.Inherits {
			if err := d.makeWhole(start, below); err != nil {
				return nil, rest, err
			}
			continue
		}
		parts = append(parts, part)
		if part.From == from {
			rest.From = part.To
		} else {
			rest.To = part.From
		}
	}
	return parts, rest, nil
}

// makeWhole writes a block as it reads now.
func (d *delta) makeWhole(start int64, below fetched) error {
	if !d.hasFragments(start) {
		return nil
	}
	if len(below[start]) == 0 {
		return missingBlock(start)
	}
	stored, block := make([]byte, blockSize), slices.Clone(below[start])
	if err := d.readLocked(stored, start); err != nil {
		return err
	}
	for _, f := range d.header.fragmentsFrom(start) {
		if f.From < start+blockSize {
			copy(block[f.From-start:], stored[f.From-start:f.To-start])
		}
	}
	clear(block[min(blockSize, d.header.Inherits-start):])
	return d.overwrite(block[:min(blockSize, d.header.Size-start)], start, nil)
}

func (d *delta) writeFragment(p []byte, offset int64) error {
	start := layer.RoundDown(offset)
	h := d.header
	var joined fragment
	h.Fragments, joined = d.withFragment(fragment{offset, offset + int64(len(p))})
	data, at := p, offset
	if !d.hasFragments(start) { // The data file may have bytes there that a failed write has left.
		data, at = make([]byte, blockSize), start
		copy(data[offset-start:], p)
	}
	return d.changeBytes(data, at, nil, func() error {
		if err := d.writeData(data, at); err != nil {
			return err
		}
		if joined.To-joined.From == blockSize {
			return d.mark(start/blockSize, start/blockSize+1, Written)
		}
		return d.setHeader(h)
	})
}

// fetchOrGiveUp is fetchBelow, but gives a block up if that takes long. It waits for one that has been given up in vain.
func (o *Overlay) fetchOrGiveUp(ctx context.Context, v *View, name string, offset int64, blocks fetched) (fetched, error) {
	if blocks.hasGivenUp(offset) || name == o.log.volatile {
		return v.fetchBelow(ctx, name, offset, blocks)
	}
	patience := o.fetchPatience
	if last := o.gaveUp.Load(); last != nil && time.Since(*last) < awayFor {
		patience = min(patience, briefPatience)
	}
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	all, err := v.fetchBelow(brief, name, offset, blocks)
	isLate := err != nil && errors.Is(brief.Err(), context.DeadlineExceeded) && ctx.Err() == nil
	if !isLate {
		return all, err
	}
	if patience == o.fetchPatience { // Otherwise a store that answers in 20 ms would count as away for ever.
		o.gaveUp.Store(new(time.Now()))
	}
	if blocks == nil {
		blocks = fetched{}
	}
	blocks[offset] = givenUp
	return blocks, nil
}
