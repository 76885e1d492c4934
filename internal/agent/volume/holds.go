package volume

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/base/waits"
	"github.com/tidemark/tidemark/volume/cache"
)

// recoveryRound bounds the first round of asking about an earlier Manager's holds. The
// answers are handed out after each, so a shard that is down delays only its own.
const recoveryRound = 2 * time.Second

// holds makes a Manager's chains, and journals their holds so that none is leaked.
type holds struct {
	host  atomic.Pointer[client.Host]
	cache *cache.Cache
	tasks *tasks
	log   *slog.Logger

	confirmHost func(context.Context) (*client.Host, error) // as in Options
	dir         string                                      // as in Options
	isWriting   func(client.SandboxWriter) bool             // Manager.isWriting
	check       func(context.Context) error                 // Manager.checkHolds

	pins     sharedPins
	released releasedHolds
	rescue   task.Notifier // wakes Manager.rescueImages
	unheld   task.Notifier // wakes Manager.keepChainsHeld

	wereChecked atomic.Bool // see Manager.HasCheckedHolds

	// adoptedCounted is closed once the adopted chains' indexes are in the cache's pool, or are late.
	adoptedCounted <-chan struct{}

	journal     *client.Journal
	journalOpen chan struct{} // closed once journal is set

	// These are separate so that the first round is short, however long no node has answered. At its end,
	// the holds of a shard that is down are read on their proofs.
	openTimeout, recoverTimeout backoff.Timeout

	mu            sync.Mutex
	problem       error                      // why the journal cannot be opened or recovered
	releasing     map[chan struct{}]struct{} // each is closed when its release has ended
	hurry         chan struct{}              // closed, and replaced, when somebody waits for those releases
	grantRequests map[string]*grantRequest   // by owner
	closing       map[string]int             // see countClosing

	// Only tests set playsDead. The SDK of a Manager that they have killed runs on, and must note nothing for the next.
	playsDead atomic.Bool
}

func newHolds(o Options, tasks *tasks, log *slog.Logger) *holds {
	h := &holds{
		cache: o.Cache, tasks: tasks, log: log,
		confirmHost:   o.ConfirmHost,
		dir:           o.Dir,
		pins:          sharedPins{spacing: pinSpacing, latest: map[pinTarget]*sharedPin{}},
		released:      releasedHolds{dir: o.Dir, boot: o.BootID},
		rescue:        task.NewNotifier(),
		unheld:        task.NewNotifier(),
		journalOpen:   make(chan struct{}),
		releasing:     map[chan struct{}]struct{}{},
		hurry:         make(chan struct{}),
		grantRequests: map[string]*grantRequest{},
		closing:       map[string]int{},
	}
	h.host.Store(o.Host)
	return h
}

// recover opens the journal, gives the adopted chains their holds, and releases all
// others. It goes on until that is done, or the Manager is closed. The others may belong
// to volumes whose records are unknown, so they stay until those volumes' channels are closed.
func (h *holds) recover(path string, adopted map[string]*chain, unknown []chan struct{}) {
	ctx := h.tasks.ctx
	var pause backoff.Backoff
	wait := waits.For("the volumes' holds to be recovered")
	defer wait.End()
	found := map[string]bool{}
	var doubtful []client.Kept
	unclaimed := h.inheritGrantRequests(path, adopted)
	running := func(owner string) bool { return adopted[owner] != nil || unclaimed[owner] != nil || len(unknown) > 0 }
	for {
		kept, err := h.recoverSome(ctx, path, adopted, running)
		for _, k := range kept {
			switch {
			case k.Lost:
			case k.Doubtful:
				doubtful = append(doubtful, k) // its chain may have a better hold in a later entry
			case unclaimed[k.Owner] != nil && !k.Foreign:
				h.answer(k.Owner, unclaimed[k.Owner], k, nil)
				delete(unclaimed, k.Owner)
			case adopted[k.Owner] == nil && len(unknown) > 0:
				h.tasks.start(func() { h.releaseAfter(ctx, unknown, k) })
			case found[k.Owner] || !adopted[k.Owner].canUse(k):
				h.releaseUseless(k)
			case k.Foreign:
				adopted[k.Owner].foreignHold = grantedHoldOf(k)
				h.releaseUseless(k)
			default:
				found[k.Owner] = true
				adopted[k.Owner].inherit(k)
			}
		}
		h.mu.Lock()
		h.problem = err
		h.mu.Unlock()
		if err == nil {
			break
		}
		wait.Failed(err)
		if err := pause.Wait(ctx); err != nil {
			return
		}
		h.log.Warn("the holds of the volumes are not recovered yet", "error", err)
	}
	for owner, r := range unclaimed {
		h.answer(owner, r, client.Kept{}, client.ErrGrantUsed)
	}
	for _, k := range slices.Backward(doubtful) {
		if found[k.Owner] {
			h.releaseUseless(k)
			continue
		}
		found[k.Owner] = true
		adopted[k.Owner].inherit(k)
		h.tasks.start(func() {
			_ = k.Hold.Confirm(ctx) // It goes on asking by itself.
		})
	}
	for owner, c := range adopted {
		if !found[owner] {
			c.inherit(client.Kept{Lost: true})
		}
		if !found[owner] && !c.isOfEarlierBoot {
			c.connect()
		}
	}
}

func (h *holds) recoverSome(ctx context.Context, path string, adopted map[string]*chain, running func(owner string) bool) ([]client.Kept, error) {
	if h.journal == nil {
		opening, cancel := h.openTimeout.Try(ctx, recoveryRound)
		journal, err := h.host.Load().Client().OpenJournal(opening, path)
		cancel()
		if err != nil {
			return nil, err
		}
		journal.KeepDoubtful(func(owner string) ([]*api.Layer, []byte) { return adopted[owner].readable() })
		journal.KeepPublishes(func(owner string) bool { return adopted[owner] != nil && adopted[owner].isNext.Load() })
		journal.KeepWriters(h.isWriting)
		journal.OnRelease(h.noteRelease)
		journal.SetKeeper(client.Keeper{Register: h.presentHost, Check: h.check, Unheld: func() {
			h.unheld.Notify()
			h.rescue.Notify()
		}})
		h.journal = journal
		close(h.journalOpen)
	}
	ctx, cancel := h.recoverTimeout.Try(ctx, recoveryRound)
	defer cancel()
	return h.journal.Recover(ctx, running)
}

// takeTicket enrols the host's holder, unless the journal has its ticket.
func (h *holds) takeTicket() {
	if host, err := h.journalled(h.tasks.ctx, ""); err == nil {
		_ = host.TakeTicket(h.tasks.ctx) // the next pin tries again
	}
}

func (h *holds) presentHost(ctx context.Context) (*client.Host, error) {
	if h.confirmHost == nil {
		return h.host.Load(), nil
	}
	return h.confirmHost(ctx)
}

// canUse reports whether a recovered hold serves a chain, which may be nil. An extension needs only the terms
// of its hold, so the successor of a lost one will do, although that is on another layer.
func (c *chain) canUse(k client.Kept) bool {
	if c == nil {
		return false
	}
	layers, _ := c.readable()
	return layers == nil || headOfKept(k) == c.head()
}

func headOfKept(k client.Kept) string {
	if k.Draft != nil {
		return k.Draft.Head()
	}
	return k.Hold.Head()
}

// grantedHoldOf returns the ID of a hold if it was made from a grant, and otherwise "".
func grantedHoldOf(k client.Kept) string {
	switch {
	case k.Draft != nil && k.Draft.Terms() != nil:
		return k.Draft.ID()
	case k.Hold != nil && k.Hold.Terms() != nil:
		return k.Hold.ID()
	}
	return ""
}

// releaseUseless releases a recovered hold that no chain can use. There are three cases. Its chain
// may already have another hold, as when it was being pinned again. It may be on a different layer,
// because a salvaged catalog that has forgotten an AddLayers makes a new layer when the request is
// repeated. Or it may come from a copied directory, whose original may release it at any time. The
// SDK refuses to release that last kind, so we only stop using it.
func (h *holds) releaseUseless(k client.Kept) {
	h.closeUnclaimed(k)
	c := h.newChain(chainRecord{Owner: k.Owner})
	c.inherit(k)
	c.Release()
}

// releaseAfter releases a recovered hold once all the channels are closed.
func (h *holds) releaseAfter(ctx context.Context, channels []chan struct{}, k client.Kept) {
	for _, closed := range channels {
		if await(ctx, closed) != nil {
			return
		}
	}
	h.releaseUseless(k)
}

func (h *holds) recoveryProblem() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.problem
}

// journalled returns the host, with its requests journalled for an owner.
func (h *holds) journalled(ctx context.Context, owner string) (*client.Host, error) {
	if err := await(ctx, h.journalOpen); err != nil {
		return nil, fmt.Errorf("%w: the journal of holds is not open: %w", api.Unavailable, errors.Join(err, h.recoveryProblem()))
	}
	return h.host.Load().Journalled(h.journal, owner), nil
}

// outlastRecovery makes a call that needs the host's holder. After a salvage the catalog
// may know neither that holder nor what the call has made so far, and answers api.NotFound. So that
// answer is final only if it is about a snapshot, or if the call gets it again, under a holder that the
// catalog has confirmed both before and after.
func outlastRecovery[T any](ctx context.Context, h *holds, call func() (T, error)) (T, error) {
	for repeated := false; ; repeated = true {
		used := h.host.Load()
		result, refusal := call()
		if h.confirmHost == nil || !errors.Is(refusal, api.NotFound) || api.UnknownSnapshot.In(refusal) {
			return result, refusal
		}
		confirmed, err := h.confirmHost(ctx)
		if err != nil {
			return result, fmt.Errorf("asking whether the catalog still knows this host: %w", err)
		}
		if repeated && confirmed.ID() == used.ID() {
			return result, refusal
		}
		if confirmed.ID() != used.ID() {
			h.host.CompareAndSwap(used, confirmed)
		}
	}
}

// pinSurvivors pins and opens the longest prefix of a chain that the catalog still has, up to a depth. If the
// volume has an extension (see terms.go), only the layers that the cited holds reach count.
func (h *holds) pinSurvivors(ctx context.Context, of *chain, depth int, cited []string, extended bool) (*chain, error) {
	// Take the layers' keys from the indexes. The catalog has no key for a layer that only its
	// children keep.
	indexes, err := of.indexes(ctx)
	if err != nil {
		return nil, err
	}
	for i, l := range slices.Backward(of.record.Layers[:depth]) {
		// Ask before pinning, because a refused pin would not say whether it is the layer or the
		// holder that is unknown.
		answer, err := h.host.Load().Client().Raw().GetLayer(ctx, &api.GetLayerRequest{Layer: l.Id, CitedHolds: cited})
		absent := errors.Is(err, api.NotFound) || extended && errors.Is(err, api.NotGranted)
		if err != nil && !absent {
			return nil, err
		}
		if answer.GetLayer().GetState() == api.LayerState_LAYER_STATE_SEALED {
			return h.holdChain(ctx, (*chain).open, func(host *client.Host) (*client.Hold, error) {
				return host.Citing(cited...).PinLayerWithKey(ctx, l.Id, indexes.Key(i).Bytes())
			})
		}
	}
	return h.empty(), nil
}

// holdChain makes a pin under a new owner, and opens its chain.
func (h *holds) holdChain(ctx context.Context, open opener, pin func(*client.Host) (*client.Hold, error)) (*chain, error) {
	owner := rand.Text()
	host, err := h.journalled(ctx, owner)
	if err != nil {
		return nil, err
	}
	hold, err := pin(host)
	if err != nil {
		return nil, err
	}
	return h.openHeld(ctx, open, owner, hold)
}

// An opener is chain.admit for a new volume's chain, and chain.open for layers that are in use.
type opener func(*chain, context.Context) (*cache.Chain, error)

// openHeld opens the chain of a new hold, and releases the hold if that fails.
func (h *holds) openHeld(ctx context.Context, open opener, owner string, hold *client.Hold) (*chain, error) {
	c := h.pinnedChain(owner, hold)
	if err := c.readSizes(ctx, open); err != nil {
		c.Release()
		return nil, err
	}
	return c, nil
}

// pinnedChain returns the chain of a new hold. Call readSizes next.
func (h *holds) pinnedChain(owner string, hold *client.Hold) *chain {
	c := h.newChain(chainRecord{Owner: owner, Layers: withoutURLs(hold.Chain()), Key: hold.EncryptionKey(), Sizes: map[string]int64{}})
	c.pinned = hold
	c.inherit(client.Kept{Hold: hold})
	return c
}

// readSizes opens a new chain, and notes the sizes of its files.
func (c *chain) readSizes(ctx context.Context, open opener) error {
	opened, err := open(c, ctx)
	if err != nil {
		return err
	}
	for _, image := range opened.Layers().Images() {
		c.record.Sizes[image.Name] = image.Size
	}
	go opened.Layers().Usage() // the open's reply has it, and a deep chain's takes as long as writing the records
	return nil
}

// addLayer begins a chain that has one layer above some others.
func (h *holds) addLayer(ctx context.Context, l newLayer, below []*api.Layer, source client.Source) (*chain, error) {
	owner := rand.Text()
	host, err := h.journalled(ctx, owner)
	if err != nil {
		return nil, err
	}
	if source.Spec.Size <= l.replaces {
		host = host.Merging()
	}
	draft, err := host.Citing(l.cited...).Beside(l.sandbox).AddLayersIn(ctx, l.namespace, headOf(below), source)
	if err != nil {
		return nil, err
	}
	c := h.newChain(chainRecord{Owner: owner, Layers: slices.Concat(below, withoutURLs(draft.Layers())), Key: source.Key, Sizes: l.sizes})
	c.inherit(client.Kept{Draft: draft})
	return c, nil
}

// empty returns a chain of no layers.
func (h *holds) empty() *chain {
	c := h.newChain(chainRecord{})
	c.inherit(client.Kept{})
	return c
}

// withoutURLs copies layers, so that no record has a credential for the store.
func withoutURLs(layers []*api.Layer) []*api.Layer {
	copies := make([]*api.Layer, len(layers))
	for i, l := range layers {
		copies[i] = &api.Layer{Id: l.Id, Parent: l.Parent, Spec: l.Spec, Key: l.Key}
	}
	return copies
}

// headOf returns the ID of the last layer, or "" if there is none.
func headOf(layers []*api.Layer) string {
	if len(layers) == 0 {
		return ""
	}
	return layers[len(layers)-1].Id
}

// release ends a chain's hold in the background. If the Manager is closed first,
// the next one finds that no record names the hold.
func (h *holds) release(c *chain) {
	h.mu.Lock()
	hurry := h.hurry
	h.mu.Unlock()
	h.startReleasing(func(ctx context.Context) {
		if err := c.endHold(client.Unhurried(ctx, hurry)); err != nil && ctx.Err() == nil {
			h.log.Warn("a hold was not released", "layer", c.head(), "error", err)
		}
	})
}

// startReleasing runs a task for which awaitReleases waits.
func (h *holds) startReleasing(release func(context.Context)) {
	done := make(chan struct{})
	h.mu.Lock()
	defer h.mu.Unlock()
	started := h.tasks.start(func() {
		release(h.tasks.ctx)
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.releasing, done)
		close(done)
	})
	if started {
		h.releasing[done] = struct{}{}
	}
}

// awaitReleases waits for the releases that have begun.
func (h *holds) awaitReleases(ctx context.Context) error {
	h.mu.Lock()
	releasing := maps.Clone(h.releasing)
	close(h.hurry)
	h.hurry = make(chan struct{})
	h.mu.Unlock()
	for done := range releasing {
		if err := await(ctx, done); err != nil {
			return err
		}
	}
	return nil
}

// ReturnTicketsIfIdle is for a process that is about to end, so that no roll call waits for a host that may not come
// back. A host with volumes keeps its ticket, since its VMs are waiting for the next Manager.
func (m *Manager) ReturnTicketsIfIdle() (returned bool) {
	h := m.holds
	if !isClosed(h.journalOpen) || len(m.Volumes())+len(m.Images()) > 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	m.ancestors.DropUnused()
	_ = h.awaitReleases(ctx) // the next Manager releases what is left
	err := h.journal.ReturnTickets(ctx)
	if err != nil {
		h.log.Warn("the host is still enrolled for roll calls", "error", err)
	}
	return err == nil
}

func (h *holds) close() error {
	if !isClosed(h.journalOpen) {
		return nil
	}
	return h.journal.Close()
}
