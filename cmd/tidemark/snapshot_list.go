package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the snapshots of a namespace, with their sizes and names",
		Long: `List shows snapshots shard by shard. A size is that of the whole chain, so a layer
that several snapshots share counts in each.`,
		Example: `  tidemark snapshot list
  tidemark snapshot list --namespace ci --label image=python --json`,
		Args: cobra.NoArgs,
	}
	query := selectsSnapshots(cmd)
	newRemote(cmd, briefly, func(ctx context.Context, r *remote, _ []string) error {
		names, err := r.namesOf(ctx, "")
		if err != nil {
			return err
		}
		r.row("SNAPSHOT", "HEAD", "CREATED", "LAYERS", "SIZE", "NAMES", "LABELS")
		for s, err := range r.Find(ctx, *query) {
			if err == nil {
				r.row(s.Id, s.Head, timeOf(s.CreatedUnixMs), s.Depth, byteCount(s.Size), strings.Join(names[s.Id], ","), labelList(s.Labels))
				err = r.object(s, map[string]any{"names": append([]string{}, names[s.Id]...)})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	snapshotGroup.AddCommand(cmd)
}

// selectsSnapshots gives cmd the flags that fill in a query.
func selectsSnapshots(cmd *cobra.Command) *client.Query {
	query := &client.Query{Sizes: true}
	cmd.Flags().StringVar(&query.Namespace, "namespace", "default", "the namespace to look in")
	cmd.Flags().StringToStringVar(&query.Labels, "label", nil, "only snapshots with this `NAME=VALUE`; repeat it to require more")
	return query
}
