package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
)

// This file says whether holds still protect their chains, which a roll call asks after a salvage.

// missingConfirmEvery is the time between the renewals of a hold with a missing layer, since an operator waits for that to end.
const missingConfirmEvery = 5 * time.Second

var errUnconfirmed = fmt.Errorf("%w: the hold's shard has not confirmed it", api.Unavailable)

// A Standing is what the catalog has last said of a Hold. The zero value means that all is well.
type Standing struct {
	// Ended is set if somebody has released the hold, or has fenced its holder.
	Ended bool
	// Lost is set until a hold that the catalog has lost is replaced. Refusal is why the last try at that was refused.
	Lost    bool
	Refusal error
	// Missing is set while a layer of the chain is missing.
	Missing bool

	recovering bool // its shard has yet to find out what is missing
}

// Standing makes no request. What it returns is at most five minutes old, if the hold's shard is up.
func (h *Hold) Standing() Standing {
	h.signing.Lock()
	defer h.signing.Unlock()
	return h.standing
}

// Confirm asks the hold's shard at once, and replaces the hold if it is lost. It returns nil only if a hold
// protects the whole chain, and ErrReleased if it has ended.
func (h *Hold) Confirm(ctx context.Context) error {
	err := h.renewNow(ctx)
	if h.awaitReplacement(ctx) {
		err = h.renewNow(ctx)
	}
	if next := h.nextConfirmation(err); next < confirmEvery {
		h.renewWithin(next)
	}
	switch s := h.Standing(); {
	case err != nil:
		return err
	case s.Lost, s.recovering, h.unconfirmed():
		return cmp.Or(s.Refusal, errUnconfirmed)
	case s.Missing:
		return ErrMissing
	}
	return nil
}

func (h *Hold) renewNow(ctx context.Context) error {
	for !h.released.Load() {
		h.signing.Lock()
		asking := h.asking
		if asking == nil {
			h.asking = make(chan struct{})
		}
		h.signing.Unlock()
		if asking == nil {
			_, err := h.renew(ctx, h.sign)
			return err
		}
		select {
		case <-asking: // Its answer may be from before this call.
		case <-ctx.Done():
			return errUnconfirmed
		}
	}
	return ErrReleased
}

// awaitReplacement waits for the latest try at replacing the hold, if there has been one, and reports whether it has succeeded.
func (h *Hold) awaitReplacement(ctx context.Context) bool {
	h.signing.Lock()
	replaced := h.replaced
	h.signing.Unlock()
	if replaced == nil {
		return false
	}
	select {
	case <-replaced:
	case <-ctx.Done():
	}
	return !h.Standing().Lost
}

// nextConfirmation is given the outcome of a renewal, and returns the most time until the next.
func (h *Hold) nextConfirmation(err error) time.Duration {
	switch s := h.Standing(); {
	case s.Missing, s.recovering:
		return missingConfirmEvery
	case err != nil, h.unconfirmed():
		return reconfirmEvery
	}
	return confirmEvery
}

func (h *Hold) renewWithin(most time.Duration) {
	h.signing.Lock()
	wasWaiting := h.renewTimer != nil && h.renewTimer.Stop()
	h.signing.Unlock()
	if wasWaiting {
		h.scheduleRenewal(most)
	}
}

// noteStanding takes the outcome of a renewal.
func (h *Hold) noteStanding(resp *api.GetHoldResponse, err error) {
	switch {
	case resp.GetLost(), api.HoldInDoubt.In(err), errors.Is(err, api.NotFound): // The catalog may have lost the holder too.
		h.noteLost()
	case err != nil, resp.Unconfirmed:
	default:
		h.signing.Lock()
		h.standing = Standing{Ended: resp.Hold.GetReleased(), Missing: resp.Missing, recovering: resp.Recovering}
		h.signing.Unlock()
		if resp.Hold.GetReleased() {
			h.tellKeeper()
		}
	}
}

func (h *Hold) noteLost() {
	h.signing.Lock()
	h.standing.Lost = true
	h.signing.Unlock()
	h.replaceInBackground()
}

func (h *Hold) noteRefusal(refusal error) {
	h.signing.Lock()
	if h.standing.Lost { // A receipt may have brought it back meanwhile.
		h.standing.Refusal = refusal
	}
	h.signing.Unlock()
	h.tellKeeper()
}

// A Keeper is a program that knows more about its journal's holds than they do. Each field may be nil.
type Keeper struct {
	// Register returns the holder under which to replace a hold, if the catalog has lost the hold's own.
	Register func(context.Context) (*Host, error)
	// Check is called again and again after a salvage, and deletion waits until it returns nil.
	// The default is to call Confirm on each Hold.
	Check func(context.Context) error
	// Unheld is called when a Hold finds that it has ended, or is refused a replacement. It must not block.
	Unheld func()
}

// SetKeeper must be called before Recover.
func (j *Journal) SetKeeper(k Keeper) {
	j.ledger.mu.Lock()
	defer j.ledger.mu.Unlock()
	j.ledger.keeper = k
}

func (h *Hold) keeper() Keeper {
	_, n := h.current()
	l := h.c.ledgerOf(n)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.keeper
}

func (h *Hold) tellKeeper() {
	if unheld := h.keeper().Unheld; unheld != nil {
		unheld()
	}
}

func (l *ledger) noteRecovered() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unrecovered = false
}

// checkHolds returns nil if deletion can take nothing that a ticket's holder uses.
func (l *ledger) checkHolds(ctx context.Context, t *ticket) error {
	l.mu.Lock()
	unrecovered, check := l.unrecovered, l.keeper.Check
	l.mu.Unlock()
	if unrecovered {
		return errors.New("the journal's holds are not recovered yet")
	}
	if check != nil {
		return check(ctx)
	}
	var group errgroup.Group
	for _, value := range l.c.reading.Range {
		hold := value.(*Hold)
		if !l.answersFor(t, hold) {
			continue
		}
		group.Go(func() error {
			if err := hold.Confirm(ctx); !errors.Is(err, ErrReleased) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func (l *ledger) answersFor(t *ticket, h *Hold) bool {
	hold, n := h.current()
	h.signing.Lock()
	openedHere := h.journal != nil && h.journal.ledger == l
	h.signing.Unlock()
	if openedHere { // Journal.OpenHold does not learn the ID of the hold's own holder.
		return true
	}
	if holderOfHold(hold.GetId()) != holderNumber(t.Holder) {
		return false
	}
	return n == nil || n.j.ledger == l && !n.foreign()
}
