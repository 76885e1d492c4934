package peers

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/tidemark/tidemark/volume/cache"
)

// A host has one connection to each peer. It sends requests whenever it likes, and the answers come back in any order.
// All numbers are big-endian. journal/cheaper-forks.md says why this is not HTTP.

// A kind says what a request asks for.
type kind uint8

const (
	// kindPing asks for an answer with no bytes.
	kindPing kind = 1 + iota
	// kindCached asks for bytes that the peer has, and kindRelayed also for those that it must fetch first.
	kindCached
	kindRelayed
)

// A request is its header, the layer's ID and the permit.
type request struct {
	id             uint32
	kind           kind
	offset, length int64
	layer          string
	permit         []byte
}

// A request's header has its kind (1 byte), its ID (4), the offset (8), the length (4), and the sizes of the layer's ID (1) and of the permit (2).
const (
	requestHeaderSize = 20
	maxPermitSize     = 16 << 10
)

var errMalformed = errors.New("it does not speak the hosts' protocol")

func (r *request) encode() []byte {
	data := append(make([]byte, 0, requestHeaderSize+len(r.layer)+len(r.permit)), byte(r.kind))
	data = binary.BigEndian.AppendUint32(data, r.id)
	data = binary.BigEndian.AppendUint64(data, uint64(r.offset))
	data = binary.BigEndian.AppendUint32(data, uint32(r.length))
	data = append(data, byte(len(r.layer)))
	data = binary.BigEndian.AppendUint16(data, uint16(len(r.permit)))
	return append(append(data, r.layer...), r.permit...)
}

func readRequest(from *bufio.Reader) (r request, err error) {
	var header [requestHeaderSize]byte
	if _, err := io.ReadFull(from, header[:]); err != nil {
		return r, err
	}
	r.kind, r.id = kind(header[0]), binary.BigEndian.Uint32(header[1:])
	r.offset, r.length = int64(binary.BigEndian.Uint64(header[5:])), int64(binary.BigEndian.Uint32(header[13:]))
	layerSize, permitSize := int(header[17]), int(binary.BigEndian.Uint16(header[18:]))
	if r.kind < kindPing || r.kind > kindRelayed || permitSize > maxPermitSize {
		return r, errMalformed
	}
	rest := make([]byte, layerSize+permitSize)
	_, err = io.ReadFull(from, rest)
	r.layer, r.permit = string(rest[:layerSize]), rest[layerSize:]
	return r, err
}

// isWithinAStripeOf reports whether a request names some bytes of a layer of that size, which lie in one stripe.
func (r *request) isWithinAStripeOf(size int64) bool {
	isInLayer := r.offset >= 0 && r.length > 0 && r.offset <= size-r.length
	return isInLayer && r.length <= cache.StripeSize-r.offset%cache.StripeSize
}

// An answer is a status (1 byte) and its request's ID (4). With statusOK, all the bytes that were asked for follow.
const answerHeaderSize = 5

// A status that is not statusOK is a refusal, and an error.
type status uint8

const (
	statusOK status = iota
	// statusAlive answers no request. It says that some are still being worked on.
	statusAlive
	statusNoPermit // also for a layer that this host does not know, so that a stranger learns nothing
	statusBadRange
	statusNotCached
	statusNotReading // it has not got the bytes, and has no hold with which to fetch them
	statusBusy
)

func (s status) Error() string {
	switch s {
	case statusNoPermit:
		return "it has refused the permit"
	case statusBadRange:
		return "the range does not lie within one MiB of the layer"
	case statusNotCached, statusNotReading:
		return "it has not got the bytes"
	case statusBusy:
		return "it is busy"
	}
	return errMalformed.Error()
}

func putAnswerHeader(into []byte, s status, id uint32) {
	into[0] = byte(s)
	binary.BigEndian.PutUint32(into[1:], id)
}

func readAnswerHeader(from io.Reader) (s status, id uint32, err error) {
	var header [answerHeaderSize]byte
	_, err = io.ReadFull(from, header[:])
	return status(header[0]), binary.BigEndian.Uint32(header[1:]), err
}
