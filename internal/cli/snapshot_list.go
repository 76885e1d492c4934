package cli

import (
	"context"
	"iter"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func init() {
	snapshotGroup.AddCommand(listCommand("list"))
	root.AddCommand(listCommand("ls"))
}

func listCommand(name string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   name,
		Short: "List snapshots, with their sizes and names",
		Long: `List shows snapshots shard by shard. A size is that of the whole chain, so a layer
that several snapshots share counts in each. Without --namespace, a user sees all of
their namespaces. Anybody else sees "default", or all with --all-namespaces.

"tidemark ls" and "tidemark snapshot list" are the same, but "ls --deleted" shows
deleted sandboxes too. The timeout is for each page of snapshots.`,
		Example: `  tidemark ls
  tidemark ls --namespace ci --label image=python --json`,
		Args: cobra.NoArgs,
	}
	query := addQueryFlags(cmd)
	cmd.Flags().BoolVar(&query.Trashed, "deleted", false, "list the trash instead: the deleted snapshots that undelete can bring back")
	choice := addNamespaceChoice(cmd)
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error {
		names, err := r.namesOf(ctx, "")
		if err != nil {
			return err
		}
		namespaces := []string{query.Namespace}
		if !cmd.Flags().Changed("namespace") {
			namespaces, err = choice.namespaces(ctx, r, query.Trashed)
			if err != nil {
				return err
			}
		}
		if query.Trashed {
			r.heading("ID", "NAMESPACE", "CREATED", "DELETED", "KEPT UNTIL", "SIZE", "FORMER NAMES", "LABELS")
		} else {
			r.heading("SNAPSHOT", "NAMESPACE", "HEAD", "CREATED", "LAYERS", "SIZE", "NAMES", "LABELS")
		}
		for _, namespace := range namespaces {
			query.Namespace = namespace
			if err := r.listSnapshots(cmd.Context(), *query, names); err != nil {
				return err
			}
			if query.Trashed && takesSandboxes(cmd) {
				if err := r.listDeletedSandboxes(ctx, *query); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return cmd
}

func (r *remote) listSnapshots(ctx context.Context, query client.Query, names map[string][]string) error {
	for s, err := range r.findAhead(ctx, query) {
		if err != nil {
			return err
		}
		if query.Trashed {
			former := strings.Join(s.FormerNames, ",")
			r.row(s.Id, s.Namespace, timeOf(s.CreatedUnixMs), timeOf(s.DeletedUnixMs), timeOf(s.TrashedUntilUnixMs), byteCount(s.Size), former, labelList(s.Labels))
		} else {
			called := styled{green, strings.Join(names[s.Id], ",")}
			r.row(s.Id, s.Namespace, s.Head, timeOf(s.CreatedUnixMs), s.Depth, byteCount(s.Size), called, labelList(s.Labels))
		}
		if err := r.object(s, map[string]any{"names": append([]string{}, names[s.Id]...)}); err != nil {
			return err
		}
	}
	return nil
}

// findAhead is like Find, but it fetches a page while the last one is printed, and each has its own timeout.
func (r *remote) findAhead(ctx context.Context, query client.Query) iter.Seq2[*api.Snapshot, error] {
	fetch := func(ctx context.Context, token string) (*api.ListSnapshotsResponse, error) {
		ctx, cancel := r.limit(ctx)
		defer cancel()
		return r.Raw().ListSnapshots(ctx, &api.ListSnapshotsRequest{
			Namespace: query.Namespace, Labels: query.Labels, Sizes: query.Sizes, Trashed: query.Trashed,
			PageSize: math.MaxInt32, PageToken: token,
		})
	}
	return func(yield func(*api.Snapshot, error) bool) {
		for page, err := range pagesAhead(ctx, fetch) {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, s := range page.Snapshots {
				if !yield(s, nil) {
					return
				}
			}
		}
	}
}

// addQueryFlags gives cmd the flags that fill in a query.
func addQueryFlags(cmd *cobra.Command) *client.Query {
	query := &client.Query{Sizes: true}
	cmd.Flags().StringVar(&query.Namespace, "namespace", "default", "the namespace to look in")
	cmd.Flags().StringToStringVar(&query.Labels, "label", nil, "only snapshots with this `NAME=VALUE`; repeat it to require more")
	return query
}
