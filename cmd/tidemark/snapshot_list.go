package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	var namespace string
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the snapshots of a namespace",
		Example: `  tidemark snapshot list
  tidemark snapshot list --namespace ci --json`,
		Args: cobra.NoArgs,
	}
	newRemote(cmd, briefly, func(ctx context.Context, r *remote, _ []string) error {
		r.row("SNAPSHOT", "HEAD", "LABELS")
		return printAll(&r.printer, r.Snapshots(ctx, namespace), func(s *api.Snapshot) []any {
			return []any{s.Id, s.Head, labelList(s.Labels)}
		})
	})
	cmd.Flags().StringVar(&namespace, "namespace", "default", "the namespace to list")
	snapshotGroup.AddCommand(cmd)
}
