package files

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
)

// SquashOptions describe the snapshot that Squash makes.
type SquashOptions struct {
	// Onto is a layer of the chain. It and those below it stay shared, and
	// only the rest are merged. The default is to merge all.
	Onto string
	// NoEncryption stores the merged layer unencrypted, unless the snapshot is encrypted.
	//
	// The gain for a squash was not measured; PushOptions.NoEncryption has that for a push. It is off because
	// whoever can read the bucket could read the files. Turn it on only for data that is public. See
	// journal/encryption-keys.md.
	NoEncryption bool
	// TempDir gets the merged layer until it is uploaded. The default is os.TempDir.
	TempDir  string
	Progress Progress
	// WhileHeld, if set, is given the copy before Squash releases its hold on it. Call Client.Replace
	// there. Retention spares the copy until then, although it may be due and has no name yet.
	WhileHeld func(*api.Snapshot)
}

// Squash publishes a copy of a snapshot in fewer layers, with the same files, namespace, labels and
// age. The hold must be on that snapshot. It fails with api.SnapshotDeleted if the snapshot is
// deleted meanwhile.
//
// It deletes nothing: the caller passes the copy to Client.Replace, in WhileHeld. Like Push, it can return both a
// snapshot and an error if a hold could not be released yet.
func Squash(ctx context.Context, host *client.Host, hold *client.Hold, old *api.Snapshot, o SquashOptions) (*api.Snapshot, error) {
	if old.Head != hold.Head() {
		return nil, fmt.Errorf("%w: hold %s is not on snapshot %s", api.InvalidArgument, hold.ID(), old.Id)
	}
	if old.Sandbox != "" {
		return nil, fmt.Errorf("%w: %s is a sandbox's checkpoint, and cannot be squashed; its volume merges layers by itself", api.InvalidArgument, old.Id)
	}
	kept := 1 + slices.IndexFunc(hold.Chain(), func(l *api.Layer) bool { return l.Id == o.Onto })
	if o.Onto != "" && (kept == 0 || kept == len(hold.Chain())) {
		return nil, fmt.Errorf("%w: layer %s is not an ancestor of layer %s", api.InvalidArgument, o.Onto, hold.Head())
	}
	chain, err := openHedged(ctx, hold, layer.OpenOptions{})
	if err != nil {
		return nil, err
	}
	j := &job{host: host.Citing(hold.ID()), encrypt: !o.NoEncryption, tempDir: o.TempDir, progress: o.Progress, whileHeld: o.WhileHeld}
	defer j.close()
	merged, err := j.merge(ctx, chain, kept)
	if err != nil {
		return nil, err
	}
	if chain.IndexCost(kept)+merged.IndexCost > layer.DefaultIndexBudget {
		return nil, fmt.Errorf("%w after the squash; merge more of its layers", layer.ErrIndexTooLarge)
	}
	publish := client.PublishOptions{Namespace: old.Namespace, Labels: old.Labels, CopyOf: old.Id}
	return j.publish(ctx, hold.Chain()[:kept], []*layer.Object{merged}, publish)
}
