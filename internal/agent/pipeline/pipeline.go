// Package pipeline turns a volume's changes into a layer in the store. Checkpoints, merges and offloads all take
// its steps, which Pipeline.Store lists. What makes a snapshot of the layer is in package volume.
// See journal/durable-sooner.md.
package pipeline

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/internal/agent/room"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

// Building and storing a layer may take leastTime, plus a second for each slowestRate bytes.
const (
	leastTime   = 15 * time.Minute
	slowestRate = 256 << 10
)

// WrongBytesPatience is how long work that holds memory which all volumes share waits for a corrupt
// layer to come right. It then fails, and may be tried again.
const WrongBytesPatience = 5 * time.Second

// Options configure a Pipeline.
type Options struct {
	// MemoryBytes bounds what all layers take together.
	MemoryBytes int64
	// ScratchDir has the temporary files, and Room is the budget of its disk.
	ScratchDir string
	Room       *room.Disk
	Fault      overlay.Fault
	Encrypt    bool
}

// A Pipeline stores the new layers of one host. It is safe for concurrent use.
type Pipeline struct {
	options Options
	memory  *memory
}

// New returns a Pipeline.
func New(o Options) *Pipeline { return &Pipeline{options: o, memory: newMemory(o.MemoryBytes)} }

// A Layer says how to make one layer.
type Layer struct {
	Purpose Purpose
	// Data is about how many bytes it is made from.
	Data int64
	// Below are the layers on which it will lie.
	Below []*api.Layer
	// Build makes its bytes, and Add commits its row and a hold on it (I4). Both may be called twice.
	Build func(context.Context, layer.Builder) (*layer.Object, error)
	Add   func(context.Context, client.Source) (Draft, error)
}

// A Draft is a layer that the catalog has a row for.
type Draft interface {
	Upload(context.Context) error
	// Seed gives the host's cache the layer's bytes.
	Seed(context.Context, *layer.Object)
	Release()
}

// Store puts a layer in the store and the cache. Its Draft is not sealed yet, and must be released.
//
// A layer leaves out the blocks that an ancestor has, but only if the store shows that copy. The first try
// takes that for granted, and asks meanwhile. If a copy is not shown, the second asks first, and stores such blocks.
func (p *Pipeline) Store(ctx context.Context, l Layer) (Draft, error) {
	workers, release, err := p.memory.take(ctx, l.Purpose, l.Data)
	if err != nil {
		return nil, fmt.Errorf("waiting for memory: %w", err)
	}
	defer release()
	// A layer that can never be read or stored must not keep its memory from the others for ever.
	ctx, cancel := context.WithTimeout(ctx, leastTime+time.Duration(l.Data/slowestRate)*time.Second)
	defer cancel()
	ctx = cache.GivingUpOnWrongBytes(ctx, WrongBytesPatience)

	builder := layer.Builder{Workers: workers, Encrypt: p.options.Encrypt, ConfirmLater: layer.NewConfirmation()}
	draft, err := p.try(ctx, l, builder)
	if errors.Is(err, layer.ErrUnconfirmed) {
		builder.ConfirmLater = nil
		return p.try(ctx, l, builder)
	}
	return draft, err
}

// try takes a layer through all the steps.
func (p *Pipeline) try(ctx context.Context, l Layer, builder layer.Builder) (Draft, error) {
	scratch := &scratch{Options: p.options}
	defer scratch.close()
	builder.NewScratch, builder.NewSpareScratch = scratch.add, scratch.addSpare
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		_ = builder.ConfirmLater.Wait() // after an error, some reads may be left
	}()

	object, err := l.Build(ctx, builder)
	if err != nil {
		return nil, err
	}
	if err := object.CheckAncestors(layer.Kinds(l.Below)); err != nil {
		return nil, err
	}
	source, err := hashParts(ctx, object)
	if err != nil {
		return nil, err
	}
	draft, err := l.Add(ctx, source)
	if err != nil {
		return nil, err
	}
	if err := upload(ctx, draft, object, builder.ConfirmLater); err != nil {
		draft.Release()
		return nil, err
	}
	return draft, nil
}

func hashParts(ctx context.Context, object *layer.Object) (client.Source, error) {
	source, err := client.SplitAbove(ctx, object.Kind, object, object.Size, client.QuickPartSize(object.Size))
	if err != nil {
		return client.Source{}, err
	}
	source.Spec.Spread = true
	source.Key = object.Key.Bytes()
	return source, nil
}

// upload returns once the store and the cache have a layer, and the store has shown all that the layer leaves to its ancestors.
func upload(ctx context.Context, draft Draft, object *layer.Object, confirmation *layer.Confirmation) error {
	steps, uploading := errgroup.WithContext(ctx)
	steps.Go(func() error { return draft.Upload(uploading) })
	steps.Go(confirmation.Wait)
	draft.Seed(ctx, object)
	return steps.Wait()
}
