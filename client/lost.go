package client

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/kvfile"
)

// A salvage can lose any hold, and a recovery one that is not settled. Until deletion resumes, its shard then
// calls it neither live nor released, and nodes renew its URLs on its proof. That is the time in
// which to pin the chain again, or to save its data.

// confirmEvery bounds the time between a hold's renewals, which are how it learns that it is
// lost. The runbook gives callers with no ticket five minutes before deletion resumes.
const confirmEvery = 4 * time.Minute

// reconfirmEvery takes its place after a renewal that the hold's shard has not confirmed, since the next
// regular one would be too late.
const reconfirmEvery = 20 * time.Second

// replacesItself is false for a hold that another machine may be using. The caller must hold the lock signing.
func (h *Hold) replacesItself() bool { return !h.note.foreign() }

// replaceInBackground has a lost hold replaced, unless that is under way. One that is merely
// unconfirmed must stay, because it may be alive, and another process may be reading through its ID.
func (h *Hold) replaceInBackground() {
	h.signing.Lock()
	defer h.signing.Unlock()
	if !h.replacesItself() || h.cancelReplacing != nil || h.renewalsStopped {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	h.cancelReplacing = cancel
	h.replaced = make(chan struct{})
	go func() {
		defer cancel()
		if err := h.replace(ctx); err != nil && !api.ReasonOf(err).Retryable() {
			h.noteRefusal(err)
		}
		h.signing.Lock()
		defer h.signing.Unlock()
		h.cancelReplacing = nil
		close(h.replaced)
	}()
}

// replace pins the head again. After any refusal the hold stays as it is, and its next renewal tries
// again.
func (h *Hold) replace(ctx context.Context) error {
	h.signing.Lock()
	holder := h.holder
	h.signing.Unlock()
	var other *Hold
	var err error
	if holder != "" {
		other, err = h.pinAs(ctx, h.c.Host(holder))
	}
	if holder == "" || errors.Is(err, api.NotFound) { // the catalog may have lost the holder too
		var host *Host
		host, err = h.registerAgain(ctx, holder)
		if err == nil {
			other, err = h.pinAs(ctx, host)
		}
	}
	if err != nil {
		return err
	}
	other.stopRenewing()
	if kept := h.exchange(ctx, other); !kept {
		_ = other.Release(context.WithoutCancel(ctx)) // it ends when the Client is closed
	}
	return nil
}

// pinAs pins the head under a new token. If the pin were abandoned under the old one, the journal's
// entry of the old hold would end with it.
func (h *Hold) pinAs(ctx context.Context, host *Host) (*Hold, error) {
	h.signing.Lock()
	host = h.note.host(host.Journalled(h.journal, h.owner))
	h.signing.Unlock()
	return host.PinInPlaceOf(ctx, h)
}

// PinInPlaceOf takes a new hold on the chain of one that may be lost, which it leaves as it is. The new one has
// the old one's terms if that is alive. Otherwise, where hosts need grants, it has none; see Hold.LostItsTerms.
func (h *Host) PinInPlaceOf(ctx context.Context, old *Hold) (*Hold, error) {
	old.signing.Lock()
	req := &api.PinRequest{
		Target: &api.PinRequest_Layer{Layer: old.hold.Layer}, EncryptionKey: old.key,
		LostHold: old.hold.Id, LostProof: old.urls.renewal.GetProof(),
	}
	old.signing.Unlock()
	return h.Citing(req.LostHold).pin(ctx, req)
}

// LostItsTerms reports whether the hold has taken the place of a lost one on the strength of its proof, and
// so allows only reading. Writing then takes a new grant.
func (h *Hold) LostItsTerms() bool {
	terms := h.Terms()
	return terms != nil && terms.Key == ""
}

// registerAgain returns the successor of a holder. If this Client did not register that holder, the successor
// is below the machine's name, so that a fence of the machine reaches it.
func (h *Hold) registerAgain(ctx context.Context, holder string) (*Host, error) {
	if register := h.keeper().Register; register != nil {
		return register(ctx)
	}
	c := h.c
	if earlier, known := c.registrations.Load(holder); known {
		req := earlier.(*api.RegisterHostRequest)
		return c.Register(ctx, req.Host, req.BootId)
	}
	register := func(machine string) (*Host, error) {
		return c.Register(ctx, machine+"/replacements", cmp.Or(kvfile.BootID(), "unknown"))
	}
	machine, _ := os.Hostname() // any name is better than no hold
	host, err := register(cmp.Or(machine, "unknown"))
	if !errors.Is(err, api.PermissionDenied) {
		return host, err
	}
	// A host may register only under the name in its certificate.
	who, err := c.rpc.GetCaller(ctx, &api.GetCallerRequest{})
	if err != nil {
		return nil, err
	}
	return register(who.Caller.GetName())
}

// exchange swaps the holds of h and other, unless this process has finished with h. It reports whether h will release other.
func (h *Hold) exchange(ctx context.Context, other *Hold) (kept bool) {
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
		return false
	}
	other.signing.Lock()
	defer other.signing.Unlock()
	h.hold, other.hold = other.hold, h.hold
	h.note, other.note = other.note, h.note
	h.holder, other.holder = other.holder, h.holder
	h.req, other.req = other.req, h.req
	h.urls, other.urls = other.urls, h.urls
	h.standing = Standing{Missing: h.standing.Missing}
	if kept = other.note.mayRepeatPublish(); kept {
		h.former = &other.held
	}
	return kept
}

// KeepDoubtful makes Recover return a hold that the catalog may have lost as Doubtful instead of
// Lost. The catalog can no longer describe its chain, so chainOf must return the layers and the key
// that the owner has recorded, or no layers if it has none. Call it before Recover.
func (j *Journal) KeepDoubtful(chainOf func(owner string) (layers []*api.Layer, key []byte)) {
	j.chainOf = chainOf
}

// OnRelease has f called with the ID of each of the journal's holds, before that hold is released. A
// salvage can undo a release, and then only its sender knows that the hold is
// unused. Call it before the journal is used.
func (j *Journal) OnRelease(f func(hold string)) { j.onRelease = f }

// OpenOnProof stands in for Open if the catalog has gone back in time since Recover returned the Draft. It waits
// for no request, and returns a Hold like a Doubtful one, or nil if the journal has no proof. See Journal.KeepDoubtful.
func (d *Draft) OpenOnProof() *Hold {
	if kept := d.note.doubtful(); kept != nil {
		kept.Hold.noteLost()
		return kept.Hold
	}
	return nil
}

// doubtful returns the entry's hold as one that is read on its proof, or nil if that cannot be done.
func (n *note) doubtful() *Kept {
	if n == nil || n.j.chainOf == nil || n.foreign() {
		return nil
	}
	n.mu.Lock()
	e := n.entry
	n.mu.Unlock()
	layers, key := n.j.chainOf(e.Owner)
	if e.Proof == nil || len(layers) == 0 {
		return nil
	}
	hold := &api.Hold{Id: e.Hold, Layer: layers[len(layers)-1].Id}
	h := &Hold{held: held{c: n.j.c, note: n, hold: hold, layers: layers, key: key}}
	h.urls.renewal = &api.Renewal{Proof: e.Proof, AfterMs: confirmEvery.Milliseconds()}
	h.startRenewing()
	return &Kept{Owner: e.Owner, Hold: h, Doubtful: true}
}
