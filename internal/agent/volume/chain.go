package volume

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

// A chain is a stack of layers under one hold, which ends when its last user
// releases it. It is a layer.Source and an overlay.Base. It asks for its URLs and
// its indexes only when it is used, so adopting one waits for no request.
type chain struct {
	holds  *holds
	record chainRecord
	users  atomic.Int64
	// rescued marks a checkpoint that a new grant has allowed after the base's hold was lost. No
	// hold covers the base any more, so the checkpoint may not name it in PublishOptions.Follows.
	rescued bool
	// isNext is set while the chain is a volume's next one. Its Publish may have been sent, so the
	// journal must keep its draft's entry, which has the only copy of that request.
	isNext atomic.Bool
	// pinned is the hold from which this process made the chain, if it did. Unlike a replacement, it knows its snapshot.
	pinned *client.Hold
	// forked is the ID of the chain's snapshot, if a fork has pinned that by its head.
	forked string

	// inherited is closed once draft and hold say what became of the chain's hold.
	inherited chan struct{}
	draft     *client.Draft // the hold as AddLayers granted it, or nil
	hold      atomic.Pointer[client.Hold]
	holding   turn // the lock for changing hold, and for draftOpened and draftHold
	// draftOpened says that the draft has become a hold to read from, and so needs no release of its own.
	draftOpened bool
	draftHold   *client.Hold          // that hold, if it was replaced while isNext was set
	unheld      atomic.Pointer[error] // why the chain has no hold, or nil
	// pinning is set while a chain that has lost its hold waits for another. One with a missing layer is refused only by an operator.
	pinning atomic.Bool
	// foreignHold is the ID of the hold that the chain had before its directory was copied or
	// moved. If hosts need grants, the chain cites that hold to get one of its own. It is set
	// before inherited is closed.
	foreignHold string
	// sponsor is the extension of a recovered volume. A pin cites its hold too, since a fence may have ended foreignHold.
	sponsor atomic.Pointer[chain]
	// isOfEarlierBoot marks an extension that is kept only to cite its foreignHold.
	isOfEarlierBoot bool
	// whole is the longer chain whose hold this one uses, or nil; see prefix.go.
	whole *chain
	// standIn has the same layers under another hold, and is read instead (see rescue.go).
	standIn atomic.Pointer[chain]

	opened  atomic.Pointer[cache.Chain]
	opening turn
}

// newChain returns a chain with one user. It cannot be read until inherit has been called.
func (h *holds) newChain(record chainRecord) *chain {
	c := &chain{holds: h, record: record, inherited: make(chan struct{}), holding: newTurn(), opening: newTurn()}
	c.users.Store(1)
	return c
}

// inherit gives the chain its hold. One that has neither a Hold nor a Draft is pinned again.
func (c *chain) inherit(k client.Kept) {
	c.draft = k.Draft
	c.hold.Store(k.Hold)
	close(c.inherited)
}

func (c *chain) head() string { return headOf(c.record.Layers) }

func (c *chain) depth() int { return len(c.record.Layers) }

// readable returns the chain's layers and key. It returns nothing for a nil chain, or for one that is
// only cited and so has no specs.
func (c *chain) readable() ([]*api.Layer, []byte) {
	if c == nil || c.depth() == 0 || c.record.Layers[0].Spec == nil {
		return nil, nil
	}
	return c.record.Layers, c.record.Key
}

// Retain adds a user. The caller must be one already.
func (c *chain) Retain() { c.users.Add(1) }

// Release drops a user. Every record that names the chain counts as one.
func (c *chain) Release() {
	users := c.users.Add(-1)
	if users == 0 && c.record.Owner != "" {
		c.holds.release(c)
	}
	if users == 0 && c.whole != nil {
		c.whole.Release()
	}
}

func (c *chain) endHold(ctx context.Context) error {
	if err := await(ctx, c.inherited); err != nil {
		return err
	}
	if err := c.holding.take(ctx); err != nil {
		return err
	}
	defer c.holding.give()
	var err error
	if hold := c.hold.Load(); hold != nil {
		err = hold.Release(ctx)
	}
	if c.draftHold != nil {
		err = errors.Join(err, c.draftHold.Release(ctx))
	}
	if c.draft != nil && !c.draftOpened {
		err = errors.Join(err, c.draft.Release(ctx))
	}
	return err
}

// retire takes a hold that is being replaced out of the journal, unless publisher.finish may still have to
// repeat its publish. The caller must hold the lock holding.
func (c *chain) retire(ctx context.Context, hold *client.Hold) {
	isTheDrafts := c.draftOpened && c.draftHold == nil
	if isTheDrafts && c.isNext.Load() {
		c.draftHold = hold
		return
	}
	_ = hold.Release(ctx) // after an error the SDK goes on in the background
}

// connect gets a hold to read from, in the background, before any read needs one. That replaces a
// hold which has ended, and lets reads continue through a later outage of the catalog.
func (c *chain) connect() {
	c.holds.tasks.start(func() {
		_, _ = c.reader(c.holds.tasks.ctx, nil) // a read will try again, and report the error
	})
}

// seal makes a new chain that is no snapshot readable. It waits for the proof too, because the checkpoint
// that reads the chain may be the one that saves the volume after the catalog has lost it.
func (c *chain) seal(ctx context.Context) error {
	if err := c.draft.Seal(ctx); err != nil {
		return err
	}
	return c.awaitProof(ctx, slowestAnswer)
}

// awaitProof returns nil only if the catalog has just confirmed a hold on the chain. With that hold comes the proof on which
// the chain can be read even if the catalog loses it. Until then, a volume must keep the base and the writes that the chain replaces.
func (c *chain) awaitProof(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	hold := c.holder().hold.Load()
	for {
		if hold != nil { // it is from an earlier try, or is read on its proof alone
			answer, err := c.holds.host.Load().Client().Raw().GetHold(ctx, &api.GetHoldRequest{Hold: hold.ID()})
			if err != nil || !answer.Hold.GetReleased() {
				return err
			}
		}
		var err error
		hold, err = c.reader(ctx, hold)
		if err != nil || !hold.Standing().Lost {
			return err
		}
	}
}

// reader returns a hold to read from. If the caller has found that a hold has ended, it passes that
// one as ended. A hold that an operator has taken away is replaced, which works
// as long as the layers are there and the host is not fenced.
func (c *chain) reader(ctx context.Context, ended *client.Hold) (*client.Hold, error) {
	c = c.holder()
	if hold := c.hold.Load(); hold != nil && hold != ended {
		if !hold.Standing().Ended {
			return hold, nil
		}
		ended = hold
	}
	if err := await(ctx, c.inherited); err != nil {
		return nil, err
	}
	if err := c.holding.take(ctx); err != nil {
		return nil, err
	}
	defer c.holding.give()
	hold := c.hold.Load()
	switch {
	case c.users.Load() == 0:
		return nil, client.ErrReleased // the cache is still reading ahead
	case hold != nil && hold != ended:
		return hold, nil
	case hold != nil:
		c.retire(ctx, hold)
		c.hold.Store(nil)
	}
	hold, err := c.newReader(ctx)
	if err != nil {
		return nil, err
	}
	c.hold.Store(hold)
	return hold, nil
}

func (c *chain) newReader(ctx context.Context) (*client.Hold, error) {
	if c.draft == nil || c.draftOpened {
		return c.pinAgain(ctx)
	}
	hold, ended := c.draft.Open(ctx)
	// After a salvage, a node with credentials may not find the hold's holder.
	lost := api.HoldInDoubt.In(ended) || errors.Is(ended, api.NotFound)
	if lost || errors.Is(ended, api.LayerNotSealed) {
		if doubtful := c.draft.OpenOnProof(); doubtful != nil {
			c.draftOpened = true
			return doubtful, nil
		}
	}
	if !lost && !errors.Is(ended, client.ErrReleased) {
		c.draftOpened = ended == nil
		return hold, ended
	}
	// The draft is not released yet, because publisher.finish may still have to repeat its publish.
	return c.pinAgain(ctx)
}

// pinAgain takes a hold on a chain that has none, and notes a refusal for Status.
func (c *chain) pinAgain(ctx context.Context) (*client.Hold, error) {
	c.pinning.Store(true)
	hold, err := outlastRecovery(ctx, c.holds, func() (*client.Hold, error) { return c.pin(ctx) })
	if err != nil && !api.ReasonOf(err).Retryable() {
		err = c.explainRefusal(err)
		c.unheld.Store(&err)
		c.holds.rescue.Notify()
	}
	if err == nil {
		c.unheld.Store(nil)
		c.pinning.Store(false)
		c.holds.log.Warn("a hold had ended while it was in use, and has been replaced", "layer", c.head())
	}
	return hold, err
}

func (c *chain) pin(ctx context.Context) (*client.Hold, error) {
	host, err := c.holds.journalled(ctx, c.record.Owner)
	if err != nil {
		return nil, err
	}
	cited, err := holdsOf(ctx, c.sponsor.Load(), c) // the old hold may still be in force
	if err != nil {
		return nil, err
	}
	return host.Citing(cited...).PinLayerWithKey(ctx, c.head(), c.record.Key)
}

func (c *chain) explainRefusal(refusal error) error {
	return explain(fmt.Errorf("%w, and layer %s cannot be pinned again: %w", client.ErrReleased, c.head(), refusal))
}

func (c *chain) standing() client.Standing {
	c = c.holder()
	if hold := c.hold.Load(); hold != nil {
		return hold.Standing()
	}
	return client.Standing{Lost: c.pinning.Load()}
}

// problem returns the reason if the chain is known to have lost its hold for good.
func (c *chain) problem() error {
	if err := c.holder().unheld.Load(); err != nil {
		return *err
	}
	if refusal := c.standing().Refusal; refusal != nil {
		return c.explainRefusal(refusal)
	}
	return nil
}

// atRisk reports whether deletion could take some of the chain's layers. A fenced host has been given up already.
func (c *chain) atRisk() bool {
	s := c.standing()
	return (s.Lost || s.Missing) && !errors.Is(c.problem(), ErrFenced)
}

// Chain implements layer.Source.
func (c *chain) Chain() []*api.Layer { return c.record.Layers }

// EncryptionKey implements layer.KeyedSource.
func (c *chain) EncryptionKey() []byte { return c.record.Key }

// ReadRange implements layer.Source.
func (c *chain) ReadRange(ctx context.Context, i int, p []byte, offset int64) error {
	if standIn := c.standIn.Load(); standIn != nil {
		return standIn.ReadRange(ctx, i, p, offset)
	}
	var ended *client.Hold
	for {
		hold, err := c.reader(ctx, ended)
		if err != nil {
			return err
		}
		err = hold.ReadRange(ctx, i, p, offset)
		if !errors.Is(err, client.ErrReleased) {
			return err
		}
		ended = hold
	}
}

// open returns the chain as the cache reads it, or nil if it has no layers. Somebody depends on the
// chain already, so other chains' indexes cannot make that fail.
func (c *chain) open(ctx context.Context) (*cache.Chain, error) {
	return c.openWith(ctx, layer.OpenOptions{Required: true})
}

func (c *chain) openWith(ctx context.Context, o layer.OpenOptions) (*cache.Chain, error) {
	if opened := c.opened.Load(); opened != nil || c.depth() == 0 {
		return opened, nil
	}
	if err := c.opening.take(ctx); err != nil {
		return nil, err
	}
	defer c.opening.give()
	if opened := c.opened.Load(); opened != nil {
		return opened, nil
	}
	go c.holds.cache.RequestHidden(ctx, c)
	opened, err := c.holds.cache.OpenChainWith(ctx, c, o)
	if err != nil {
		return nil, err
	}
	c.opened.Store(opened)
	return opened, nil
}

// indexes returns the chain's indexes, or nil if it has no layers.
func (c *chain) indexes(ctx context.Context) (*layer.Chain, error) {
	opened, err := c.open(ctx)
	if opened == nil {
		return nil, err
	}
	return opened.Layers(), nil
}

// seed gives the cache the chain's last layer, which this host has built, and opens
// the chain with no request. The other layers are the first ones of relative. If that
// fails, the chain is fetched like any other.
func (c *chain) seed(ctx context.Context, relative *chain, object *layer.Object) {
	opened := relative.opened.Load()
	if opened == nil {
		c.holds.cache.Seed(c.record.Layers[c.depth()-1], object)
		return
	}
	extended, err := opened.Extend(ctx, c, object)
	if err == nil {
		c.opened.Store(extended)
	}
}

// Sizes implements overlay.Base.
func (c *chain) Sizes() map[string]int64 { return c.record.Sizes }

// ReadAt implements overlay.Base.
func (c *chain) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	opened, err := c.open(ctx)
	if err != nil {
		return err
	}
	return opened.ReadAndKeep(ctx, name, p, offset)
}
