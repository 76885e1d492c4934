// Package ticket signs and checks tickets and receipts. Any shard can check them without asking another.
//
// A ticket shows that shard 0 has enrolled a holder for its roll calls. A receipt is the row of an
// early grant, from which its shard makes the grant again if it has lost it.
package ticket

import (
	"crypto/hmac"
	"encoding/binary"
	"errors"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/mac"
)

// ErrInvalid means that a ticket or a receipt is damaged or forged, or is shown for another holder or hold.
var ErrInvalid = errors.New("this repository did not issue it for this holder and this hold")

// The purposes keep a signature for one kind of thing from being taken for another.
const (
	forTicket  = "t"
	forReceipt = "r"
)

const macSize = 16

// usualReceiptSize leaves out the terms and the key.
const usualReceiptSize = 112

// A Signer makes and checks tickets and receipts. It is safe for concurrent use.
type Signer struct{ key *mac.Key }

// NewSigner returns a Signer whose key derives from the repository's secret.
func NewSigner(secret string) *Signer {
	key := mac.NewKey([]byte(secret)).Sum("tidemark tickets and receipts, version 1", nil)
	return &Signer{mac.NewKey(key[:])}
}

func (s *Signer) sign(purpose string, body []byte) []byte {
	sum := s.key.Sum(purpose, body)
	return append(body, sum[:macSize]...)
}

func (s *Signer) open(purpose string, signed []byte) (body []byte, genuine bool) {
	size := len(signed) - macSize
	if size < 0 {
		return nil, false
	}
	sum := s.key.Sum(purpose, signed[:size])
	return signed[:size], hmac.Equal(signed[size:], sum[:macSize])
}

// Ticket returns the ticket of an enrolment.
func (s *Signer) Ticket(holder uint32, enrolment ids.Token) []byte {
	return s.sign(forTicket, binary.BigEndian.AppendUint32(enrolment[:], holder))
}

// OpenTicket returns the enrolment of a ticket, if that is this holder's.
func (s *Signer) OpenTicket(holder uint32, ticket []byte) (enrolment ids.Token, _ error) {
	body, genuine := s.open(forTicket, ticket)
	if !genuine || binary.BigEndian.Uint32(body[len(enrolment):]) != holder {
		return enrolment, ErrInvalid
	}
	return ids.Token(body), nil
}

// Enrolment returns the enrolment that a ticket names, and does not check its signature.
func Enrolment(ticket []byte) (enrolment ids.Token, _ error) {
	if len(ticket) != len(enrolment)+4+macSize || ids.Token(ticket) == (ids.Token{}) {
		return enrolment, ErrInvalid
	}
	return ids.Token(ticket), nil
}

// Receipt returns a receipt as its holder keeps it.
func (s *Signer) Receipt(r schema.Receipt) []byte {
	return s.sign(forReceipt, schema.EncodeWithRoom(&r, usualReceiptSize+len(r.Hold.Terms)+len(r.Hold.Key)))
}

// OpenReceipt reads a receipt, if it is this hold's.
func (s *Signer) OpenReceipt(hold ids.Hold, receipt []byte) (schema.Receipt, error) {
	r, genuine := s.openReceipt(receipt)
	if !genuine || r.Hold.ID != hold {
		return r, ErrInvalid
	}
	return r, nil
}

func (s *Signer) openReceipt(receipt []byte) (r schema.Receipt, genuine bool) {
	body, genuine := s.open(forReceipt, receipt)
	if !genuine {
		return r, false
	}
	intact := schema.Decode(body, &r)
	return r, intact
}
