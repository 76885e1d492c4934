package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

// Where hosts need grants, a volume's right to write is in the terms of its holds, and each
// new hold inherits them from the base's (docs/how-to/grants.md). A new grant makes a hold of its
// own, the extension. The next checkpoint cites that first, and so moves the volume to its terms.

// A Grant has a volume's right to write. Its chains need the lock Volume.mu.
type Grant struct {
	v         *Volume
	extension *chain // as in the record; changing it takes Volume.publishing too
	renewal   *chain // the extension that has arrived during an upload; see renewal.go
	lent      turn   // free only during an upload
}

// Extend gives the volume the terms of a new grant, from its next checkpoint on. The grant
// must be for the volume's namespace, and no older than its present one. It can be repeated with the same grant.
//
// The grant need name no snapshot. If the catalog has lost the volume's holds, it
// should name the latest of the volume's snapshots that is left, for the checkpoint to lie on.
func (gr *Grant) Extend(ctx context.Context, grant string) error {
	v := gr.v
	if v.broken != nil {
		return v.broken
	}
	g, err := client.ParseGrant(grant)
	if err != nil {
		return err
	}
	if err := v.m.tasks.begin(); err != nil {
		return err
	}
	defer v.m.tasks.end()
	ctx, cancel := within(ctx, v.ctx)
	defer cancel()
	unlock, isLent, err := gr.lockTerms(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	switch present := v.record.Terms; {
	case v.closed:
		return ErrClosed
	case present.GetToken() == g.Token:
		return gr.holdUnderExtension(ctx)
	case g.Namespace == "":
		return fmt.Errorf("%w: the grant names no namespace", api.InvalidArgument)
	case present != nil && present.Namespace != g.Namespace:
		return fmt.Errorf("%w: the grant is for the namespace %q, and the volume's is %q", api.InvalidArgument, g.Namespace, present.Namespace)
	}
	if err := cmp.Or(gr.checkNotOlder(g), gr.checkLabelsKept(g)); err != nil {
		return err
	}
	// Finish any earlier checkpoint first. If it finished later, it would release the extension
	// without having used it. During an upload there is none.
	if err := v.publisher.finishEarlier(ctx); err != nil {
		return fmt.Errorf("the last checkpoint has no outcome yet: %w", err)
	}
	claim := v.m.holds.claim
	if gr.needsSandboxForBase(ctx, g) {
		claim = v.m.holds.claimThroughSandbox
	}
	extension, err := v.m.holds.useGrant(ctx, grant, claim)
	if err != nil {
		return explain(err)
	}
	if err := gr.adopt(extension, isLent); err != nil {
		extension.Release()
		return err
	}
	v.m.holds.rescue.Notify()
	return gr.holdUnderExtension(ctx) // the next grant takes the place of this one, and may name no snapshot
}

// checkNotOlder refuses a renewal that a later one has overtaken. A fork's first grant is exempt, because the
// fork's terms are its original's.
func (gr *Grant) checkNotOlder(g client.Grant) error {
	present, _ := ids.ParseToken(gr.v.record.Terms.GetToken()) // a volume with no grant takes any
	offered, err := ids.ParseToken(g.Token)
	if err != nil {
		return fmt.Errorf("%w: the grant's token: %w", api.InvalidArgument, err)
	}
	if gr.v.record.Borrowed || offered.UnixMilli() >= present.UnixMilli() {
		return nil
	}
	return fmt.Errorf("%w: the volume keeps its grant, which was signed after this one; to replace it, sign another", api.NotGranted)
}

// checkLabelsKept refuses a grant that says nothing of a label which the volume's checkpoints have had. Lookups
// and retention rules would miss the later ones. Only a grant can give a label, so none can be carried over.
// A fork's first grant is exempt, because the fork's labels are its original's.
func (gr *Grant) checkLabelsKept(g client.Grant) error {
	if gr.v.record.Borrowed {
		return nil
	}
	var dropped []string
	for name, value := range gr.v.record.Terms.GetLabels() {
		if _, fixed := g.Labels[name]; !fixed && !slices.Contains(g.HostLabels, name) {
			dropped = append(dropped, name+"="+value)
		}
	}
	if len(dropped) == 0 {
		return nil
	}
	slices.Sort(dropped)
	return fmt.Errorf("%w: the volume's checkpoints would lose the labels %q; sign the grant with them, or name them among its host labels to make them optional",
		api.InvalidArgument, dropped)
}

// checkTerms returns an error if a volume could write until a recovery took its terms, and has no new grant yet.
func (gr *Grant) checkTerms() error {
	v := gr.v
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.base == nil || gr.extension != nil || v.record.Terms.GetNamespace() == "" {
		return nil
	}
	if hold := v.base.holder().hold.Load(); hold == nil || !hold.LostItsTerms() {
		return nil
	}
	return fmt.Errorf("%w: the catalog has lost the volume's grant; its data is kept, but a checkpoint needs a new one from tidemark volume extend", api.NotGranted)
}

// checkLabels refuses a fork's checkpoint that would have only its original's labels. A lookup
// by label would take it for the original's.
func (gr *Grant) checkLabels(labels map[string]string) error {
	inherited := gr.v.record.Terms.GetLabels()
	if !gr.v.record.Borrowed || len(inherited) == 0 || len(labels) > 0 {
		return nil
	}
	return fmt.Errorf("%w: it is a fork, and would have only its original's labels %v, so a lookup would take its checkpoints for the original's; "+
		"extend it with a grant of its own, or give the checkpoint labels (the same ones, if it replaces the original)",
		api.InvalidArgument, inherited)
}

// settleExtension keeps a checkpoint from citing a lost hold whose successor has the terms. The caller must hold the lock Volume.publishing.
func (gr *Grant) settleExtension(ctx context.Context) error {
	_, err := settledHoldsOf(ctx, gr.extension)
	return err
}

// settledHoldsOf is holdsOf, but first waits until no hold can be lost and come back under another ID.
func settledHoldsOf(ctx context.Context, chains ...*chain) ([]string, error) {
	if _, err := holdsOf(ctx, chains...); err != nil {
		return nil, err
	}
	for _, c := range chains {
		if c != nil && c.holder().draft != nil {
			if err := c.holder().draft.Settle(ctx); err != nil {
				return nil, err
			}
		}
	}
	return holdsOf(ctx, chains...)
}

// setExtension takes over the caller's use of a chain, which may be nil, and releases the one before.
func (gr *Grant) setExtension(extension *chain) {
	gr.v.mu.Lock()
	old := gr.extension
	gr.extension = extension
	gr.v.mu.Unlock()
	if old != nil {
		old.Release()
	}
}

// citations returns the holds for a request to cite: first the one with the volume's terms, then
// the base's, and then those of other chains. The caller must hold the lock Volume.publishing.
func (gr *Grant) citations(ctx context.Context, others ...*chain) ([]string, error) {
	return holdsOf(ctx, append([]*chain{gr.extension, gr.v.base}, others...)...)
}

// retainChains returns the chains whose holds a fork cites, so that no checkpoint releases those
// meanwhile. The caller must release them. It also returns the volume's latest snapshot, which one of
// them has. That is the next chain from a checkpoint's publish until it has become the base.
func (v *Volume) retainChains() (chains []*chain, latest string, err error) {
	if v.broken != nil {
		return nil, "", v.broken
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.ctx.Err() != nil { // letGo takes mu between ending the context and releasing the chains
		return nil, "", ErrClosed
	}
	if extension := cmp.Or(v.Grant.renewal, v.Grant.extension); extension != nil {
		chains = append(chains, extension)
	}
	chains = append(chains, v.base)
	if v.next != nil {
		chains = append(chains, v.next.chain)
	}
	for _, c := range chains {
		c.Retain()
	}
	return chains, v.record.Snapshot, nil
}

// holdsOf returns the IDs of the holds that some chains have. A chain may be nil.
func holdsOf(ctx context.Context, chains ...*chain) ([]string, error) {
	var holds []string
	for _, c := range chains {
		if c == nil {
			continue
		}
		if err := await(ctx, c.inherited); err != nil {
			return nil, fmt.Errorf("%w: the volume's holds are not recovered yet: %w", api.Unavailable, errors.Join(err, c.holds.recoveryProblem()))
		}
		if id := c.holdID(); id != "" && !slices.Contains(holds, id) {
			holds = append(holds, id)
		}
	}
	return holds, nil
}

// holdID returns the ID of the chain's latest hold, or "". The chain must have inherited it.
func (c *chain) holdID() string {
	c = c.holder()
	if hold := c.hold.Load(); hold != nil {
		return hold.ID()
	}
	if c.draft != nil {
		return c.draft.ID()
	}
	return c.foreignHold
}

// terms returns the terms of a chain that this process has just made.
func (c *chain) terms() *api.Terms {
	if hold := c.hold.Load(); hold != nil {
		return hold.Terms()
	}
	if c.draft != nil {
		return c.draft.Terms()
	}
	return nil
}

// useGrant makes the hold that a grant allows. The chain that it returns is only for citing, and is
// never read.
func (h *holds) useGrant(ctx context.Context, grant string, claim func(context.Context, string) (client.Kept, error)) (*chain, error) {
	kept, err := outlastRecovery(ctx, h, func() (client.Kept, error) { return claim(ctx, grant) })
	if err != nil {
		return nil, err
	}
	c := h.newChain(chainRecord{Owner: kept.Owner, Layers: []*api.Layer{{Id: headOfKept(kept)}}})
	c.inherit(kept)
	return c, nil
}

// pin holds a snapshot's chain with the authority that o gives, and opens it.
func (h *holds) pin(ctx context.Context, snapshot string, o OpenOptions) (*chain, error) {
	var chains []*chain
	if o.ForkOf != nil {
		retained, latest, err := o.ForkOf.retainChains()
		if err != nil {
			return nil, err
		}
		chains, snapshot = retained, cmp.Or(snapshot, latest)
		for _, c := range chains {
			defer c.Release()
		}
	}
	cited, err := holdsOf(ctx, chains...)
	if err != nil {
		return nil, err
	}
	ctx, cancel := within(ctx, h.tasks.ctx)
	defer cancel()
	if o.Grant != "" {
		return h.pinOnGrant(ctx, snapshot, o.Grant)
	}
	pin := func() (*chain, error) {
		return h.holdChain(ctx, (*chain).admit, func(host *client.Host) (*client.Hold, error) { return host.Citing(cited...).Pin(ctx, snapshot) })
	}
	if o.ForkOf == nil {
		return h.pins.get(ctx, pinTarget{snapshot, o.Memory}, pin)
	}
	for { // A fork's hold inherits the terms of its original.
		c, refusal := pin()
		if errors.Is(refusal, api.NotGranted) {
			c, refusal = h.pinAsOpened(ctx, o.ForkOf, snapshot, cited, refusal)
		}
		if !errors.Is(refusal, api.NotGranted) {
			return c, refusal
		}
		// Settling waits for the bucket, so only a refusal is worth it.
		refused := cited
		if cited, err = settledHoldsOf(ctx, chains...); err != nil || slices.Equal(cited, refused) {
			return nil, cmp.Or(err, refusal)
		}
	}
}

// pinAsOpened is for a fork that was refused the snapshot on which its original was opened. A sandbox's grant and a renewal name no
// snapshot, so the host may not ask about a template of another namespace. But it holds the layers, and may pin those.
func (h *holds) pinAsOpened(ctx context.Context, original *Volume, snapshot string, cited []string, refusal error) (*chain, error) {
	original.mu.Lock()
	record, base := original.record, original.base
	original.mu.Unlock()
	hasPublished := record.Base.Generation > 0 || record.Next != nil || record.Last != nil
	if hasPublished || snapshot != record.Snapshot || base.depth() == 0 {
		return nil, refusal
	}
	c, err := h.holdChain(ctx, (*chain).admit, func(host *client.Host) (*client.Hold, error) {
		return host.Citing(cited...).PinLayerWithKey(ctx, base.head(), base.record.Key)
	})
	if err != nil {
		return nil, err
	}
	c.forked = snapshot
	return c, nil
}

// pinOnGrant opens the chain of a grant's snapshot. If the caller names a snapshot too, it must be the same.
func (h *holds) pinOnGrant(ctx context.Context, snapshot, grant string) (*chain, error) {
	g, err := client.ParseGrant(grant)
	if err != nil {
		return nil, err
	}
	if g.Snapshot == "" || snapshot != "" && snapshot != g.Snapshot {
		return nil, fmt.Errorf("%w: the grant is for the snapshot %q, and not for %q", api.InvalidArgument, g.Snapshot, snapshot)
	}
	kept, err := h.claim(ctx, grant)
	if err != nil {
		return nil, err
	}
	return h.openClaimed(ctx, kept)
}
