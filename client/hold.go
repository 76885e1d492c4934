package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/route"
	"github.com/tidemark/tidemark/internal/base/backoff"
)

// held is what a Hold and a Draft share: a hold, its layers and their URLs.
type held struct {
	c        *Client
	layers   []*api.Layer
	key      []byte
	released atomic.Bool

	signing sync.Mutex
	// A Hold changes these two when it replaces a hold that was lost. A Draft never does.
	hold *api.Hold
	note *note

	urls urls
	// While a caller is asking a node for URLs, asking is a channel that is closed when it has
	// finished. Otherwise it is nil.
	asking chan struct{}

	renewTimer      *time.Timer
	renewedEarly    time.Time
	renewalsStopped bool               // set once no more renewals should be scheduled
	cancelReplacing context.CancelFunc // set while a hold that may be lost is being replaced
	replaced        chan struct{}      // closed when that ends
	standing        Standing
	// former has the journal's entry of a hold that was replaced, if that must stay until this one is released.
	former *held

	// Only the caller that set asking may use these two fields.
	renewed    time.Time
	renewPause backoff.Backoff
}

func (h *held) current() (*api.Hold, *note) {
	h.signing.Lock()
	defer h.signing.Unlock()
	return h.hold, h.note
}

// ID returns the hold's ID. That of a Hold changes if the catalog has lost the hold, and the Hold
// has replaced it.
func (h *held) ID() string {
	hold, _ := h.current()
	return hold.Id
}

// Head returns the ID of the last layer, which is the one that is held.
func (h *held) Head() string {
	hold, _ := h.current()
	return hold.Layer
}

// EncryptionKey returns the key that decrypts the chain, or nil if the chain is not encrypted. The
// caller must not change it.
func (h *held) EncryptionKey() []byte { return h.key }

// Release ends the hold. If ctx ends first, it returns an error and the Client
// carries on in the background, so there is no need to call it again.
func (h *held) Release(ctx context.Context) error {
	h.released.Store(true)
	h.stopRenewing()
	h.signing.Lock()
	hold, n, former := h.hold, h.note, h.former
	h.signing.Unlock()
	err := h.c.release(ctx, n, hold.Id)
	if former != nil {
		err = cmp.Or(err, former.Release(ctx))
	}
	if err != nil {
		return fmt.Errorf("releasing hold %s: %w", hold.Id, err)
	}
	return nil
}

// ReleaseAfter releases the hold after some work, and adds any failure to the work's. If ctx has ended
// that work, it says nothing of the release, which has not been tried yet and goes on in the background.
func (h *held) ReleaseAfter(ctx context.Context, work error) error {
	timedOut := work != nil && ctx.Err() != nil
	if err := h.Release(ctx); !timedOut {
		return errors.Join(work, err)
	}
	return work
}

// Unhurried returns a context for a Release that nobody waits for. On a busy Client, that then shares the
// packets and the commit of other calls, and takes up to 2 s longer. Closing hurry ends that delay; it may be nil.
func Unhurried(ctx context.Context, hurry <-chan struct{}) context.Context {
	return route.Unhurried(ctx, hurry)
}

// HandOver takes the hold out of its journal for good, so that Recover leaves it
// alone. Call it before telling the hold's ID to whoever will release it.
func (h *held) HandOver() error {
	if _, n := h.current(); n == nil {
		return nil
	}
	h.stopRenewing()
	_, n := h.current() // it can no longer change
	n.end()
	return n.j.file.Sync()
}

// A Hold keeps every byte of a chain in the store until it is released. If the catalog loses it, and no
// receipt brings it back, the Hold pins the chain again at a roll call or within five minutes. It registers again if it must.
// Where hosts need grants, the new hold is only for reading.
type Hold struct {
	held
	req      *api.PinRequest // nil after OpenHold; guarded by signing
	holder   string          // empty if it is unknown; guarded by signing
	snapshot string
	writer   *SandboxWriter
	marks    []*api.Mark
	// A hold that Journal.OpenHold has opened is in no journal itself. These say where its replacement goes.
	journal *Journal
	owner   string

	reported map[int]time.Time // when ReportDamage last named each layer; guarded by signing
}

// newHold builds a Hold from the reply to a pin, which has everything that is needed to read the
// chain.
func (c *Client) newHold(n *note, req *api.PinRequest, resp *api.PinResponse) *Hold {
	h := c.describeHold(n, req, resp)
	h.urls = urls{layers: h.layers, packed: resp.GetPackedUrls(), renewal: resp.GetRenewal()}
	n.replied(resp)
	h.startRenewing()
	return h
}

// describeHold returns a Hold that has no URLs yet.
func (c *Client) describeHold(n *note, req *api.PinRequest, resp *api.PinResponse) *Hold {
	h := &Hold{held: held{c: c, note: n, hold: resp.GetHold(), layers: resp.GetChain(), key: resp.GetEncryptionKey()}, req: req}
	h.snapshot = cmp.Or(req.GetSnapshot(), resp.GetOpened().GetHead())
	h.writer = writerIn(resp.GetOpened(), req.GetHolder())
	h.marks = resp.GetMarks()
	h.holder = req.GetHolder()
	return h
}

// Marks returns the marks of the pinned snapshot, for PublishOptions.Marks. There are none after OpenHold, or the pin of a layer.
func (h *Hold) Marks() []*api.Mark { return h.marks }

// OpenHold returns a hold that exists, given its ID, as after a restart. It makes
// no hold and journals nothing, and fails with ErrReleased if the hold has ended.
// If the Hold's ID changes later, it has replaced a lost hold with one that only this process knows.
// To outlive a crash, use Journal.OpenHold.
func (c *Client) OpenHold(ctx context.Context, id string) (*Hold, error) {
	return c.openHold(ctx, nil, id)
}

// OpenHold is Client.OpenHold, but if the Hold ever replaces a lost hold, the new one is journalled for an owner.
// After a salvage, deletion waits for the Hold if the journal has the ticket of any holder; see Host.TakeTicket.
func (j *Journal) OpenHold(ctx context.Context, id, owner string) (*Hold, error) {
	hold, err := j.c.OpenHold(ctx, id)
	if err != nil {
		return nil, err
	}
	hold.signing.Lock()
	defer hold.signing.Unlock()
	hold.journal = j
	hold.owner = owner
	return hold, nil
}

func (c *Client) openHold(ctx context.Context, n *note, id string) (*Hold, error) {
	resp, err := c.rpc.GetHold(ctx, &api.GetHoldRequest{Hold: id})
	if err != nil {
		return nil, err
	}
	if resp.Hold.GetReleased() {
		return nil, fmt.Errorf("%s: %w", id, ErrReleased)
	}
	return c.newHold(n, nil, &api.PinResponse{Hold: resp.Hold, Chain: resp.Chain, Renewal: resp.Renewal, EncryptionKey: resp.EncryptionKey}), nil
}

// PinAgain repeats the pin under its original token. Call it when a read has found that the hold is
// gone. If the hold was released, it returns ErrReleased. If the catalog lost the hold, and an operator
// resumed deletion without waiting for it, it returns a new hold on the same chain. The new hold replaces h in the
// journal, and the caller must release it.
func (h *Hold) PinAgain(ctx context.Context) (*Hold, error) {
	h.signing.Lock()
	req := h.req
	n := h.note
	h.signing.Unlock()
	if req == nil || n.foreign() || n.isEnded() {
		return nil, ErrReleased
	}
	resp, err := grant(ctx, h.c, n, h.c.ledgerOf(n).pin, req)
	if grantedNothing(err) {
		return nil, ErrReleased
	}
	if err != nil {
		return nil, err
	}
	h.stopRenewing()
	return h.c.newHold(n, req, resp), nil
}

// Chain returns the layers, root first. The caller must not change them.
func (h *Hold) Chain() []*api.Layer { return h.layers }

// Request returns the request that was granted, with its token, or nil after
// OpenHold. The caller must not change it.
func (h *Hold) Request() *api.PinRequest {
	h.signing.Lock()
	defer h.signing.Unlock()
	return h.req
}

// Snapshot returns the ID of the snapshot that was pinned, or "" for a layer.
func (h *Hold) Snapshot() string { return h.snapshot }

// SharedLayers asks how many of the chain's first layers other snapshots use too,
// as a hint for layer.PlanMerge. The snapshots of its last two layers do not count.
func (h *Hold) SharedLayers(ctx context.Context) (int, error) {
	resp, err := h.c.rpc.GetHold(ctx, &api.GetHoldRequest{Hold: h.ID(), CountShared: true})
	if err != nil {
		return 0, err
	}
	if resp.Hold.GetReleased() {
		return 0, fmt.Errorf("%s: %w", h.ID(), ErrReleased)
	}
	return int(resp.SharedLayers), nil
}

// Read returns the verified bytes of Chain()[i].
func (h *Hold) Read(ctx context.Context, i int) ([]byte, error) {
	var buf bytes.Buffer
	if err := h.Copy(ctx, &buf, i); err != nil {
		return nil, err
	}
	return buf.Bytes(), nil
}

// Copy streams Chain()[i] to w, and resumes where a connection broke. The
// checksum covers the whole layer, so what w got is verified only if Copy
// returns nil.
func (h *Hold) Copy(ctx context.Context, w io.Writer, i int) error {
	if i < 0 || i >= len(h.layers) {
		return fmt.Errorf("the chain has %d layers, and none with index %d", len(h.layers), i)
	}
	d := newDownload(h.layers[i].Spec, w)
	for _, object := range extents(h.layers[i].Spec) {
		d.object = object
		if err := h.move(ctx, i, h.sign, onObject{object.index, d}); err != nil {
			return h.readFailed(ctx, i, err)
		}
	}
	return nil
}
