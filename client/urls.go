package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file keeps a hold's URLs fresh. Renewing them never makes a hold, but it can show that one is
// lost (see lost.go).

// urls are the presigned URLs of a hold's layers, from one reply.
type urls struct {
	layers  []*api.Layer    // with their transfers, unless packed is set
	packed  *api.PackedURLs // unpacked at the first read, since many holds are never read
	renewal *api.Renewal
	// unconfirmed is set if the hold's shard was down, so that another node signed the URLs on the
	// strength of the proof.
	unconfirmed bool
}

// A signer asks a node for fresh URLs.
type signer func(context.Context) (*api.Hold, *urls, error)

// transfer returns a URL for layer i other than the stale one, which may be
// nil. One request renews the URLs of all layers.
func (h *held) transfer(ctx context.Context, i int, stale *api.Transfer, sign signer) (*api.Transfer, error) {
	for {
		if h.released.Load() {
			return nil, ErrReleased
		}
		h.signing.Lock()
		signed := h.urls.unpacked()
		fresh := signed != nil && signed[i].Transfer != stale
		asking := h.asking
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
		// Another caller is already asking for URLs, so wait for it. If it gives up, the next
		// waiter asks under its own context.
		select {
		case <-asking:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: gave up waiting for URLs (%w)", api.Unavailable, ctx.Err())
		}
	}
}

// unpacked returns the layers with their transfers, or nil if new ones are needed.
func (u *urls) unpacked() []*api.Layer {
	if u.packed != nil {
		u.layers = unpackURLs(u.layers, u.packed)
		u.packed = nil
	}
	return u.layers
}

// unpackURLs expands packed URLs into a transfer for each layer. It returns nil if the URLs do not
// fit the chain.
func unpackURLs(chain []*api.Layer, p *api.PackedURLs) []*api.Layer {
	if len(p.Signatures) != len(p.Places)*sha256.Size || len(p.Queries) != len(p.Prefixes) {
		return nil
	}
	var signed []*api.Layer
	next := 0
	for _, l := range chain {
		var objects []*api.Transfer
		for _, object := range extents(l.Spec) {
			if next == len(p.Places) || int(p.Places[next]) >= len(p.Prefixes) {
				return nil
			}
			place := p.Places[next]
			signature := hex.EncodeToString(p.Signatures[next*sha256.Size:][:sha256.Size])
			key := ids.KeyOfPart(l.Key, ids.PartNumber(object.index, l.Spec.Spread))
			objects = append(objects, &api.Transfer{Url: p.Prefixes[place] + key + p.Queries[place] + signature})
			next++
		}
		transfer := objects[0]
		if len(objects) > 1 {
			transfer = &api.Transfer{Parts: objects}
		}
		signed = append(signed, &api.Layer{Id: l.Id, Transfer: transfer})
	}
	return signed
}

// renewalBackoffWindow is the time after a renewal during which further renewals are delayed by a growing
// pause.
const renewalBackoffWindow = 5 * time.Second

// renew asks a node for URLs, and then wakes the callers who wait for them. Its
// caller has set h.asking.
func (h *held) renew(ctx context.Context, sign signer) ([]*api.Layer, error) {
	// If the store refuses every read, each read asks for new URLs. Back off, so that this does not
	// flood the catalog.
	if time.Since(h.renewed) < renewalBackoffWindow {
		_ = h.renewPause.Wait(ctx) // if ctx has ended, sign reports it
	} else {
		h.renewPause = backoff.Backoff{}
	}
	hold, fresh, err := sign(ctx)
	h.signing.Lock()
	defer h.signing.Unlock()
	h.renewed = time.Now()
	close(h.asking)
	h.asking = nil
	switch {
	case hold.GetReleased():
		h.released.Store(true)
		h.c.reading.Delete(h)
		return nil, ErrReleased
	case err != nil:
		return nil, err
	case len(fresh.layers) != len(h.layers):
		return nil, fmt.Errorf("hold %s had %d layers, and now has %d", h.hold.Id, len(h.layers), len(fresh.layers))
	}
	h.urls = *fresh
	h.note.proved(h.hold.Id, fresh.renewal.GetProof())
	return fresh.layers, nil
}

// unconfirmed reports whether the latest URLs were signed without confirmation from the hold's
// shard.
func (h *held) unconfirmed() bool {
	h.signing.Lock()
	defer h.signing.Unlock()
	return h.urls.unconfirmed
}

func (h *Hold) sign(ctx context.Context) (*api.Hold, *urls, error) {
	h.signing.Lock()
	id := h.hold.Id
	proof := h.urls.renewal.GetProof()
	h.signing.Unlock()
	resp, err := h.c.rpc.GetHold(ctx, &api.GetHoldRequest{Hold: id, Proof: proof})
	h.noteStanding(resp, err)
	return resp.GetHold(), &urls{layers: resp.GetChain(), renewal: resp.GetRenewal(), unconfirmed: resp.GetUnconfirmed()}, err
}

func (h *Hold) startRenewing() {
	if h.urls.renewal != nil {
		h.c.reading.Store(&h.held, h)
	}
	h.scheduleRenewal(confirmEvery)
}

// scheduleRenewal arranges for the URLs to be renewed long before they expire, whether or not
// anybody reads. That way no read waits for a node, and when an outage begins, the URLs and the
// proof have most of their lifetime left. A Hold that must notice its own loss waits no longer than atMost.
func (h *Hold) scheduleRenewal(atMost time.Duration) {
	h.signing.Lock()
	defer h.signing.Unlock()
	after := time.Duration(h.urls.renewal.GetAfterMs()) * time.Millisecond
	if after <= 0 || h.released.Load() || h.renewalsStopped {
		return
	}
	if h.replacesItself() {
		after = min(after, atMost)
	}
	// The jitter spreads out VMs that were started together.
	h.renewTimer = time.AfterFunc(after-rand.N(after/5), h.renewAhead)
}

// renewAhead renews the URLs in the background, and schedules the next renewal. It can wait out any
// outage, because meanwhile reads use the URLs that they have.
func (h *Hold) renewAhead() {
	h.signing.Lock()
	idle := h.asking == nil
	if idle {
		h.asking = make(chan struct{})
	}
	h.signing.Unlock()
	next := reconfirmEvery
	if idle {
		_, err := h.renew(context.Background(), h.sign)
		if errors.Is(err, ErrClosed) {
			return
		}
		next = h.nextConfirmation(err)
		_, n := h.current()
		n.compact()
	}
	h.scheduleRenewal(next)
}

// earlyRenewalEvery limits the renewals that an outage of the store causes.
const earlyRenewalEvery = 30 * time.Second

// renewEarly brings the next background renewal forward. A store that does not answer
// may have moved, and then the nodes sign URLs with its new address.
func (h *held) renewEarly() {
	h.signing.Lock()
	defer h.signing.Unlock()
	if h.renewTimer == nil || time.Since(h.renewedEarly) < earlyRenewalEvery {
		return
	}
	wasWaiting := h.renewTimer.Stop()
	if wasWaiting {
		h.renewedEarly = time.Now()
		h.renewTimer.Reset(0)
	}
}

// stopRenewing ends the background renewals, once this process has finished with the hold.
func (h *held) stopRenewing() {
	h.signing.Lock()
	defer h.signing.Unlock()
	h.renewalsStopped = true
	h.c.reading.Delete(h)
	if h.cancelReplacing != nil {
		h.cancelReplacing()
	}
	if h.renewTimer != nil {
		h.renewTimer.Stop()
	}
}
