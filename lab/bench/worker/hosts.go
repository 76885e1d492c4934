package worker

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/lean"
)

// This file lets the workload and its checks run through either the SDK or the lean client.

// A host is one holder.
type host struct {
	*client.Host
	lean *lean.Host // nil if all its calls go through the SDK
}

// A held is what the answers to a pin and to an AddLayers share.
type held interface {
	ID() string
	Head() string
	Release(context.Context) error
}

// A hold is the answer to a pin.
type hold interface {
	held
	Request() *api.PinRequest
	Check(want []forest.Layer) error
	// Read fetches and verifies the layers that have bytes.
	Read(ctx context.Context, chain []forest.Layer) error
}

// A Draft is the answer to an AddLayers.
type Draft interface {
	held
	Layers() []*api.Layer
	Request() *api.AddLayersRequest
	Publish(ctx context.Context, namespace string, labels map[string]string) (*api.Snapshot, error)
	PublishRequest() *api.PublishRequest
}

type sdkHold struct{ *client.Hold }

func (h sdkHold) Check(want []forest.Layer) error {
	if check := want[len(want)-1].Check; check != "" && ids.CheckOfKey(h.EncryptionKey()) != check {
		return errors.New("the hold has not come with its layer's key")
	}
	return CheckChain(h.Chain(), h.Head(), want)
}

// Read has the SDK verify the bytes against the checksum, which Check has seen to be the right one.
func (h sdkHold) Read(ctx context.Context, chain []forest.Layer) error {
	for i, l := range chain {
		if l.Filler {
			continue
		}
		if err := h.Copy(ctx, io.Discard, i); err != nil {
			return err
		}
	}
	return nil
}

// connectLean gives each client its lean connections, if the run uses those.
func (w *worker) connectLean() error {
	if !w.Lean {
		return nil
	}
	cluster := lean.NewCluster(w.ctx, w.Nodes)
	cluster.DistantStores = w.DistantStores
	w.lean = make([]*lean.Client, len(w.clients))
	return Each(w.ctx, len(w.lean), setupCalls, func(ctx context.Context, i int) (err error) {
		w.lean[i], err = cluster.Connect(ctx, w.clients[i].Raw())
		return err
	})
}

// takeTicket enrols a holder for the roll calls.
func (w *worker) takeTicket(ctx context.Context, h *host) error {
	if h.lean == nil {
		return h.TakeTicket(ctx)
	}
	if err := h.lean.TakeTicket(ctx); err != nil {
		return err
	}
	go func() {
		if err := h.lean.WatchRollCalls(w.ctx); err != nil {
			w.violation("the ticket of "+h.ID(), err)
		}
	}()
	return nil
}

func (w *worker) sendPin(ctx context.Context, h *host, snapshot string) (hold, error) {
	if h.lean != nil {
		return h.lean.Pin(ctx, snapshot)
	}
	granted, err := w.scheduler.pin(ctx, h.Host, snapshot)
	return sdkHold{granted}, err
}

// sendAdd adds layers on one of a host's holds, or starts a chain if that is nil.
func (w *worker) sendAdd(ctx context.Context, h *host, on held, sources []client.Source) (Draft, error) {
	switch {
	case h.lean == nil:
		return w.scheduler.addLayers(ctx, h.Host, on, sources)
	case on == nil:
		return h.lean.AddLayers(ctx, Namespace, "", "", sources)
	}
	return h.lean.AddLayers(ctx, Namespace, on.ID(), on.Head(), sources)
}

func (w *worker) deleteSnapshot(ctx context.Context, id string) error {
	if w.Lean {
		return w.lean[rand.IntN(len(w.lean))].DeleteSnapshot(ctx, id)
	}
	return w.manager().DeleteSnapshot(ctx, id)
}
