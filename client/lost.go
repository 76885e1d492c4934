package client

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
)

// A forced start or a restore can lose a hold. Until an operator resumes deletion, its shard then
// calls it neither live nor released, and nodes renew its URLs on its proof. That is the time in
// which to pin the chain again, or to save its data.

// confirmEvery bounds the time between a pinned hold's renewals, which are how it learns that it is
// lost. The runbook gives hosts five minutes before deletion resumes.
const confirmEvery = 4 * time.Minute

// replaceInBackground has a lost hold replaced, unless that is under way. Only a hold that this
// process has pinned is its own to replace. One that is merely unconfirmed must stay, because it may be
// alive, and another process may be reading through its ID.
func (h *Hold) replaceInBackground() {
	h.signing.Lock()
	defer h.signing.Unlock()
	if h.req == nil || h.cancelReplacing != nil || h.renewalsStopped || h.note.foreign() {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	h.cancelReplacing = cancel
	go func() {
		defer cancel()
		h.replace(ctx)
		h.signing.Lock()
		defer h.signing.Unlock()
		h.cancelReplacing = nil
	}()
}

// replace pins the head again. After any refusal the hold stays as it is, and its next renewal tries
// again.
func (h *Hold) replace(ctx context.Context) {
	// The pin needs a new token. If it were abandoned under the old one, the journal's entry of the
	// old hold would end with it.
	_, n := h.current()
	host := n.host(h.c.Host(h.Request().Holder))
	other, err := host.Citing(h.ID()).PinLayerWithKey(ctx, h.Head(), h.key)
	if err != nil {
		return
	}
	other.stopRenewing()
	h.exchange(ctx, other)
	_ = other.Release(context.WithoutCancel(ctx)) // it ends when the Client is closed
}

// exchange swaps the holds of h and other, unless this process has finished with h.
func (h *Hold) exchange(ctx context.Context, other *Hold) {
	h.signing.Lock()
	defer h.signing.Unlock()
	// A renewal that is under way would store the old hold's answer.
	for h.asking != nil && ctx.Err() == nil {
		asking := h.asking
		h.signing.Unlock()
		select {
		case <-asking:
		case <-ctx.Done():
		}
		h.signing.Lock()
	}
	if h.renewalsStopped || h.released.Load() {
		return
	}
	other.signing.Lock()
	defer other.signing.Unlock()
	h.hold, other.hold = other.hold, h.hold
	h.note, other.note = other.note, h.note
	h.req, other.req = other.req, h.req
	h.urls, other.urls = other.urls, h.urls
}

// KeepDoubtful makes Recover return a hold that the catalog may have lost as Doubtful instead of
// Lost. The catalog can no longer describe its chain, so chainOf must return the layers and the key
// that the owner has recorded, or no layers if it has none. Call it before Recover.
func (j *Journal) KeepDoubtful(chainOf func(owner string) (layers []*api.Layer, key []byte)) {
	j.chainOf = chainOf
}

// OnRelease has f called with the ID of each of the journal's holds, before that hold is released. A
// restore or a forced start can undo a release, and then only its sender knows that the hold is
// unused. Call it before the journal is used.
func (j *Journal) OnRelease(f func(hold string)) { j.onRelease = f }

// doubtful returns the entry's hold as one that is read on its proof, or nil if that cannot be done.
func (n *note) doubtful() *Kept {
	if n.j.chainOf == nil || n.entry.Proof == nil || n.foreign() {
		return nil
	}
	layers, key := n.j.chainOf(n.entry.Owner)
	if len(layers) == 0 {
		return nil
	}
	hold := &api.Hold{Id: n.entry.Hold, Layer: layers[len(layers)-1].Id}
	h := &Hold{held: held{c: n.j.c, note: n, hold: hold, layers: layers, key: key}}
	h.urls.renewal = &api.Renewal{Proof: n.entry.Proof, AfterMs: confirmEvery.Milliseconds()}
	h.scheduleRenewal()
	return &Kept{Owner: n.entry.Owner, Hold: h, Doubtful: true}
}
