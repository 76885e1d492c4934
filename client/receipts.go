package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/route"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file sends the calls that may be answered early, and keeps each such answer until the bucket has it (B10, H3, L3).

// settleAfter is how long an answer waits for another reply to show that it is shipped.
// By then its shard has shipped it anyway, so asking costs no write to the bucket.
const settleAfter = 15 * time.Second

// An answer is a grant or a release that a shard can still lose. It never changes once it is tracked.
type answer struct {
	Token    string          `json:"token,omitempty"` // empty for the release of a settled hold
	Hold     string          `json:"hold"`
	Receipt  []byte          `json:"receipt,omitempty"`
	Add      []byte          `json:"add,omitempty"` // the AddLayersRequest, if it was one
	Released bool            `json:"released,omitempty"`
	Progress []*api.Progress `json:"progress,omitempty"` // without it, only a call can settle the answer
	// Successor is the hold that has replaced a lost AddLayers. It is settled, and is kept only until its release.
	Successor string `json:"successor,omitempty"`
	// AwaitsPlace is set for the early hold of an open. If that is restored, it is kept until the open has its final answer.
	AwaitsPlace bool `json:"awaits_place,omitempty"`

	holder uint32
	since  time.Time
}

func (a *answer) key() string { return cmp.Or(a.Token, a.Hold) }

func holderOfHold(hold string) uint32 {
	id, _ := ids.ParseHold(hold) // a node refuses an invalid one
	return id.Holder
}

// The caller of track, record, forget or isShipped must hold the lock mu.

func (l *ledger) track(a *answer) {
	a.holder = holderOfHold(a.Hold)
	a.since = time.Now()
	l.untrack(a.key())
	l.answers[a.key()] = a
	l.keyOf[a.Hold] = a.key()
	if a.Successor != "" {
		l.keyOf[a.Successor] = a.key()
	}
	l.sweeping.Do(func() { go l.sweep() })
}

func (l *ledger) untrack(key string) (found bool) {
	a := l.answers[key]
	if a != nil {
		delete(l.answers, key)
		delete(l.keyOf, a.Hold)
		delete(l.keyOf, a.Successor)
	}
	return a != nil
}

// record puts an answer in the place of any earlier one with its key.
func (l *ledger) record(a *answer) {
	if l.isShipped(a) {
		l.forget(a.key())
		return
	}
	l.track(a)
	l.write(answerPrefix+a.key(), ledgerEntry{Answer: a})
}

func (l *ledger) forget(key string) {
	if found := l.untrack(key); found {
		l.erase(answerPrefix + key)
	}
}

func (l *ledger) isShipped(a *answer) bool {
	return len(a.Progress) > 0 && !slices.ContainsFunc(a.Progress, func(p *api.Progress) bool {
		passed := p.Group == l.groups[p.Shard] && p.Awaits < l.shipped[p.Shard]
		return p.Awaits != 0 && !passed
	})
}

// accept records an answer, and reports whether its caller may act on it. If not, the call must be repeated with `durable`.
func (l *ledger) accept(a *answer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if deposed := l.learnFromAnswer(a.Progress); deposed {
		return false
	}
	l.record(a)
	return l.isWritten()
}

func (l *ledger) answerTo(token string) *answer {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.answers[token]
}

// addedHolds returns the hold of each AddLayers that it has an answer to, by token.
func (l *ledger) addedHolds() map[string]string {
	l.mu.Lock()
	defer l.mu.Unlock()
	holds := map[string]string{}
	for _, a := range l.answers {
		if a.Add != nil || a.Successor != "" {
			holds[a.Token] = a.Hold
		}
	}
	return holds
}

// waitsWithoutTicket is true for a journal, whose requests must not make an operator necessary after a crash (H1).
func (l *ledger) waitsWithoutTicket() bool { return l.file != nil && l.c.rpc.IssuesTickets() }

// A grantRequest asks for a hold.
type grantRequest interface {
	proto.Message
	GetToken() string
	GetHolder() string
	GetUnwanted() bool
}

// A sender sends a request with these values of its fields `ticket` and `durable`.
type sender[Resp any] func(ticket []byte, durable bool) (Resp, error)

func (l *ledger) pin(ctx context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	resp, err := requestGrant(ctx, l, req, func(ticket []byte, durable bool) (*api.PinResponse, error) {
		if ticket == nil && !durable {
			return l.c.rpc.Pin(ctx, req)
		}
		sent := proto.CloneOf(req)
		sent.Ticket = ticket
		sent.Durable = durable
		sent.ChecksReceipts = ticket != nil
		return l.c.rpc.Pin(ctx, sent)
	})
	if decided := err == nil || isFinal(err); decided && req.Opens() {
		if err := l.endEarlyHold(ctx, req.Token, resp.GetHold().GetId()); err != nil {
			return nil, err
		}
	}
	return resp, err
}

func (l *ledger) addLayers(ctx context.Context, req *api.AddLayersRequest) (*api.AddLayersResponse, error) {
	return requestGrant(ctx, l, req, func(ticket []byte, durable bool) (*api.AddLayersResponse, error) {
		if ticket == nil && !durable {
			return l.c.rpc.AddLayers(ctx, req)
		}
		sent := proto.CloneOf(req)
		sent.Ticket = ticket
		sent.Durable = durable
		return l.c.rpc.AddLayers(ctx, sent)
	})
}

// requestGrant sends a request, which may be a repeat. A shard that has lost the first answer decides
// a repeat afresh, and may refuse it. The receipt then puts the first outcome back (B11).
func requestGrant[Resp granted](ctx context.Context, l *ledger, req grantRequest, send sender[Resp]) (Resp, error) {
	first := l.answerTo(req.GetToken())
	resp, err := sendGrant(l, req, send, first)
	if first == nil || resp.GetHold().GetId() == first.Hold {
		return resp, err
	}
	if err != nil && !isFinal(err) {
		return resp, err
	}
	if err := l.settle(ctx, first); err != nil {
		var none Resp
		return none, err
	}
	resp, err = send(nil, true)
	if resp.GetHold().GetReleased() || isFinal(err) {
		l.mu.Lock()
		defer l.mu.Unlock()
		// A successor that the token no longer leads to stays, for note.releaseForwarded.
		if a := l.answers[first.key()]; a == nil || a.Successor == "" || a.Successor == resp.GetHold().GetId() {
			l.forget(first.key())
		}
	}
	return resp, err
}

// sendGrant sends a request with its holder's ticket, and records the answer unless that contradicts the first one.
func sendGrant[Resp granted](l *ledger, req grantRequest, send sender[Resp], first *answer) (Resp, error) {
	ticket, done := l.use(holderNumber(req.GetHolder()), toGrant)
	if ticket == nil {
		return send(nil, l.waitsWithoutTicket() && !req.GetUnwanted())
	}
	defer done()
	resp, err := send(ticket, false)
	if api.InvalidTicket.In(err) { // It is from before a salvage, and the roll call has yet to renew it.
		return send(nil, true)
	}
	hold := resp.GetHold()
	if err != nil || first != nil && hold.GetId() != first.Hold {
		return resp, err
	}
	a := &answer{Token: req.GetToken(), Hold: hold.GetId(), Released: hold.GetReleased()}
	switch {
	case !a.Released:
		a.Receipt = hold.GetSettlement().GetReceipt()
		a.Progress = hold.GetSettlement().GetProgress()
		if _, isAdd := req.(*api.AddLayersRequest); isAdd {
			a.Add, _ = proto.Marshal(req) // it has been encoded before
		}
	case first != nil: // The release may be early, and its sender may have died before recording it.
		a.Receipt = first.Receipt
	}
	if accepted := l.accept(a); !accepted {
		resp, err = send(nil, true)
		if first == nil && (err == nil || isFinal(err)) {
			l.settled(a, "") // Nobody has acted on it.
		}
	}
	return resp, err
}

// release ends a hold, and whatever has taken its place.
func (l *ledger) release(ctx context.Context, hold string) error {
	durable := l.waitsWithoutTicket()
	if ticket, done := l.use(holderOfHold(hold), toEnd); ticket != nil {
		defer done()
		a := l.releaseOf(hold)
		reply, err := l.sendRelease(ctx, a, ticket, false)
		if err != nil {
			return err
		}
		a.Progress = reply.GetSettlement().GetProgress()
		if accepted := l.accept(a); accepted {
			return nil
		}
		durable = true
	}
	a := l.releaseOf(hold)
	if _, err := l.sendRelease(ctx, a, nil, durable); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(a.key())
	return nil
}

// releaseOf returns the answer that takes the place of a hold's grant once the hold is released.
func (l *ledger) releaseOf(hold string) *answer {
	l.mu.Lock()
	defer l.mu.Unlock()
	granted := l.answers[l.keyOf[hold]]
	if granted == nil {
		return &answer{Hold: hold, Released: true}
	}
	return &answer{Token: granted.Token, Hold: cmp.Or(granted.Successor, granted.Hold), Receipt: granted.Receipt, Released: true}
}

func (l *ledger) sendRelease(ctx context.Context, a *answer, ticket []byte, durable bool) (*api.ReleaseResponse, error) {
	reply, err := l.c.rpc.Release(ctx, &api.ReleaseRequest{Hold: a.Hold, Receipt: a.Receipt, Ticket: ticket, Durable: durable})
	if api.InvalidTicket.In(err) { // The receipt is from before a salvage, which may have kept the hold.
		return l.c.rpc.Release(ctx, &api.ReleaseRequest{Hold: a.Hold, Durable: true})
	}
	return reply, err
}

// settle returns nil once the bucket has an answer, which it has made again if it was lost, or once that is refused for good.
func (l *ledger) settle(ctx context.Context, a *answer) (err error) {
	var successor string
	switch {
	case a.Successor != "":
		return nil
	case a.Released:
		_, err = l.sendRelease(ctx, a, nil, true)
	case a.Add == nil:
		_, err = l.c.rpc.GetHold(ctx, &api.GetHoldRequest{Hold: a.Hold, Receipt: a.Receipt, Durable: true})
	default:
		successor, err = l.addAgain(ctx, a)
	}
	if err != nil && !isFinal(err) {
		return err
	}
	l.settled(a, successor)
	return nil
}

// addAgain also makes the layers' link firm. It returns the new hold, or "" if the first was not lost.
func (l *ledger) addAgain(ctx context.Context, a *answer) (successor string, _ error) {
	req := &api.AddLayersRequest{}
	if err := proto.Unmarshal(a.Add, req); err != nil {
		return "", err
	}
	req.Hold = a.Hold
	req.Receipt = a.Receipt
	req.Durable = true
	req.Presign = false
	reply, err := l.c.rpc.AddLayers(ctx, req)
	if err != nil || reply.Hold.GetId() == a.Hold {
		return "", err
	}
	return reply.Hold.GetId(), nil
}

// settled forgets an answer, unless it is a grant whose release has taken its place meanwhile.
func (l *ledger) settled(a *answer, successor string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	current := l.answers[a.key()]
	switch {
	case current == nil, current.Hold != a.Hold, current.Released != a.Released, current.Successor != "", current.AwaitsPlace:
	case successor == "":
		l.forget(a.key())
	default:
		l.record(&answer{Token: a.Token, Hold: a.Hold, Successor: successor})
	}
}

// settleEach settles the chosen answers, and forgets all that are known to be shipped.
func (l *ledger) settleEach(ctx context.Context, chosen func(*answer) bool) error {
	var unsettled []*answer
	l.mu.Lock()
	for key, a := range l.answers {
		if l.isShipped(a) {
			l.forget(key)
		} else if chosen(a) {
			unsettled = append(unsettled, a)
		}
	}
	l.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(ledgerCalls)
	for _, a := range unsettled {
		group.Go(func() error { return l.settle(ctx, a) })
	}
	return group.Wait()
}

// sweep keeps the ledger small, so that a roll call seldom has to wait for a shard other than the one in doubt.
func (l *ledger) sweep() {
	const every = settleAfter / 3
	// The first wait is random, so that hosts which have begun together do not sweep together.
	for wait := rand.N(every); clock.Sleep(l.life, wait); wait = every {
		// While the bucket is down, these calls must not take the slots of pins.
		ctx, cancel := context.WithTimeout(route.Abandoned(l.life), roundTimeout)
		_ = l.settleEach(ctx, func(a *answer) bool { return time.Since(a.since) > settleAfter }) // the next round tries again
		cancel()
	}
}
