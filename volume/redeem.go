package volume

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// A grant makes only one hold. If that were released whenever a call is cut short, repeating the
// call would find its grant used up. So the request for it outlives its caller, and through the
// journal its Manager too, and the hold waits a while for a repeat to claim it.

const (
	// grantOwnerPrefix begins Grant.ID, under which a grant's hold is journalled.
	grantOwnerPrefix = "grant-"
	// claimWait is how long a grant's hold waits to be claimed before it is released.
	claimWait = 30 * time.Second
)

// A redemption is the request for a grant's hold, until somebody has claimed its outcome.
type redemption struct {
	answered chan struct{} // closed once the other fields are set
	kept     client.Kept
	err      error
}

// claim returns the hold of a grant, and asks for it unless an earlier call has. The
// hold is on the grant's snapshot, or else on an empty layer.
func (h *holds) claim(ctx context.Context, grant string) (client.Kept, error) {
	g, err := client.ParseGrant(grant)
	if err != nil {
		return client.Kept{}, err
	}
	owner := g.ID()
	host, err := h.journalled(ctx, owner)
	if err != nil {
		return client.Kept{}, err
	}
	r, isNew := h.redemptionOf(owner)
	if isNew {
		go func() {
			kept, err := askForHold(context.WithoutCancel(ctx), host.WithGrant(grant), g.Snapshot) // closing the Client ends it
			h.answer(owner, r, kept, err)
		}()
	}
	if err := await(ctx, r.answered); err != nil {
		return client.Kept{}, fmt.Errorf("%w: the catalog has not answered the grant yet: %w", api.Unavailable, err)
	}
	isFirst := h.take(owner, r)
	if !isFirst {
		return client.Kept{}, client.ErrGrantUsed
	}
	return r.kept, r.err
}

func askForHold(ctx context.Context, host *client.Host, snapshot string) (kept client.Kept, err error) {
	if snapshot == "" {
		kept.Draft, err = host.Begin(ctx)
	} else {
		kept.Hold, err = host.Pin(ctx, snapshot)
	}
	return kept, err
}

func (h *holds) redemptionOf(owner string) (r *redemption, isNew bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.redemptions[owner]; r != nil {
		return r, false
	}
	r = &redemption{answered: make(chan struct{})}
	h.redemptions[owner] = r
	return r, true
}

// take reports whether the caller is the first to want a redemption's outcome.
func (h *holds) take(owner string, r *redemption) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.redemptions[owner] != r {
		return false
	}
	delete(h.redemptions, owner)
	return true
}

// answer gives a redemption its outcome. A hold that is unclaimed when the Manager closes is left to the next.
func (h *holds) answer(owner string, r *redemption, kept client.Kept, err error) {
	r.kept = kept
	r.kept.Owner = owner
	r.err = err
	close(r.answered)
	time.AfterFunc(claimWait, func() {
		isFirst := h.take(owner, r)
		if isFirst && err == nil {
			h.releaseUseless(r.kept)
		}
	})
}

// inheritRedemptions makes repeats wait for the grants that an earlier Manager was using for no volume yet.
func (h *holds) inheritRedemptions(path string, adopted map[string]*chain) map[string]*redemption {
	owners, _ := client.JournalOwners(path) // without them, their holds are released like any others
	inherited := map[string]*redemption{}
	for _, owner := range owners {
		if strings.HasPrefix(owner, grantOwnerPrefix) && adopted[owner] == nil {
			inherited[owner], _ = h.redemptionOf(owner)
		}
	}
	return inherited
}
