package nbd

import (
	"encoding/binary"
	"iter"
	"slices"
)

// This file lets a client ask where an export has holes. The protocol allows that only with structured replies.

// A Sparse is an Export that knows its holes.
type Sparse interface {
	// Extents yields the lengths of the parts of a range, in order, and whether each is certainly zeros.
	Extents(offset, length int64) iter.Seq2[int64, bool]
}

const (
	optStructuredReply = 8
	optListContexts    = 9
	optSetContexts     = 10
	repContext         = 4

	allocationContext        = "base:allocation"
	allocationID      uint32 = 1

	cmdBlockStatus = 7
	flagOneExtent  = 1 << 3
	stateHole      = 1<<0 | 1<<1 // it takes no space, and reads as zeros
	maxExtents     = 1 << 16

	chunkMagic  uint32 = 0x668e33ef
	chunkIsLast uint16 = 1

	chunkNone   uint16 = 0
	chunkData   uint16 = 1
	chunkStatus uint16 = 5
	chunkError  uint16 = 1<<15 | 1
)

// offerContexts answers an option that lists or chooses what a client can ask about blocks.
func (c *connection) offerContexts(option uint32, data []byte) {
	name, queries, valid := parseQueries(data)
	if !valid || !c.structured {
		c.answer(option, repInvalid)
		return
	}
	if c.find(name) == nil {
		c.answer(option, repUnknown)
		return
	}
	wanted := slices.Contains(queries, allocationContext)
	if option == optSetContexts {
		c.showsHoles = wanted
	} else if len(queries) == 0 || slices.Contains(queries, "base:") {
		wanted = true
	}
	if wanted {
		c.answer(option, repContext, allocationID, []byte(allocationContext))
	}
	c.answer(option, repAck)
}

func parseQueries(data []byte) (export string, queries []string, valid bool) {
	export, data, valid = cutString(data)
	if !valid || len(data) < 4 {
		return "", nil, false
	}
	count := binary.BigEndian.Uint32(data)
	for data = data[4:]; valid && len(data) > 0; {
		var query string
		query, data, valid = cutString(data)
		queries = append(queries, query)
	}
	return export, queries, valid && len(queries) == int(count)
}

func cutString(data []byte) (text string, rest []byte, valid bool) {
	if len(data) < 4 || int64(binary.BigEndian.Uint32(data)) > int64(len(data)-4) {
		return "", nil, false
	}
	end := 4 + binary.BigEndian.Uint32(data)
	return string(data[4:end]), data[end:], true
}

type extent struct{ Length, State uint32 }

// extentsOf describes the range of a request, or its beginning.
func extentsOf(export Export, req request) (extents []extent) {
	sparse, knows := export.(Sparse)
	if !knows {
		return []extent{{Length: req.Length}}
	}
	most := maxExtents
	if req.Flags&flagOneExtent != 0 {
		most = 1
	}
	for length, isHole := range sparse.Extents(int64(req.Offset), int64(req.Length)) {
		next := extent{Length: uint32(length)}
		if isHole {
			next.State = stateHole
		}
		switch last := len(extents) - 1; {
		case last >= 0 && extents[last].State == next.State:
			extents[last].Length += next.Length
		case len(extents) == most:
			return extents
		default:
			extents = append(extents, next)
		}
	}
	return extents
}

func (c *connection) replyWithStatus(export Export, req request) {
	if !c.showsHoles || req.Length == 0 {
		c.reply(req, errInvalid, nil)
		return
	}
	extents := extentsOf(export, req)
	c.replying.Lock()
	defer c.replying.Unlock()
	c.putChunk(req, chunkStatus, nil, allocationID, extents)
	_ = c.out.Flush() // a broken socket also ends the loop that reads from it
}

// putStructured buffers what a simple reply would say.
func (c *connection) putStructured(req request, code uint32, data []byte) {
	switch {
	case code != 0:
		c.putChunk(req, chunkError, nil, code, uint16(0))
	case len(data) == 0:
		c.putChunk(req, chunkNone, nil)
	default:
		c.putChunk(req, chunkData, data, req.Offset)
	}
}

// putChunk buffers a reply's only chunk, which has the fields and then the data.
func (c *connection) putChunk(req request, kind uint16, data []byte, fields ...any) {
	c.put(chunkMagic, chunkIsLast, kind, req.Cookie, uint32(sizeOf(fields)+len(data)))
	c.put(fields...)
	_, _ = c.out.Write(data)
}
