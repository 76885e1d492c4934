package volume_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/ids"
)

// The merge loses its hold between its seal and its check of that hold, and so takes another.
func aMergeReleasesTheHoldThatItTookAgain(t *testing.T, h *host) {
	keeper, err := h.repository.sdk.Register(t.Context(), "keeper-of-a-merge", "boot")
	must(t, err)
	l, v := newLineage(t, h)
	taker := &holdTaker{host: h, keeper: keeper.ID(), firstChild: map[string]string{}}
	beforeSend := func(step string) {
		if step == "send to a node" {
			taker.look(t.Context())
		}
	}
	h.onStep.Store(&beforeSend)
	for taker.look(t.Context()).first == nil {
		must(t, taker.look(t.Context()).err)
		l.step(h, v, volume.PublishOptions{})
	}
	var seen mergeHolds
	eventually(t, func() error {
		if seen = taker.look(t.Context()); !seen.replaced {
			return errors.New("the merge has taken no second hold")
		}
		return seen.err
	})
	h.onStep.Store(nil)
	_, err = h.repository.sdk.Raw().Release(t.Context(), &api.ReleaseRequest{Hold: seen.keepers})
	must(t, err)

	merged := seen.first.Layer
	isMerged := func(l volume.LayerStatus) bool { return l.ID == merged }
	for steps := 0; !slices.ContainsFunc(v.Status().Layers, isMerged); steps++ {
		if steps == 3 {
			t.Fatal("no checkpoint has used the merge")
		}
		l.step(h, v, volume.PublishOptions{Last: true}) // which waits for the merge
	}
	eventually(t, func() error {
		if h.held()[merged] > 0 {
			return errors.New("the second hold is left")
		}
		return nil
	})
	expect(t, open(t, h, "fork", l.newest), l.files)
}

// A holdTaker releases the hold of a host's first merge as soon as that is sealed. Another holder keeps the layer meanwhile.
type holdTaker struct {
	host   *host
	keeper string

	mu         sync.Mutex
	firstChild map[string]string // by parent. Any other child is a merge.
	seen       mergeHolds
}

type mergeHolds struct {
	first    *api.Hold
	keepers  string
	replaced bool
	err      error
}

func (k *holdTaker) look(ctx context.Context) mergeHolds {
	k.mu.Lock()
	defer k.mu.Unlock()
	for hold, err := range k.host.repository.sdk.Host(k.host.holder).Holds(ctx) {
		if err == nil {
			err = k.consider(ctx, hold)
		}
		k.seen.err = errors.Join(k.seen.err, err)
	}
	return k.seen
}

func (k *holdTaker) consider(ctx context.Context, hold *api.Hold) error {
	if first := k.seen.first; first != nil {
		if hold.Layer == first.Layer && hold.Id != first.Id {
			k.seen.replaced = true
		}
		return nil
	}
	rpc := k.host.repository.sdk.Raw()
	reply, err := rpc.GetLayer(ctx, &api.GetLayerRequest{Layer: hold.Layer})
	if err != nil {
		return err
	}
	parent := reply.Layer.Parent
	if k.firstChild[parent] == "" {
		k.firstChild[parent] = hold.Layer
	}
	if k.firstChild[parent] == hold.Layer || reply.Layer.State != api.LayerState_LAYER_STATE_SEALED {
		return nil
	}
	kept, err := rpc.Pin(ctx, &api.PinRequest{Token: ids.NewToken().String(), Holder: k.keeper, Target: &api.PinRequest_Layer{Layer: hold.Layer}})
	if err != nil {
		return err
	}
	k.seen.first, k.seen.keepers = hold, kept.Hold.Id
	_, err = rpc.Release(ctx, &api.ReleaseRequest{Hold: hold.Id})
	return err
}
