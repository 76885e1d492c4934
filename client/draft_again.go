package client

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// A shard can lose layers that are not sealed yet. Their receipt then gets the holder others (L3), and the Draft goes on with those.

// ErrLayersLost means that the catalog has lost a Draft's layers before they were sealed, and that the Draft cannot upload
// them again. It is from Recover and has no data, or its owner keeps the layers' IDs (see Journal.KeepDoubtful).
// The Draft still protects its parent. Add the layers again, and then release it.
// It matches api.NotFound.
var ErrLayersLost error = layersLost{}

type layersLost struct{}

func (layersLost) Error() string {
	return "the catalog has lost the new layers in a crash; add them again"
}

// Unwrap makes it a final refusal for both errors.Is and api.ReasonOf.
func (e layersLost) Unwrap() []error {
	return []error{api.NotFound, api.Errorf(api.NotFound, "%s", e.Error())}
}

// latest returns the Draft that has taken the place of d, or else d.
func (d *Draft) latest() *Draft {
	if next := d.successor.Load(); next != nil {
		return next
	}
	return d
}

// ID returns the hold's ID. It changes if the catalog loses the layers before they are sealed.
func (d *Draft) ID() string { return cmp.Or(d.successorID(), d.latest().held.ID()) }

func (d *Draft) successorID() string {
	if a := d.c.ledgerOf(d.note).answerTo(d.req.GetToken()); a != nil {
		return a.Successor
	}
	return ""
}

// Head returns the ID of the last layer, which is the one that is held. Like those of Layers, it can change until it is sealed.
func (d *Draft) Head() string { return d.latest().held.Head() }

// Release ends the hold. If ctx ends first, it returns an error and the Client
// carries on in the background, so there is no need to call it again.
func (d *Draft) Release(ctx context.Context) error { return d.latest().held.Release(ctx) }

// ReleaseAfter is as for a Hold.
func (d *Draft) ReleaseAfter(ctx context.Context, work error) error {
	return d.latest().held.ReleaseAfter(ctx, work)
}

// Settle waits until the bucket has a Draft that was granted early on a ticket. Its ID no longer changes then.
func (d *Draft) Settle(ctx context.Context) error {
	l := d.c.ledgerOf(d.note)
	if a := l.answerTo(d.req.Token); a != nil && !a.Released {
		return l.settle(ctx, a)
	}
	return nil
}

// outlastLoss takes a step, and takes it again with new layers if the first ones were lost. Those are settled, so it happens only once.
func (d *Draft) outlastLoss(ctx context.Context, step func(*Draft) error) error {
	tried := d.latest()
	refusal := step(tried)
	if d.sources == nil && errors.Is(refusal, api.LayerNotSealed) && d.successorID() != "" {
		return ErrLayersLost // Recover has built it on the successor's layers, which nobody has uploaded.
	}
	if tried != d || !suggestsLoss(refusal) {
		return refusal
	}
	if err := d.Settle(ctx); err != nil {
		return err
	}
	successor := d.successorID()
	if successor == "" || successor == d.held.ID() {
		return refusal
	}
	if d.sources == nil || d.note != nil && d.note.j.chainOf != nil {
		return ErrLayersLost
	}
	if err := d.succeedWith(ctx, successor); err != nil {
		return err
	}
	return step(d.latest())
}

func suggestsLoss(err error) bool {
	for _, sign := range []error{api.NotFound, api.NotGranted, api.LayerCondemned, ErrReleased} {
		if errors.Is(err, sign) {
			return true
		}
	}
	return api.HoldInDoubt.In(err)
}

func (d *Draft) succeedWith(ctx context.Context, hold string) error {
	req := proto.CloneOf(d.req)
	req.Hold = hold
	resp, err := d.c.rpc.AddLayers(ctx, req)
	if err != nil {
		return err
	}
	if resp.Hold.GetReleased() {
		return ErrReleased
	}
	d.successor.CompareAndSwap(nil, d.c.newDraft(d.note, d.req, resp, d.sources))
	return nil
}
