package client

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// A Preview is the chain that an open will most likely return, some tens of milliseconds before it does. It is for filling
// a cache meanwhile. Nothing protects its layers, and the open may still fail or get another chain. It needs no release.
type Preview struct{ held held }

// Previewing returns a Host for the same holder whose opens of sandboxes also ask for a Preview. If that comes before the open
// has returned, it is given to use, which must not block. It costs the cluster about as much as a second open.
func (h *Host) Previewing(use func(*Preview)) *Host {
	previewing := *h
	previewing.usePreview = use
	return &previewing
}

type pinSender = func(context.Context, *api.PinRequest) (*api.PinResponse, error)

// withPreview returns a sender that sends a copy of its first request beside it. The copy has the same token, so
// it is only one more try. Whatever releases the hold of a request that was given up releases the copy's.
func (h *Host) withPreview(send pinSender) pinSender {
	var first sync.Once
	return func(ctx context.Context, req *api.PinRequest) (*api.PinResponse, error) {
		// The caller asks whether any try may have acted, so the copy must have ended by then.
		var asking sync.WaitGroup
		defer asking.Wait()
		untilOpened, cancel := context.WithCancel(ctx)
		defer cancel()
		first.Do(func() {
			asked := proto.CloneOf(req)
			asked.Preview = true
			asking.Go(func() { h.preview(untilOpened, asked) })
		})
		return send(ctx, req)
	}
}

func (h *Host) preview(ctx context.Context, req *api.PinRequest) {
	resp, err := h.c.rpc.Pin(ctx, req)
	if err == nil && len(resp.Chain) > 0 { // The open itself reports any error.
		signed := urls{layers: resp.Chain, packed: resp.PackedUrls}
		h.usePreview(&Preview{held{c: h.c, layers: resp.Chain, key: resp.EncryptionKey, urls: signed}})
	}
}

// Chain is as for a Hold.
func (p *Preview) Chain() []*api.Layer { return p.held.layers }

// EncryptionKey is as for a Hold.
func (p *Preview) EncryptionKey() []byte { return p.held.key }

// ReadRange is as for a Hold. If the store refuses a URL, the error is ErrReleased, and never a sign of damage.
func (p *Preview) ReadRange(ctx context.Context, i int, data []byte, offset int64) error {
	noMoreURLs := func(context.Context) (*api.Hold, *urls, error) { return nil, nil, ErrReleased }
	return p.held.readRange(ctx, i, data, offset, noMoreURLs, func(err error) error { return err })
}
