package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file takes tickets, answers the roll calls, and hands the tickets back (H2, H3, G20).

const (
	// rollCallEvery is how often a ticket asks whether it is called. Deletion resumes about this long after a crash.
	rollCallEvery = 5 * time.Second
	// roundTimeout bounds each round of a ledger's background work.
	roundTimeout = time.Minute
	// ledgerCalls is how many calls a ledger makes at once for one purpose.
	ledgerCalls = 16
)

// ErrTicketKept means that a ticket is left for its journal's next process to hand back, as when the bucket is down.
var ErrTicketKept = errors.New("a ticket was not handed back")

// A ticket is one enrolment of a holder. The ledger's lock guards all but Holder, Token and Durable.
type ticket struct {
	Holder string `json:"holder"`
	Token  string `json:"token"`
	Signed []byte `json:"signed,omitempty"` // nil until shard 0 has answered
	// Durable is set if the ticket gets no early grants. See Journal.WithoutEarlyGrants.
	Durable bool `json:"durable,omitempty"`
	// Returning is set before the ticket is handed back. No roll call may wait for it afterwards, so it is never used again.
	Returning bool `json:"returning,omitempty"`

	calls   map[chan struct{}]bool // those in flight; each is closed when its answer is in the ledger
	decided chan struct{}          // closed once the ticket is signed or dropped
	refusal error
	lastID  string // the holder's ID in its latest request, which differs from Holder after a salvage

	handingBack *semaphore.Weighted
}

func holderNumber(holder string) uint32 {
	id, _ := ids.ParseHolder(holder) // a node refuses an invalid one
	return id.Number
}

// TakeTicket enrols the holder for the roll calls, if the cluster issues tickets. The Client then gets back any hold that a
// shard loses, and deletion waits for it after a crash. Client.Close hands the ticket back.
//
// A journalled Host does this by itself at its first request, which waits for the bucket unless this has been called.
// Any other Host keeps the ticket in memory, so if its process dies, the holder must be fenced.
func (h *Host) TakeTicket(ctx context.Context) error {
	l := h.c.ledger
	if h.journal != nil {
		l = h.journal.ledger
	} else if _, err := h.c.rpc.GetTopology(ctx, &api.GetTopologyRequest{Brief: true}); err != nil {
		return err // That reply says whether tickets are issued. OpenJournal has had one.
	}
	t := l.enrol(h.id)
	if t == nil {
		return nil
	}
	select {
	case <-t.decided:
		return t.refusal
	case <-l.life.Done():
		return ErrClosed
	case <-ctx.Done():
		return fmt.Errorf("%w: gave up waiting for a ticket (%w)", api.Unavailable, ctx.Err())
	}
}

// WithoutTickets is for a short run, which would leave nobody to answer a roll call. Where the cluster
// issues tickets, the journal's requests then wait until the bucket has them. Call it before the journal is used.
func (j *Journal) WithoutTickets() {
	j.ledger.mu.Lock()
	defer j.ledger.mu.Unlock()
	j.ledger.noTickets = true
}

// WithoutEarlyGrants is for a process that makes few requests, and may be killed with nobody to start it again. Its grants wait
// until the bucket has them, so deletion waits for its ticket only after a salvage. Call it before the journal is used.
func (j *Journal) WithoutEarlyGrants() {
	j.ledger.mu.Lock()
	defer j.ledger.mu.Unlock()
	j.ledger.durable = true
}

// ReturnTickets waits until the bucket has all of the journal's grants and releases, and then hands its tickets back, so that
// no roll call waits for a journal that is closed. The holds stay. Client.Close does this for the journals that are still open.
// The tickets of a journal that is a copy, or is from an earlier boot, are handed back only after TakeOver.
func (j *Journal) ReturnTickets(ctx context.Context) error {
	j.recovering.Lock()
	if j.takenOver {
		j.ledger.resolveForeign(true, j.inherited)
	}
	j.recovering.Unlock()
	return j.ledger.returnTickets(ctx)
}

// enrol returns a holder's ticket, which may not be signed yet, or nil if it is to have none.
func (l *ledger) enrol(holder string) *ticket {
	if !l.c.rpc.IssuesTickets() {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.noTickets {
		return nil
	}
	t := l.tickets[holderNumber(holder)]
	if t == nil {
		t = &ticket{Holder: holder, Token: ids.NewToken().String(), Durable: l.durable}
		l.writeTicket(t)
		l.startTicket(t)
	}
	t.lastID = holder
	return t
}

func (l *ledger) writeTicket(t *ticket) { l.write(ticketPrefix+t.Token, ledgerEntry{Ticket: t}) }

// startTicket needs the lock mu.
func (l *ledger) startTicket(t *ticket) {
	t.calls = map[chan struct{}]bool{}
	t.lastID = t.Holder
	t.decided = make(chan struct{})
	t.handingBack = semaphore.NewWeighted(1)
	l.tickets[holderNumber(t.Holder)] = t
	if t.Signed != nil {
		l.noteSigned(t)
	}
	go l.keep(t)
}

func (l *ledger) noteSigned(t *ticket) {
	l.c.rpc.RenewWithTicket(holderNumber(t.Holder), t.Signed)
	close(t.decided)
}

// has needs the lock mu.
func (l *ledger) has(t *ticket) bool { return l.tickets[holderNumber(t.Holder)] == t }

// drop forgets a ticket for which no roll call waits.
func (l *ledger) drop(t *ticket, refusal error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.has(t) {
		return
	}
	delete(l.tickets, holderNumber(t.Holder))
	l.erase(ticketPrefix + t.Token)
	if t.Signed == nil {
		t.refusal = refusal
		close(t.decided)
	}
}

// keep looks after a ticket until it is dropped, or the ledger is closed.
func (l *ledger) keep(t *ticket) {
	for {
		step := l.nextStep(t)
		if step == nil {
			return
		}
		ctx, cancel := context.WithTimeout(l.life, roundTimeout)
		err := step(ctx, t)
		cancel()
		if isFinal(err) { // as when the holder is fenced
			l.drop(t, err)
			l.enrolAgain(t, err)
		}
		if !clock.Sleep(l.life, rollCallEvery-rand.N(rollCallEvery/5)) {
			return
		}
	}
}

// enrolAgain replaces a ticket that a salvage has lost, so that deletion waits until the holder has checked its holds.
func (l *ledger) enrolAgain(dropped *ticket, refusal error) {
	l.mu.Lock()
	holder := dropped.lastID
	wasInUse := dropped.Signed != nil && !dropped.Returning
	l.mu.Unlock()
	isUnknown := wasInUse && api.UnknownTicket.In(refusal)
	switch {
	case isUnknown, holder != dropped.Holder:
		l.enrol(holder)
	case wasInUse && errors.Is(refusal, api.NotFound): // The holder must register again, as it does to replace a hold.
		ctx, cancel := context.WithTimeout(l.life, roundTimeout)
		defer cancel()
		_ = l.checkHolds(ctx, dropped) // The holds go on trying by themselves.
	}
}

// isFinal reports whether a node has refused a call for good.
func isFinal(err error) bool {
	_, stated := api.StatedReason(err)
	return stated && grantedNothing(err)
}

func (l *ledger) nextStep(t *ticket) func(context.Context, *ticket) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case !l.has(t):
		return nil
	case t.Returning:
		return l.handBack
	case t.Signed == nil:
		return l.take
	}
	return l.answerRollCalls
}

func (l *ledger) take(ctx context.Context, t *ticket) error {
	if err := l.sync(); err != nil { // An enrolment that the journal lacks could never be ended.
		return err
	}
	const longestName = 256
	name := strings.ToValidUTF8(l.name[max(0, len(l.name)-longestName):], "")
	reply, err := l.c.rpc.TakeTicket(ctx, &api.TakeTicketRequest{Token: t.Token, Holder: t.Holder, Journal: name, Durable: t.Durable})
	if err != nil {
		return err
	}
	if len(reply.Ticket) == 0 {
		l.drop(t, nil)
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.has(t) {
		l.learn(reply.Groups)
		t.Signed = reply.Ticket
		l.writeTicket(t)
		l.noteSigned(t)
	}
	return nil
}

func (l *ledger) answerRollCalls(ctx context.Context, t *ticket) error {
	for answers := uint64(0); ; {
		called, err := l.c.rpc.AnswerRollCall(ctx, &api.AnswerRollCallRequest{Holder: t.Holder, Ticket: t.Signed, Answers: answers})
		if len(called.GetTicket()) > 0 {
			l.renewTicket(t, called.Ticket)
		}
		if called.GetRollCall() == 0 {
			return err
		}
		l.mu.Lock()
		l.learn(called.Groups)
		l.mu.Unlock()
		holder := holderNumber(t.Holder)
		if err := l.settleEach(ctx, func(a *answer) bool { return a.holder == holder && l.mayBeLost(a) }); err != nil {
			return err
		}
		if called.CheckHolds {
			if err := l.checkHolds(ctx, t); err != nil {
				return fmt.Errorf("a hold is not safe yet: %v", err) // Its reason says nothing about the ticket.
			}
		}
		if err := l.sync(); err != nil {
			return err
		}
		answers = called.RollCall
	}
}

func (l *ledger) renewTicket(t *ticket, signed []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.has(t) {
		t.Signed = signed
		l.writeTicket(t)
		l.c.rpc.RenewWithTicket(holderNumber(t.Holder), signed)
	}
}

// mayBeLost reports whether an answer awaits a group that has ended, on its own shard or on its link's (H3). So a shard
// that is down holds up no other's roll call. Nor does a call in flight, since such a reply counts as none (B10). It needs the lock mu.
func (l *ledger) mayBeLost(a *answer) bool {
	return len(a.Progress) == 0 || slices.ContainsFunc(a.Progress, func(p *api.Progress) bool {
		return p.Awaits != 0 && p.Group != l.groups[p.Shard]
	})
}

// settleHolder settles all that a ticket has been answered so far, and all that its calls in flight will be.
func (l *ledger) settleHolder(ctx context.Context, t *ticket) error {
	l.mu.Lock()
	inFlight := maps.Clone(t.calls)
	l.mu.Unlock()
	for ended := range inFlight {
		select {
		case <-ended:
		case <-ctx.Done():
			return fmt.Errorf("%w: gave up waiting for a call (%w)", api.Unavailable, ctx.Err())
		}
	}
	holder := holderNumber(t.Holder)
	return l.settleEach(ctx, func(a *answer) bool { return a.holder == holder })
}

// A purpose is what a ticket is used for. A Durable one serves only to end something, since a lost release costs only room.
type purpose int

const (
	toGrant purpose = iota
	toEnd
)

// use begins a call with a holder's ticket, and returns nil if it has none. Call done once the answer is in the ledger.
func (l *ledger) use(holder uint32, p purpose) (signed []byte, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := l.tickets[holder]
	switch {
	case t == nil, t.Signed == nil, t.Returning, t.Durable && p == toGrant:
		return nil, nil
	}
	ended := make(chan struct{})
	t.calls[ended] = true
	return t.Signed, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(t.calls, ended)
		close(ended)
	}
}

func (l *ledger) returnTickets(ctx context.Context) error {
	if l.life.Err() != nil {
		return nil // They belong to the journal's next process.
	}
	l.mu.Lock()
	l.noTickets = true
	tickets := slices.Collect(maps.Values(l.tickets))
	l.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(ledgerCalls)
	for _, t := range tickets {
		group.Go(func() error { return l.handBack(ctx, t) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%w, so deletion may one day wait for %s or for a fence: %w", ErrTicketKept, l.name, err)
	}
	return l.settleEach(ctx, func(*answer) bool { return true }) // Those of a fenced holder have outlived its ticket.
}

func (l *ledger) handBack(ctx context.Context, t *ticket) error {
	if err := t.handingBack.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.handingBack.Release(1)
	l.mu.Lock()
	if !l.has(t) {
		l.mu.Unlock()
		return nil
	}
	t.Returning = true
	l.writeTicket(t)
	l.mu.Unlock()
	if err := errors.Join(l.sync(), l.settleHolder(ctx, t)); err != nil {
		return err
	}
	_, err := l.c.rpc.ReturnTicket(ctx, &api.ReturnTicketRequest{Holder: t.Holder, Enrolment: t.Token})
	if err != nil && !isFinal(err) {
		return err
	}
	l.drop(t, nil)
	return nil
}
