package client

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// A Host is a holder: one boot of one machine that runs VMs. It owns holds.
type Host struct {
	c  *Client
	id string

	journal *Journal // may be nil
	owner   string

	// These are set by WithGrant, Citing and Merging.
	grant string
	cited []string
	merge bool
	// beside is set by Beside.
	beside string
	// useEarlyHold is set by HoldingEarly.
	useEarlyHold func(*EarlyHold)
}

// ID returns the holder's ID.
func (h *Host) ID() string { return h.id }

// Client returns the Client through which the Host works.
func (h *Host) Client() *Client { return h.c }

// Pin protects a snapshot's chain until the Hold is released, even if the
// snapshot is deleted. It takes an ID or a name. After an error there is
// nothing to release. Under a grant, it takes that snapshot's ID, or "".
func (h *Host) Pin(ctx context.Context, snapshot string) (*Hold, error) {
	if h.grant != "" {
		return h.pinGranted(ctx, snapshot)
	}
	return following(ctx, h.c, snapshot, h.cited, func(id string) (*Hold, error) {
		return h.pin(ctx, &api.PinRequest{Target: &api.PinRequest_Snapshot{Snapshot: id}})
	})
}

// PinLayer is Pin for a sealed layer and its ancestors. If the layer is encrypted, it
// must be the head of a snapshot or of a hold, or else the pin fails with api.WrongKey.
func (h *Host) PinLayer(ctx context.Context, layer string) (*Hold, error) {
	return h.PinLayerWithKey(ctx, layer, nil)
}

// PinLayerWithKey is PinLayer for a caller that has the layer's encryption key, and so needs no
// other reference on it. The key is nil for a layer that is not encrypted.
func (h *Host) PinLayerWithKey(ctx context.Context, layer string, key []byte) (*Hold, error) {
	return h.pin(ctx, &api.PinRequest{Target: &api.PinRequest_Layer{Layer: layer}, EncryptionKey: key})
}

func (h *Host) pin(ctx context.Context, req *api.PinRequest) (*Hold, error) {
	token, done, err := h.newToken()
	if err != nil {
		return nil, err
	}
	defer done()
	req.Token = token
	if h.grant == "" && req.GetSnapshot() != "" {
		req.Token = h.c.rpc.TokenToPin(ctx, req.GetSnapshot()).String()
	}
	req.Holder = h.id
	req.Grant = h.grant
	req.CitedHolds = h.cited
	req.Presign = true
	req.PackUrls = true
	n := h.note(req.Token)
	send := h.c.ledgerOf(n).pinOrCancel
	if h.useEarlyHold != nil && req.Opens() {
		send = h.c.ledgerOf(n).earlyAtFirst(h.useEarlyHold)
	}
	resp, err := grant(ctx, h.c, n, send, req)
	if err != nil {
		return nil, err
	}
	if req.GetLayer() != "" && len(req.EncryptionKey) < len(resp.EncryptionKey) {
		// Keep the key in the request. If the catalog loses the hold, we repeat the pin, and by
		// then the snapshot or hold from which the node took the key may be gone.
		req = proto.CloneOf(req)
		req.EncryptionKey = resp.EncryptionKey
		// If this fails, the journal still has the request without the key, which is enough to
		// release the hold.
		_ = n.sending(req)
	}
	return h.c.newHold(n, req, resp), nil
}

// AddLayers stacks new layers on a parent layer, or starts a chain if parent
// is empty. It moves no bytes; the Draft does, and must be released. After an
// error there is nothing to release. The namespace of the grant or of the API key
// pays for the layers, or else "default".
func (h *Host) AddLayers(ctx context.Context, parent string, sources ...Source) (*Draft, error) {
	return h.AddLayersIn(ctx, "", parent, sources...)
}

// AddLayersIn is AddLayers with the namespace that pays for the layers until they are deleted.
func (h *Host) AddLayersIn(ctx context.Context, namespace, parent string, sources ...Source) (*Draft, error) {
	return h.addLayers(ctx, &api.AddLayersRequest{Parent: parent, Presign: true, Namespace: namespace}, sources)
}

func (h *Host) addLayers(ctx context.Context, req *api.AddLayersRequest, sources []Source) (*Draft, error) {
	token, done, err := h.newToken()
	if err != nil {
		return nil, err
	}
	defer done()
	req.Token = token
	if h.grant == "" && h.beside == "" {
		req.Token = h.c.rpc.TokenToAdd(ctx, req.Parent, h.cited...).String()
	}
	req.Holder = h.id
	req.Grant = h.grant
	req.CitedHolds = h.cited
	req.Beside = h.beside
	req.Merge = h.merge
	for _, s := range sources {
		req.Layers = append(req.Layers, s.Spec)
		req.EncryptionKey = s.Key
	}
	n := h.note(req.Token)
	resp, err := grant(ctx, h.c, n, h.c.ledgerOf(n).addLayers, req)
	if err != nil {
		return nil, err
	}
	return h.c.newDraft(n, req, resp, sources), nil
}

func (c *Client) newDraft(n *note, req *api.AddLayersRequest, resp *api.AddLayersResponse, sources []Source) *Draft {
	return &Draft{
		held: held{c: c, note: n, hold: resp.Hold, layers: resp.Layers, key: req.EncryptionKey, urls: urls{layers: resp.Layers}},
		req:  req, sources: sources, uploaded: make([]bool, len(sources)),
	}
}

// KeepAlive sends heartbeats, through any outage, until ctx ends or one is
// refused. If it returns api.HolderFenced, the holds are gone: stop the VMs.
//
// Once a holder has sent one, silence makes it a suspect, and a fence agent
// may then power its host off.
func (h *Host) KeepAlive(ctx context.Context) error {
	for {
		resp, err := h.c.rpc.Heartbeat(ctx, &api.HeartbeatRequest{Holder: h.id})
		if err != nil {
			return err
		}
		// The jitter spreads out the heartbeats of hosts that all reconnected at the end of an
		// outage.
		interval := max(time.Duration(resp.IntervalMs), 100) * time.Millisecond
		if !clock.Sleep(ctx, interval-rand.N(interval/5)) {
			return ctx.Err()
		}
	}
}
