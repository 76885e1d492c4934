package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "delete SNAPSHOT...",
		Short: "Delete snapshots",
		Long: `Delete removes snapshots for good. Their layers go within seconds, except those
that another snapshot or a hold still needs.`,
		Example: `  tidemark snapshot delete $SNAPSHOT
  tidemark snapshot list --namespace ci --json | jq -r .id | xargs tidemark snapshot delete --yes`,
		Args: cobra.MinimumNArgs(1),
	}
	r := newRemote(cmd, briefly, func(ctx context.Context, r *remote, args []string) error {
		plan, err := deletionPlan(ctx, r, args)
		if err != nil {
			return err
		}
		return r.confirmed(cmd, plan, func(ctx context.Context) error {
			for _, id := range args {
				if err := r.DeleteSnapshot(ctx, id); err != nil {
					return err
				}
				r.row("deleted " + id)
				if err := r.object(&api.DeleteSnapshotResponse{}, map[string]any{"snapshot": id}); err != nil {
					return err
				}
			}
			return nil
		})
	})
	r.asksFirst(cmd)
	snapshotGroup.AddCommand(cmd)
}

func deletionPlan(ctx context.Context, r *remote, snapshots []string) (string, error) {
	plan := "This deletes for good, with the layers that nothing else needs:"
	for _, id := range snapshots {
		s, chain, err := r.Snapshot(ctx, id)
		if errors.Is(err, api.SnapshotDeleted) || errors.Is(err, api.NotFound) {
			plan += fmt.Sprintf("\n  %s, which is gone already", id)
			continue
		} else if err != nil {
			return "", err
		}
		var size int64
		for _, l := range chain {
			size += l.Spec.GetSize()
		}
		plan += fmt.Sprintf("\n  %s in %s: %d layers, %s %s", id, s.Namespace, len(chain), byteCount(size), labelList(s.Labels))
	}
	return plan, nil
}
