package schema

import (
	"crypto/sha256"
	"fmt"
)

// A TicketStub is what the bucket keeps of a ticket outside shard 0's log. From it, a salvage that lacks
// the end of that log learns which hosts deletion must wait for.
type TicketStub struct {
	Holder Holder
	Ticket Ticket
	// Stamp is a value of shard 0's counter at which the ticket existed. Rows with a higher counter have it, unless it has ended.
	Stamp uint64
}

func (s *TicketStub) fields(c *codec) {
	number(c, &s.Stamp)
	number(c, &s.Ticket.Holder)
	c.fixed(s.Ticket.Enrolment[:])
	s.Ticket.fields(c)
	number(c, &s.Holder.ID.Number)
	s.Holder.fields(c)
}

// StubName returns the name of the stub of the ticket with a key. It does not reveal the enrolment, which only the holder may know.
func StubName(ticket Key) string { return fmt.Sprintf("%x", sha256.Sum256(ticket)) }
