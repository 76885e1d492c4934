package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

// closeTimeout bounds the closing of a sandbox, which goes on after an interruption.
const closeTimeout = 30 * time.Second

// PushToSandbox is Push for the next checkpoint of a sandbox, given by its name or its ID. The parent is by default the
// head. It fails with api.SandboxTaken if the sandbox has a writer, and with api.SandboxMoved unless it is at the given sequence.
func PushToSandbox(ctx context.Context, host *client.Host, sandbox string, sequence uint64, o PushOptions) (*api.Snapshot, error) {
	if host.GrantedSandbox() != "" {
		return pushAsWriter(ctx, host, sandbox, sequence, o)
	}
	box, err := host.Client().Sandbox(ctx, sandbox)
	if err != nil {
		return nil, err
	}
	// Until the first checkpoint, the head may be deleted or another tenant's, and only an open reaches its layers.
	if box.Sequence == 0 && box.Head != "" && o.Parent == "" {
		return pushAsWriter(ctx, host, box.Id, sequence, o)
	}
	if box.Writer != "" {
		return nil, fmt.Errorf("%w: %s is open under generation %d; close its volume first", api.SandboxTaken, box.Name, box.Generation)
	}
	o.Parent = cmp.Or(o.Parent, box.Head)
	return pushCheckpoint(ctx, host, client.SandboxWriter{ID: box.Id, Name: box.Name, Sequence: box.Sequence}, sequence, o)
}

// pushAsWriter keeps the sandbox open while it pushes. If the process dies, recovering its journal closes the sandbox.
func pushAsWriter(ctx context.Context, host *client.Host, sandbox string, sequence uint64, o PushOptions) (_ *api.Snapshot, err error) {
	hold, err := host.OpenSandbox(ctx, sandbox, 0)
	if err != nil {
		return nil, err
	}
	defer func() {
		closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
		defer cancel()
		failure := host.CloseSandbox(closing, *hold.Writer())
		if failure == nil { // Otherwise the journal must keep the open.
			failure = hold.Release(ctx)
		}
		err = errors.Join(err, failure)
	}()
	o.Parent = cmp.Or(o.Parent, hold.ID())
	return pushCheckpoint(ctx, host.Citing(hold.ID()), *hold.Writer(), sequence, o)
}

// pushCheckpoint checks the sequence only to spare the upload. The publish is what decides.
func pushCheckpoint(ctx context.Context, host *client.Host, place client.SandboxWriter, sequence uint64, o PushOptions) (*api.Snapshot, error) {
	if place.Sequence != sequence {
		return nil, fmt.Errorf("%w: %s is at sequence %d, and not %d", api.SandboxMoved, place.Name, place.Sequence, sequence)
	}
	name, _ := ids.ParseSandboxName(place.Name) // it is from a node
	if o.Namespace != "" && o.Namespace != name.Namespace {
		return nil, fmt.Errorf("%w: the checkpoints of %s are in its own namespace, so name no other", api.InvalidArgument, place.Name)
	}
	o.Namespace = name.Namespace
	o.checkpoint = place.NextCheckpoint()
	return Push(ctx, host.Beside(place.ID), o)
}
