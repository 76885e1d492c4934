package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// held is what a Hold and a Draft share: a hold, its layers and their URLs.
type held struct {
	c        *Client
	note     *note
	hold     *api.Hold
	layers   []*api.Layer
	released atomic.Bool

	signing sync.Mutex
	signed  []*api.Layer  // the layers again, with their latest URLs
	asking  chan struct{} // not nil while a node is asked for URLs; closed after
}

// ID returns the hold's ID.
func (h *held) ID() string { return h.hold.Id }

// Head returns the ID of the last layer, which is the one that is held.
func (h *held) Head() string { return h.hold.Layer }

// Release ends the hold. If ctx ends first, it returns an error and the Client
// carries on in the background, so there is no need to call it again.
func (h *held) Release(ctx context.Context) error {
	h.released.Store(true)
	if err := h.c.release(ctx, h.note, h.hold.Id); err != nil {
		return fmt.Errorf("releasing hold %s: %w", h.hold.Id, err)
	}
	return nil
}

// HandOver takes the hold out of its journal for good, so that Recover leaves it
// alone. Call it before telling the hold's ID to whoever will release it.
func (h *held) HandOver() error {
	if h.note == nil {
		return nil
	}
	h.note.end()
	return h.note.j.ledger.Sync()
}

// A signer repeats the request that granted a hold, to get fresh URLs.
type signer func(context.Context) (*api.Hold, []*api.Layer, error)

// transfer returns a URL for layer i other than the stale one, which may be
// nil. One request renews the URLs of all layers.
func (h *held) transfer(ctx context.Context, i int, stale *api.Transfer, sign signer) (*api.Transfer, error) {
	for {
		if h.released.Load() {
			return nil, ErrReleased
		}
		h.signing.Lock()
		signed, asking := h.signed, h.asking
		fresh := signed != nil && signed[i].Transfer != stale
		if !fresh && asking == nil {
			h.asking = make(chan struct{})
		}
		h.signing.Unlock()
		switch {
		case fresh:
			return signed[i].Transfer, nil
		case asking == nil:
			signed, err := h.renew(ctx, sign)
			if err != nil {
				return nil, err
			}
			return signed[i].Transfer, nil
		}
		// If the caller who asks gives up, the next one asks under its own context.
		select {
		case <-asking:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: gave up waiting for URLs (%w)", api.Unavailable, ctx.Err())
		}
	}
}

// renew asks a node for URLs, and then wakes the callers who wait for them.
func (h *held) renew(ctx context.Context, sign signer) ([]*api.Layer, error) {
	hold, signed, err := sign(ctx)
	h.signing.Lock()
	defer h.signing.Unlock()
	close(h.asking)
	h.asking = nil
	switch {
	// A granted token expires only after its hold has ended (I8).
	case hold.GetReleased(), errors.Is(err, api.TokenExpired):
		h.released.Store(true)
		return nil, ErrReleased
	case err != nil:
		return nil, err
	case len(signed) != len(h.layers):
		return nil, fmt.Errorf("hold %s had %d layers, and now has %d", h.ID(), len(h.layers), len(signed))
	}
	h.signed = signed
	return signed, nil
}

// A Hold keeps every byte of a chain in the store until it is released.
type Hold struct {
	held
	req *api.PinRequest
}

// Chain returns the layers, root first. The caller must not change them.
func (h *Hold) Chain() []*api.Layer { return h.layers }

// Request returns the request that was granted, with its token. The caller
// must not change it.
func (h *Hold) Request() *api.PinRequest { return h.req }

// Snapshot returns the ID of the snapshot that was pinned, or "" for a layer.
func (h *Hold) Snapshot() string { return h.req.GetSnapshot() }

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
			return fmt.Errorf("reading layer %s: %w", h.layers[i].Id, err)
		}
	}
	return nil
}

func (h *Hold) sign(ctx context.Context) (*api.Hold, []*api.Layer, error) {
	req := proto.CloneOf(h.req)
	req.Presign = true
	resp, err := h.c.rpc.Pin(ctx, req)
	return resp.GetHold(), resp.GetChain(), err
}
