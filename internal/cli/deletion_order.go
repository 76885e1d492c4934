package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

// A deletionOrder is a user's command to delete. The command first reads what it is to delete, and those reads
// may be held up. So it refuses whatever may have been undeleted since it was given.
type deletionOrder struct {
	given    time.Time
	purges   bool
	isDryRun bool

	// A step reads one of the command's arguments.
	stepBegan time.Time
	wasHeldUp bool
}

// promptStep is the longest that a step takes if nothing holds it up.
const promptStep = time.Second

func newDeletionOrder(purges bool) *deletionOrder {
	now := time.Now()
	return &deletionOrder{given: now, purges: purges, stepBegan: now}
}

func (o *deletionOrder) isHeldUp() bool { return o.wasHeldUp || time.Since(o.stepBegan) > promptStep }

func (o *deletionOrder) endStep() {
	o.wasHeldUp = o.isHeldUp()
	o.stepBegan = time.Now()
}

// readSnapshot reads a snapshot by its name or its ID. The ID may be that of one in the trash.
func (o *deletionOrder) readSnapshot(ctx context.Context, r *remote, arg string) (*api.GetSnapshotResponse, error) {
	if client.IsName(arg) {
		s, chain, err := r.Snapshot(ctx, arg)
		if err != nil || s.Undeletions == 0 && s.Sandbox == "" {
			return &api.GetSnapshotResponse{Snapshot: s, Chain: chain}, err
		}
		arg = s.Id // Only the next read has the undeletion's age.
	}
	if o.isDryRun {
		return r.Raw().GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: arg, OrTrashed: true})
	}
	found, err := r.SnapshotToDelete(ctx, arg, o.given)
	if errors.Is(err, api.SnapshotUndeleted) {
		return nil, mayBeUndeleted(api.SnapshotUndeleted, arg)
	}
	return found, err
}

// checkSandbox takes a sandbox that was just read. A sandbox does not say when it came back, but the checkpoints that came back with it do.
func (o *deletionOrder) checkSandbox(ctx context.Context, r *remote, box *api.Sandbox) error {
	id, err := ids.ParseSandbox(box.Id)
	if err != nil {
		return err
	}
	isGone := box.Name == ""
	wasNeverDeleted := box.Generation == id.Serial
	if o.isDryRun || isGone || wasNeverDeleted {
		return nil
	}
	if box.Sequence == 0 {
		return o.checkSandboxWithNoCheckpoint(box)
	}
	for oldest, err := range r.Checkpoints(ctx, box.Id) {
		if err == nil {
			_, err = r.SnapshotToDelete(ctx, oldest.Id, o.given)
		}
		switch {
		case errors.Is(err, api.SnapshotDeleted), errors.Is(err, api.NotFound): // It has gone just now.
		case errors.Is(err, api.SnapshotUndeleted):
			return mayBeUndeleted(api.SandboxMoved, box.Name)
		default:
			return err
		}
	}
	return nil
}

// checkSandboxWithNoCheckpoint has no age to go by. Such a sandbox may be all that keeps the layers from which it began.
func (o *deletionOrder) checkSandboxWithNoCheckpoint(box *api.Sandbox) error {
	destroysLayers := o.purges && !box.Deleted && box.BaseLayer != ""
	if destroysLayers && o.isHeldUp() {
		return mayBeUndeleted(api.SandboxMoved, box.Name)
	}
	return nil
}

func mayBeUndeleted(reason api.Reason, what string) error {
	return fmt.Errorf("%w: %s may have been undeleted since this command began; run it again if you still mean it", reason, what)
}
