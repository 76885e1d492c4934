package main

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

func init() {
	var onto string
	var keep bool
	cmd := &cobra.Command{
		Use:   "squash [--onto ANCESTOR] SNAPSHOT",
		Short: "Replace a snapshot by one with a shorter chain, and print its ID",
		Long: `Squash merges a snapshot's layers into one, and publishes that with the same
files, namespace and labels. Only then does it move the old snapshot's names to
the new one, and delete the old.

With --onto, the ancestor's layers stay shared and only those above it are merged.
The merged data waits in $TMPDIR until it is uploaded.`,
		Example: `  SNAPSHOT=$(tidemark squash $SNAPSHOT)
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
		squashed, err := squash(ctx, r, host, hold, onto)
		if err = errors.Join(err, r.published(squashed), r.table.Flush()); err == nil && !keep {
			if err = replaceSnapshot(ctx, r, hold.Snapshot(), squashed.Id); err != nil {
				err = fmt.Errorf("the new snapshot is published, but the old one may still be there: %w", err)
			}
		}
		return errors.Join(err, hold.Release(ctx))
	})
	r.holdsWhileRunning(cmd)
	cmd.Flags().StringVar(&onto, "onto", "", "a snapshot or layer, the `ANCESTOR` to keep sharing")
	cmd.Flags().BoolVar(&keep, "keep", false, "leave the old snapshot and its names as they are")
	root.AddCommand(cmd)
}

// replaceSnapshot leaves alone a name that someone else has moved meanwhile.
func replaceSnapshot(ctx context.Context, r *remote, old, squashed string) error {
	for name, err := range r.Names(ctx, "", old) {
		if err == nil {
			err = r.MoveName(ctx, name.Name, old, squashed)
		}
		if err != nil && !errors.Is(err, api.NameMoved) {
			return err
		}
	}
	return r.DeleteSnapshot(ctx, old)
}

func squash(ctx context.Context, r *remote, host *client.Host, hold *client.Hold, onto string) (*api.Snapshot, error) {
	old, _, err := r.Snapshot(ctx, hold.Snapshot())
	if err != nil {
		return nil, err
	}
	if _, err := ids.ParseLayer(onto); err != nil && onto != "" {
		ancestor, _, err := r.Snapshot(ctx, onto)
		if err != nil {
			return nil, err
		}
		onto = ancestor.Head
	}
	progress, erase := progressBars()
	defer erase()
	return files.Squash(ctx, host, hold, files.SquashOptions{Onto: onto, Namespace: old.Namespace, Labels: old.Labels, Progress: progress})
}
