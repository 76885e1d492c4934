package doubt

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file runs on shard 0 (H2, G20). Each doubt that is reported gets a serial, which is the number of
// its roll call. A holder hears of a number only once it is shipped, and with it of the groups of all
// the roll calls so far. So one number says which groups a ticket has answered for.

// A salvage changes the secret, and so ends every holder's ID and every ticket's signature. So an enrolment is
// found by its token alone, which only its holder knows. A fence deletes the holder's tickets.

// MostTickets is how many tickets one holder may have.
const MostTickets = 64

// These are final answers.
var (
	ErrUnknownTicket  = errors.New("the ticket was returned, or was lost in a salvage; take another with a new token")
	ErrTooManyTickets = fmt.Errorf("a holder has at most %d tickets; return those that are no longer used", MostTickets)
)

// Enrol records a ticket. It has no early grant yet, so it need not answer the roll calls so far. But after
// a salvage its holder may have lost holds, together with an earlier ticket.
func Enrol(tx *catalog.Tx, req catalog.Request, journal string, durable bool) error {
	if _, enrolled := ticketOf(&tx.View, req.Holder.Number, req.Token); enrolled {
		return nil
	}
	if err := tx.AdmitHolder(req.Holder); err != nil {
		return err
	}
	t := schema.Ticket{Holder: req.Holder.Number, Enrolment: req.Token, Journal: journal, Durable: durable}
	if !tx.State.MayLackHolds() {
		t.Answered = latestCall(&tx.View)
	}
	outcome := ErrUnknownTicket // unless the token is new
	_, err := tx.DecideOnce(req, func() (schema.TokenRecord, error) {
		if tx.Count(schema.TicketsKey().Holder(req.Holder.Number), MostTickets) == MostTickets {
			return schema.TokenRecord{}, ErrTooManyTickets
		}
		outcome = nil
		tx.PutTicket(t)
		if placeholder, found := ticketOf(&tx.View, t.Holder, ids.Token{}); found {
			tx.DeleteTicket(placeholder)
		}
		return schema.TokenRecord{Outcome: schema.OutcomeChanged}, nil
	})
	if err != nil {
		return err
	}
	return outcome
}

// StubOf returns the stub of a ticket for which Enrol has just succeeded.
func StubOf(tx *catalog.Tx, req catalog.Request) schema.TicketStub {
	stub := schema.TicketStub{Holder: schema.Holder{ID: req.Holder}, Stamp: tx.State.NextSerial()}
	stub.Ticket, _ = ticketOf(&tx.View, req.Holder.Number, req.Token)
	if tx.HasHolder(req.Holder.Number) {
		stub.Holder = tx.HolderRow(req.Holder.Number)
	}
	return stub
}

// ExpectTicket is for an agent that takes none. After a salvage nothing can say that its volumes are safe, so
// it gets a placeholder that never answers. That lasts until its holder enrols or is fenced.
func ExpectTicket(tx *catalog.Tx, holder uint32) {
	if !ExpectsTicket(&tx.View, holder) && !tx.HolderRow(holder).Fenced {
		tx.PutTicket(schema.Ticket{Holder: holder, Journal: "none; upgrade its agent", Durable: true})
	}
}

// MigrateAgent is for a holder that has a row in schema.TableAgent. Its agent may have been upgraded since.
func MigrateAgent(tx *catalog.Tx, holder uint32) {
	if tx.Count(schema.TicketsKey().Holder(holder), 1) == 0 {
		ExpectTicket(tx, holder)
	}
}

// ExpectsTicket reports whether a holder has that placeholder.
func ExpectsTicket(v *schema.View, holder uint32) bool {
	_, found := ticketOf(v, holder, ids.Token{})
	return found
}

// Return ends the enrolment that a request has asked for. It uses up the token, in case that request has yet to arrive.
func Return(tx *catalog.Tx, enrolment catalog.Request) error {
	if t, enrolled := ticketOf(&tx.View, enrolment.Holder.Number, enrolment.Token); enrolled {
		tx.DeleteTicket(t)
	}
	if errors.Is(tx.AdmitHolder(enrolment.Holder), schema.UnknownHolder) {
		return nil // That request would be refused anyway.
	}
	_, err := tx.DecideOnce(enrolment, func() (schema.TokenRecord, error) {
		return schema.TokenRecord{Outcome: schema.OutcomeChanged}, nil
	})
	if errors.Is(err, schema.TokenExpired) {
		return nil
	}
	return err
}

func ticketOf(v *schema.View, holder uint32, enrolment ids.Token) (schema.Ticket, bool) {
	t := schema.Ticket{Holder: holder, Enrolment: enrolment}
	found := v.Get(t.Key(), &t)
	return t, found
}

func latestCall(v *schema.View) uint64 {
	var latest schema.Pointer
	v.Get(schema.LatestCallKey(), &latest)
	return latest.To
}

// MustCheckHolds reports whether a shard has gone back in time since a ticket's last answer.
func MustCheckHolds(v *schema.View, holder uint32, enrolment ids.Token) bool {
	var latest schema.Pointer
	v.Get(schema.LatestCheckKey(), &latest)
	t, _ := ticketOf(v, holder, enrolment)
	return t.Answered < latest.To
}

// IsUpToDate reports whether a ticket exists, and has no roll call to answer.
func IsUpToDate(v *schema.View, holder uint32, enrolment ids.Token) bool {
	t, enrolled := ticketOf(v, holder, enrolment)
	return enrolled && t.Answered >= latestCall(v)
}

// Answer records that a ticket has answered a roll call, unless that is 0. It returns the one that it must answer next, or 0.
func Answer(tx *catalog.Tx, holder ids.Holder, enrolment ids.Token, answered uint64) (next uint64, _ error) {
	t, enrolled := ticketOf(&tx.View, holder.Number, enrolment)
	if !enrolled {
		if err := tx.AdmitHolder(holder); err != nil {
			return 0, err
		}
		tx.RestsOnItself() // A deposed group lacks the later tickets, and their holders must not drop them.
		return 0, ErrUnknownTicket
	}
	latest := latestCall(&tx.View)
	if t.Answered < answered && answered <= latest {
		tx.DeleteTicket(t)
		t.Answered = answered
		tx.PutTicket(t)
	}
	if t.Answered >= latest {
		return 0, nil
	}
	tx.RestsOn(latest)
	return latest, nil
}

// RollCalls returns the latest doubt of each shard that has had one.
func RollCalls(v *schema.View) (calls []schema.RollCall) {
	prefix := schema.RollCallsKey()
	v.Scan(prefix, prefix.End(), math.MaxInt, func(k schema.Key, data []byte) {
		call := schema.RollCall{Shard: k.ShardAt(len(prefix))}
		v.DecodeRow(k, data, &call)
		calls = append(calls, call)
	})
	return calls
}

var errEarlierGroup = errors.New("a later group of that shard has reported a doubt")

// Report calls the roll for a shard's group, unless that has been done. It returns up to limit of the tickets that have yet to answer.
// Each accepted loss has a roll call of its own, which drop names.
func Report(tx *catalog.Tx, shard ids.Shard, group, drop uint64, wentBack bool, limit int) (silent []schema.Ticket, _ error) {
	var call schema.RollCall
	key := schema.RollCallsKey().Shard(shard)
	tx.Get(key, &call)
	if group < call.Group {
		return nil, errEarlierGroup
	}
	lostMore := !call.WentBack || drop > call.Drop
	if group > call.Group || wentBack && lostMore {
		call = schema.RollCall{Group: group, Number: tx.NewSerial(), WentBack: wentBack, Drop: drop}
		tx.PutRow(key, &call)
		tx.PutRow(schema.LatestCallKey(), &schema.Pointer{To: call.Number})
		if wentBack {
			tx.PutRow(schema.LatestCheckKey(), &schema.Pointer{To: call.Number})
		}
	}
	silent = unanswered(&tx.View, schema.AnswersKey(false), call.Number, limit)
	if wentBack && len(silent) < limit {
		silent = append(silent, unanswered(&tx.View, schema.AnswersKey(true), call.Number, limit-len(silent))...)
	}
	if len(silent) == 0 {
		tx.RestsOnItself() // The answers were early, and a group of shard 0 that has been deposed may lack some tickets.
	}
	return silent, nil
}

// HasAnswered reports whether the last doubt that a shard has reported no longer waits for a ticket.
func HasAnswered(tx *catalog.Tx, shard ids.Shard, holder uint32, enrolment ids.Token) bool {
	var call schema.RollCall
	tx.Get(schema.RollCallsKey().Shard(shard), &call)
	t, enrolled := ticketOf(&tx.View, holder, enrolment)
	if !enrolled {
		tx.RestsOnItself() // as in Report
	}
	return !enrolled || t.Answered >= call.Number
}

func unanswered(v *schema.View, answers schema.Key, rollCall uint64, limit int) (silent []schema.Ticket) {
	const holderAt = 2 + 8
	for _, k := range v.Keys(answers, slices.Clone(answers).Serial(rollCall), limit) {
		t, _ := ticketOf(v, k.HolderAt(holderAt), k.TokenAt(holderAt+4))
		silent = append(silent, t)
	}
	return silent
}
