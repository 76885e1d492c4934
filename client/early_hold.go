package client

import (
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// An open returns once the bucket has its place. With a ticket, its hold can be granted some tens of milliseconds sooner (S5).

// An EarlyHold is the hold of an open that has yet to return. It protects its chain as a Hold does, and needs no release.
// The open's Hold takes over from it. If the open fails, or gets another head after all, the EarlyHold ends.
type EarlyHold struct{ held held }

// HoldingEarly returns a Host for the same holder whose opens of sandboxes give their hold to use as soon as it is granted, so that
// reading can begin. It must not block. It is called at most once for each open, and not if the place comes as soon as the hold.
func (h *Host) HoldingEarly(use func(*EarlyHold)) *Host {
	holding := *h
	holding.useEarlyHold = use
	return &holding
}

// Head is as for a Hold.
func (e *EarlyHold) Head() string { return e.held.Head() }

// Chain is as for a Hold.
func (e *EarlyHold) Chain() []*api.Layer { return e.held.layers }

// EncryptionKey is as for a Hold.
func (e *EarlyHold) EncryptionKey() []byte { return e.held.key }

// ReadRange is as for a Hold, but renews no URL. If the store refuses one, the error is ErrReleased, and never a sign of damage.
func (e *EarlyHold) ReadRange(ctx context.Context, i int, data []byte, offset int64) error {
	noMoreURLs := func(context.Context) (*api.Hold, *urls, error) { return nil, nil, ErrReleased }
	return e.held.readRange(ctx, i, data, offset, noMoreURLs, func(err error) error { return err })
}

type pinSender = func(context.Context, *api.PinRequest) (*api.PinResponse, error)

// earlyAtFirst returns a sender that asks for an early hold in its first request. Any later one repeats an open that was given up.
func (l *ledger) earlyAtFirst(use func(*EarlyHold)) pinSender {
	var sent atomic.Bool
	return func(ctx context.Context, req *api.PinRequest) (*api.PinResponse, error) {
		if sent.Swap(true) {
			return l.pin(ctx, req)
		}
		return l.openEarly(ctx, req, use)
	}
}

// openEarly gets an open's hold, and then waits for its place. In any unusual case the ordinary request settles what the outcome is.
func (l *ledger) openEarly(ctx context.Context, req *api.PinRequest, use func(*EarlyHold)) (*api.PinResponse, error) {
	resp, err := l.askForEarlyHold(ctx, req)
	switch {
	case err != nil:
		return nil, err
	case resp == nil:
		return l.pin(ctx, req)
	case hasPlace(resp):
		return resp, nil
	}
	signed := urls{layers: resp.Chain, packed: resp.PackedUrls}
	use(&EarlyHold{held{c: l.c, hold: resp.Hold, layers: resp.Chain, key: resp.EncryptionKey, urls: signed}})
	if resp.Opened == nil { // The sandbox needs a new link first.
		return l.pin(ctx, req)
	}
	place := &api.ConfirmSandboxRequest{Sandbox: resp.Opened.Id, Generation: resp.Opened.Generation, Holder: req.Holder}
	if _, err := l.c.rpc.ConfirmSandbox(ctx, place); err != nil {
		return l.pin(ctx, req)
	}
	l.forgetEarlyHold(req.Token)
	resp.Opened.Provisional = false
	return resp, nil
}

func hasPlace(resp *api.PinResponse) bool { return resp.Opened != nil && !resp.Opened.Provisional }

// earlyKey is the key of the answer that has an open's early hold.
func earlyKey(token string) string { return token + "/hold" }

// askForEarlyHold returns nil if it has no answer on which the caller may act.
func (l *ledger) askForEarlyHold(ctx context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	ticket, done := l.use(holderNumber(req.Holder), toGrant)
	if ticket == nil {
		return nil, nil
	}
	defer done()
	sent := proto.CloneOf(req)
	sent.Ticket = ticket
	sent.EarlyHold = true
	resp, err := l.c.rpc.Pin(ctx, sent)
	if api.InvalidTicket.In(err) || resp.GetHold().GetReleased() {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	settlement := resp.Hold.GetSettlement()
	a := &answer{
		Token: earlyKey(req.Token), Hold: resp.Hold.GetId(), Receipt: settlement.GetReceipt(), Progress: settlement.GetProgress(),
		AwaitsPlace: !hasPlace(resp),
	}
	if accepted := l.accept(a); !accepted {
		return nil, nil
	}
	return resp, nil
}

func (l *ledger) forgetEarlyHold(token string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(earlyKey(token))
}

// endEarlyHold follows the final answer to an open, which has this hold, or "" if it is a refusal. If that is not the
// open's early hold, a receipt may have restored the early hold by itself, or may yet do so.
func (l *ledger) endEarlyHold(ctx context.Context, token, final string) error {
	early := l.answerTo(earlyKey(token))
	if early == nil || !early.AwaitsPlace {
		return nil
	}
	if early.Hold != final {
		if err := l.release(ctx, early.Hold); !isFinal(err) {
			return err
		}
	}
	l.forgetEarlyHold(token)
	return nil
}
