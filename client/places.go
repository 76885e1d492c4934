package client

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/api"
)

// The ledger keeps the open and the close of a sandbox as it keeps a grant and a release (S2, H3). A place
// has an answer of its own, because the hold of its open may be on another shard, and may end before it.

func (w SandboxWriter) key() string { return fmt.Sprint(w.ID, "/", w.Generation) }

// acceptOpen is accept for the place in a reply, if it has one.
func (l *ledger) acceptOpen(req grantRequest, resp granted) bool {
	pinned, _ := resp.(*api.PinResponse)
	opened := pinned.GetOpened()
	if opened == nil {
		return true
	}
	a := &answer{Token: req.GetToken(), Place: writerIn(opened, req.GetHolder()), Progress: opened.Settlement.GetProgress()}
	l.mu.Lock()
	defer l.mu.Unlock()
	if deposed := l.learnFromAnswer(a.Progress); deposed {
		return false
	}
	if isRepeat := l.answers[a.key()] != nil; !isRepeat { // A repeat must not take the place of the close.
		l.record(a)
	}
	return l.isWritten()
}

// receiptOfOpen returns the receipt to send with a repeat. A shard that has lost the open would otherwise depose its writer.
func (l *ledger) receiptOfOpen(req *api.PinRequest) []byte {
	if req.GetSandbox() == "" {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if a := l.answers[l.keyOf[req.Token]]; a != nil {
		return a.Place.Receipt
	}
	return nil
}

// closeOf returns the answer that takes the place of an open once its sandbox is closed.
func (l *ledger) closeOf(w SandboxWriter) *answer {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := &answer{Place: &w, Released: true}
	if earlier := l.answers[w.key()]; earlier != nil && earlier.Place.Receipt != nil {
		a.Token = earlier.Token
		a.Place.Receipt = earlier.Place.Receipt
	}
	return a
}

func (l *ledger) closeSandbox(ctx context.Context, w SandboxWriter) error {
	a := l.closeOf(w)
	if ticket, done := l.use(holderNumber(w.Holder), toEnd); ticket != nil {
		defer done()
		reply, err := l.sendClose(ctx, a.Place, ticket)
		if err != nil && !api.InvalidTicket.In(err) {
			return err
		}
		a.Progress = reply.GetSettlement().GetProgress()
		if accepted := err == nil && l.accept(a); accepted {
			return nil
		}
	}
	if _, err := l.sendClose(ctx, a.Place, nil); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(a.key())
	return nil
}

// sendClose waits for the bucket if it is given no ticket.
func (l *ledger) sendClose(ctx context.Context, w *SandboxWriter, ticket []byte) (*api.CloseSandboxResponse, error) {
	return l.c.rpc.CloseSandbox(ctx, &api.CloseSandboxRequest{
		Sandbox: w.ID, Generation: w.Generation, Holder: w.Holder, Receipt: w.Receipt, Ticket: ticket,
	})
}

func (l *ledger) settlePlace(ctx context.Context, a *answer) (err error) {
	if a.Released {
		_, err = l.sendClose(ctx, a.Place, nil)
	} else {
		_, err = l.c.confirm(ctx, *a.Place)
	}
	return err
}
