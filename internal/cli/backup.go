package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

var backupGroup = commandGroup("backup", "Back up the catalog to the bucket, and restore it")

func init() {
	take := &cobra.Command{
		Use:   "take",
		Short: "Copy the catalog to the bucket, while it serves",
		Long: `Take prints the backup's ID once it is complete. A backup has the catalog, not the
layers. It keeps nothing from being deleted. Set backup_every for a schedule.

Each shard's log then gets a new base too, which "tidemark status" shows.`,
		Example: `  tidemark backup take`,
		Args:    cobra.NoArgs,
	}
	newRemote(take, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		shards, err := countShards(ctx, r)
		if err != nil {
			return err
		}
		id, replies, err := backup.Take(ctx, r.Raw(), shards)
		if err != nil {
			return err
		}
		total := &api.BackUpShardResponse{}
		for _, reply := range replies {
			total.Rows = total.Rows + reply.Rows
			total.Bytes = total.Bytes + reply.Bytes
		}
		r.row(id)
		return r.object(total, map[string]any{"backup": id})
	})

	list := &cobra.Command{
		Use:     "list --config FILE",
		Short:   "List the complete backups, oldest first",
		Long:    "List reads the bucket that a node's configuration names, and needs no running node.",
		Example: `  tidemark backup list --config /etc/tidemark/node.toml`,
		Args:    cobra.NoArgs,
	}
	onBucket(list, func(ctx context.Context, _ config.Node, layers *store.Layers, _ []string) error {
		done, err := backup.List(ctx, layers)
		for _, id := range done {
			fmt.Fprintln(list.OutOrStdout(), id)
		}
		for i, id := range done {
			fmt.Fprint(list.ErrOrStderr(), noteIfGivenUp(ctx, layers, id, i == len(done)-1))
		}
		return err
	})
	backupGroup.AddCommand(take, list)
}

// noteIfGivenUp returns a line that says so if a backup is of a cluster whose restore was undone.
// If the backup may be taken for the latest, it does the same for a cluster that a restore has replaced.
func noteIfGivenUp(ctx context.Context, layers *store.Layers, id string, passesForLatest bool) string {
	m, err := backup.ReadManifest(ctx, layers, id, 0)
	if err != nil || m.IsOf(layers) {
		return ""
	}
	if undone, _ := layers.WasUndone(ctx, m.Generation, m.Attempt); undone {
		return fmt.Sprintf("Backup %s is of a cluster whose restore was undone. It lacks what the other clusters did after the backup that that one started from.\n", id)
	}
	if !passesForLatest {
		return ""
	}
	return fmt.Sprintf("Backup %s is from before the last restore, unless an earlier version took it. It then has nothing that was done since.\n", id)
}

// onBucket makes cmd call run with the repository that a node's file names.
func onBucket(cmd *cobra.Command, run func(context.Context, config.Node, *store.Layers, []string) error) {
	path := cmd.Flags().String("config", config.DefaultPath, "a node's configuration `file`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, layers, err := openBucket(cmd.Context(), *path)
		if err != nil {
			return err
		}
		return run(cmd.Context(), c, layers, args)
	}
}

// openBucket returns a node's settings, and the repository that they name.
func openBucket(ctx context.Context, path string) (config.Node, *store.Layers, error) {
	c, err := loadConfig(path)
	if err != nil {
		return c, nil, err
	}
	buckets, err := s3.OpenAll(c.Stores)
	if err != nil {
		return c, nil, err
	}
	layers, _, err := store.Find(ctx, store.Patient(buckets))
	if errors.Is(err, s3.ErrMissing) {
		return c, nil, fmt.Errorf("looking for the repository: %w; if this is its bucket, run tidemark doctor --restore-marker", err)
	} else if err != nil {
		return c, nil, fmt.Errorf("looking for the repository: %w", err)
	}
	return c, layers, nil
}
