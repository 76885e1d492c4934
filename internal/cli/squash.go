package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/ids"
)

var errCopyRefused = errors.New("the copy cannot replace the snapshot")

func init() {
	var o files.SquashOptions
	var keep bool
	cmd := &cobra.Command{
		Use:   "squash [--onto ANCESTOR] SNAPSHOT",
		Short: "Replace a snapshot by one with a shorter chain, and print its ID",
		Long: `Squash merges a snapshot's layers into one, and publishes that with the same
files, namespace, labels and age. Only then does it move the old snapshot's names
to the new one, and delete the old. If the old one is deleted meanwhile, squash
leaves no copy, and exits with code 3.

With --onto, the ancestor's layers stay shared and only those above it are merged.
The merged data waits in $TMPDIR until it is uploaded.`,
		Example: `  NEW=$(tidemark squash "$SNAPSHOT") && SNAPSHOT=$NEW
  tidemark squash --onto $TEMPLATE --keep $SNAPSHOT`,
		Args: cobra.ExactArgs(1),
	}
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, args []string) error {
		host, err := r.ownHost(ctx)
		if err != nil {
			return err
		}
		hold, err := host.Pin(ctx, args[0])
		if err != nil {
			return err
		}
		var failed error
		if !keep {
			o.WhileHeld = func(squashed *api.Snapshot) { failed = r.ReplaceSquashed(ctx, hold.Snapshot(), squashed.Id) }
		}
		squashed, err := squash(ctx, r, host, hold, o)
		if errors.Is(failed, api.InvalidArgument) { // That is about the copy, and not about the command line.
			failed = fmt.Errorf("%w: %v", errCopyRefused, failed)
		}
		if failed == nil {
			failed = r.published(squashed)
		}
		err = hold.ReleaseAfter(ctx, errors.Join(failed, err))
		if errors.Is(err, api.TokenExpired) {
			return interrupted(err)
		}
		// The squash's own holder, layer or copy may be what was not found.
		if errors.Is(err, api.NotFound) && !r.isGone(ctx, hold.Snapshot()) && !r.isGone(ctx, o.Onto) {
			return interrupted(err)
		}
		return err
	})
	r.addOwnHolderFlag(cmd)
	cmd.Flags().StringVar(&o.Onto, "onto", "", "a snapshot or layer, the `ANCESTOR` to keep sharing")
	cmd.Flags().BoolVar(&keep, "keep", false, "leave the old snapshot and its names as they are")
	addNoEncryptionFlag(cmd, &o.NoEncryption)
	root.AddCommand(cmd)
}

// isGone reports whether the cluster confirms that there is no snapshot of this ID or name.
func (r *remote) isGone(ctx context.Context, snapshot string) bool {
	if _, err := ids.ParseLayer(snapshot); err == nil || snapshot == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, shortTimeout)
	defer cancel()
	found, _, err := r.Snapshot(ctx, snapshot)
	return found.GetDeleted() || errors.Is(err, api.NotFound) || errors.Is(err, api.SnapshotDeleted)
}

func squash(ctx context.Context, r *remote, host *client.Host, hold *client.Hold, o files.SquashOptions) (*api.Snapshot, error) {
	host = host.Citing(hold.ID())
	old, _, err := host.Snapshot(ctx, hold.Snapshot())
	if err != nil {
		return nil, err
	}
	if _, err := ids.ParseLayer(o.Onto); err != nil && o.Onto != "" {
		ancestor, _, err := host.Snapshot(ctx, o.Onto)
		if err != nil {
			return nil, err
		}
		o.Onto = ancestor.Head
	}
	progress, erase := progressBars()
	defer erase()
	o.Progress = progress
	return files.Squash(ctx, host, hold, old, o)
}
