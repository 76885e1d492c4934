package schema

import (
	"math"

	"github.com/tidemark/tidemark/internal/ids"
)

// Doubt is the part of the state that deals with lost early grants. A shard is in doubt from a cold
// start that may have lost some, until their holders have had them restored. Package doubt has the rules.
type Doubt struct {
	// Group is the counter's first value after the last cold start. It names the time until the
	// next, in which no commit is lost. It only rises, and no two histories share one (L5).
	Group uint64
	// From is 0 unless the shard is in doubt. No grant that it has lost has a lower serial.
	From uint64
	// NeedsOperator says that callers with no ticket may have lost holds too (B12).
	NeedsOperator bool
	// Unvoided is 0, or the serial from which the other shards have yet to be told of the gaps (L4).
	Unvoided uint64
	// VoidFrom is 0, or the serial from which links' holds have yet to be compared with other shards' gaps.
	VoidFrom uint64
	// Began is a time in Unix milliseconds after the token of every lost pin, unless its holder checks its receipts (H5).
	Began int64

	Others Others
}

// Others is the flag that says that an earlier release has given early grants to callers with no ticket (H1).
type Others struct {
	Admitted bool
	Stamp    uint64 // of the last change of Admitted
}

func (d *Doubt) fields(c *codec) {
	c.flags(&d.NeedsOperator, &d.Others.Admitted)
	for _, serial := range []*uint64{&d.Group, &d.From, &d.Unvoided, &d.VoidFrom, &d.Others.Stamp} {
		number(c, serial)
	}
	number(c, &d.Began) // Format 11 dated the last grant to others here.
}

// InDoubt reports whether the shard may lack early grants that their holders can still restore.
func (s *State) InDoubt() bool { return s.Doubt.From != 0 }

// OthersMayHoldEarly reports whether callers with no ticket may have early grants, in this history or in another that
// has all which is shipped. A change of the flag that is not shipped may be that of a leader which never committed it.
func (s *State) OthersMayHoldEarly() bool {
	return s.Doubt.Others.Admitted || !s.Shipped(s.Doubt.Others.Stamp)
}

// Spares reports whether a lost grant may be keeping the layer or link with this serial (B9).
func (s *State) Spares(serial uint64) bool {
	fromEarlierGroup := s.Serials.Inherited || serial < s.Doubt.Group
	return s.InDoubt() && fromEarlierGroup
}

// A Receipt has all that is needed to make a lost grant again. Its holder keeps it, signed.
type Receipt struct {
	// Hold has no serial and no layer if the grant is an open whose hold is on another shard.
	Hold Hold
	// These are set if the grant added layers.
	Added     uint8
	Namespace string
}

// WithoutPlace returns the receipt as its holder gets it. That of an open restores only the hold, and under a token of its
// own. So a lost place stays lost, and the open's token is free to be decided again (S5).
func (r Receipt) WithoutPlace() Receipt {
	if r.Hold.Opening.Generation != 0 {
		r.Hold.Token = r.Hold.Token.OfEarlyHold()
		r.Hold.Opening = Opening{}
	}
	return r
}

func (r *Receipt) fields(c *codec) {
	number(c, &r.Hold.ID.Shard)
	number(c, &r.Hold.ID.Holder)
	number(c, &r.Hold.ID.Serial)
	c.fixed(r.Hold.Fingerprint[:])
	number(c, &r.Added)
	c.text(&r.Namespace)
	r.Hold.Opening.fields(c)
	r.Hold.fields(c)
}

// A Ticket is shard 0's row of one enrolment.
type Ticket struct {
	Holder    uint32
	Enrolment ids.Token
	Journal   string
	Answered  uint64 // the latest roll call that it has answered, or that came before it
	Durable   bool   // it gets no early grants
}

func (t *Ticket) fields(c *codec) {
	c.text(&t.Journal)
	number(c, &t.Answered)
	c.flags(&t.Durable)
}

// Key returns the key of the ticket's row.
func (t *Ticket) Key() Key { return TicketsKey().Holder(t.Holder).Token(t.Enrolment) }

func (t *Ticket) answerKey() Key {
	return AnswersKey(t.Durable).Serial(t.Answered).Holder(t.Holder).Token(t.Enrolment)
}

// PutTicket stores a ticket that has no row.
func (tx *Tx) PutTicket(t Ticket) {
	tx.PutRow(t.Key(), &t)
	tx.PutKey(t.answerKey())
}

// DeleteTicket removes a ticket that this decision has just read.
func (tx *Tx) DeleteTicket(t Ticket) {
	tx.DeleteRow(t.Key())
	tx.DeleteRow(t.answerKey())
}

// DeleteTickets removes all of a holder's tickets.
func (tx *Tx) DeleteTickets(holder uint32) {
	var tickets []Ticket
	prefix := TicketsKey().Holder(holder)
	tx.Scan(prefix, prefix.End(), math.MaxInt, func(k Key, data []byte) {
		t := Ticket{Holder: holder, Enrolment: k.TokenAt(len(prefix))}
		tx.DecodeRow(k, data, &t)
		tickets = append(tickets, t)
	})
	for _, t := range tickets {
		tx.DeleteTicket(t)
	}
}

// A RollCall is shard 0's row of the latest doubt that a shard has reported.
type RollCall struct {
	Shard  ids.Shard
	Group  uint64
	Number uint64 // a serial of shard 0
	// WentBack says that the shard may have lost settled holds too, as in a salvage.
	WentBack bool
	Drop     uint64 // the shard's Drop.Version
}

func (r *RollCall) fields(c *codec) {
	number(c, &r.Group)
	number(c, &r.Number)
	c.flags(&r.WentBack)
	number(c, &r.Drop)
}

// These are the prefixes of the parts of TableRoll.

func TicketsKey() Key     { return Table(TableRoll).Tag(0) } // holder, enrolment → Ticket
func RollCallsKey() Key   { return Table(TableRoll).Tag(2) } // shard → RollCall
func LatestCallKey() Key  { return Table(TableRoll).Tag(3) } // → the highest RollCall.Number
func LatestCheckKey() Key { return Table(TableRoll).Tag(5) } // → the same, of those with WentBack

// AnswersKey is followed by Ticket.Answered, the holder and the enrolment.
func AnswersKey(durable bool) Key {
	if durable {
		return Table(TableRoll).Tag(4)
	}
	return Table(TableRoll).Tag(1)
}

// BarredHoldKey is the key of the row that keeps a hold from being restored.
func BarredHoldKey(id ids.Hold) Key { return Table(TableBarred).Holder(id.Holder).Serial(id.Serial) }

// BarredLinkKey is the same for the hold of a link.
func BarredLinkKey(t ids.Token) Key { return Table(TableBarred).Holder(LinkHolder).Token(t) }

// IsVoid reports whether a link's shard has said that it has lost the link with this token (L4).
func (v *View) IsVoid(link ids.Token) bool {
	return startsBy(v.gapsIn(Table(TableVoid).Shard(link.Shard()), link.Serial(), 1), link.Serial())
}
