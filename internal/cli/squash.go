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
			o.WhileHeld = func(squashed *api.Snapshot) { failed = r.Replace(ctx, hold.Snapshot(), squashed.Id) }
		}
		squashed, err := squash(ctx, r, host, hold, o)
		if errors.Is(failed, api.InvalidArgument) { // That is about the copy, and not about the command line.
			failed = fmt.Errorf("%w: %v", errCopyRefused, failed)
		}
		if failed != nil {
			return errors.Join(failed, err, hold.Release(ctx))
		}
		err = errors.Join(err, r.published(squashed))
		return errors.Join(err, hold.Release(ctx))
	})
	r.addOwnHolderFlag(cmd)
	cmd.Flags().StringVar(&o.Onto, "onto", "", "a snapshot or layer, the `ANCESTOR` to keep sharing")
	cmd.Flags().BoolVar(&keep, "keep", false, "leave the old snapshot and its names as they are")
	addNoEncryptionFlag(cmd, &o.NoEncryption)
	root.AddCommand(cmd)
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
