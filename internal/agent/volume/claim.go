package volume

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// A grant can make only one hold. If that hold were released whenever a call is cut short, a retry
// of the call would find its grant used up. So the request for the hold continues after its caller
// has gone, and the journal carries it across a restart of the Manager. The hold then waits a while
// for a retry to claim it.

const (
	// grantOwnerPrefix is the prefix of every Grant.ID, which is the owner under which a grant's
	// hold is journalled.
	grantOwnerPrefix = "grant-"
	// claimWait is how long a grant's hold waits to be claimed before it is released.
	claimWait = 30 * time.Second
)

// A grantRequest is the request for a grant's hold. It exists until a caller has claimed its
// outcome.
type grantRequest struct {
	answered chan struct{} // closed once the other fields are set
	kept     client.Kept
	err      error
}

// claim returns the hold of a grant, and requests it unless an earlier call already has. The hold
// is on the grant's snapshot, or on an empty layer if the grant names none.
func (h *holds) claim(ctx context.Context, grant string) (client.Kept, error) {
	return h.claimWith(ctx, grant, askForHold)
}

// claimWith is claim for any use of a grant. The function ask is given the host with that grant.
func (h *holds) claimWith(ctx context.Context, grant string, ask func(context.Context, *client.Host) (client.Kept, error)) (client.Kept, error) {
	g, err := client.ParseGrant(grant)
	if err != nil {
		return client.Kept{}, err
	}
	owner := g.ID()
	host, err := h.journalled(ctx, owner)
	if err != nil {
		return client.Kept{}, err
	}
	r, isNew := h.grantRequestOf(owner)
	if isNew {
		go func() {
			kept, err := ask(context.WithoutCancel(ctx), host.WithGrant(grant)) // closing the Client ends it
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
	if errors.Is(r.err, api.TokenMismatch) { // It was used under the holder's ID from before a salvage, or for another call.
		return client.Kept{}, client.ErrGrantUsed
	}
	if r.err != nil {
		return client.Kept{}, r.err
	}
	if err := h.refuseReturned(r.kept); err != nil {
		return client.Kept{}, err
	}
	return r.kept, nil
}

// openClaimed is openHeld for a grant's hold. If the open is worth repeating, the hold waits to be claimed again.
func (h *holds) openClaimed(ctx context.Context, kept client.Kept) (*chain, error) {
	c := h.pinnedChain(kept.Owner, kept.Hold)
	err := c.readSizes(ctx, (*chain).admit)
	if err == nil {
		return c, nil
	}
	c.users.Add(-1) // From here on, no read that is left over replaces the hold.
	mayRepeat := ctx.Err() != nil || api.ReasonOf(err).Retryable()
	if mayRepeat && c.hold.Load() == kept.Hold {
		if r, isNew := h.grantRequestOf(kept.Owner); isNew {
			h.answer(kept.Owner, r, kept, nil)
			return nil, err
		}
	}
	h.release(c)
	return nil, err
}

func askForHold(ctx context.Context, host *client.Host) (kept client.Kept, err error) {
	if snapshot := host.GrantedSnapshot(); snapshot == "" {
		kept.Draft, err = host.Begin(ctx)
	} else {
		kept.Hold, err = host.Pin(ctx, snapshot)
	}
	return kept, err
}

func (h *holds) grantRequestOf(owner string) (r *grantRequest, isNew bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.grantRequests[owner]; r != nil {
		return r, false
	}
	r = &grantRequest{answered: make(chan struct{})}
	h.grantRequests[owner] = r
	return r, true
}

// take removes a grantRequest, and reports whether the caller is the first to claim its outcome.
func (h *holds) take(owner string, r *grantRequest) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.grantRequests[owner] != r {
		return false
	}
	delete(h.grantRequests, owner)
	return true
}

// answer records the outcome of a grantRequest. A hold that is still unclaimed when the Manager
// closes is left for the next Manager.
func (h *holds) answer(owner string, r *grantRequest, kept client.Kept, err error) {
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

// inheritGrantRequests finds the grants that an earlier Manager had begun to use, but that no
// volume has claimed yet. Retries then wait for those requests instead of sending new ones.
func (h *holds) inheritGrantRequests(path string, adopted map[string]*chain) map[string]*grantRequest {
	owners, _ := client.JournalOwners(path) // without them, their holds are released like any others
	inherited := map[string]*grantRequest{}
	for _, owner := range owners {
		if strings.HasPrefix(owner, grantOwnerPrefix) && adopted[owner] == nil {
			inherited[owner], _ = h.grantRequestOf(owner)
		}
	}
	return inherited
}
