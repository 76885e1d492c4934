package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/salvage"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

var backupGroup = commandGroup("backup", "Copy the catalog to the bucket now, and list the times to go back to")

func init() {
	take := &cobra.Command{
		Use:   "take",
		Short: "Write a new base of every shard's log",
		Long: `The bucket always has the catalog's log, so nothing depends on this command. It gives
each log a new base, which makes a recovery quicker. It prints the present time, as
"tidemark salvage --to" takes it. That time stays in reach for log.keep.`,
		Example: `  tidemark backup take`,
		Args:    cobra.NoArgs,
	}
	newRemote(take, untilDone, takeBases)

	list := &cobra.Command{
		Use:   "list --config FILE",
		Short: "List the times to which a salvage can go back, oldest first",
		Long: `List reads the bucket that a node's configuration names, and needs no running node.
It prints one time on each line, and says on standard error what each is.`,
		Example: `  tidemark backup list --config /etc/tidemark/node.toml`,
		Args:    cobra.NoArgs,
	}
	onBucket(list, func(ctx context.Context, c config.Node, layers *store.Layers, _ []string) error {
		var keys bucketlog.Keys
		if ring, err := keyring.Read(ctx, layers, c.MasterKey); err == nil {
			keys = shipper.KeysOf(ring)
		} else {
			fmt.Fprintf(list.ErrOrStderr(), "The logs may reach further back than this shows, since the keyring does not open: %v.\n", err)
		}
		points, err := salvage.Points(ctx, layers, keys)
		for _, point := range points {
			fmt.Fprintln(list.OutOrStdout(), backup.ID(point.At))
		}
		for _, point := range points {
			fmt.Fprintf(list.ErrOrStderr(), "%s is %s.\n", backup.ID(point.At), point.What)
		}
		return err
	})
	backupGroup.AddCommand(take, list, &cobra.Command{
		Use: "restore", Hidden: true, DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error {
			return fmt.Errorf("%w: run `tidemark recover` instead, which loses nothing, or `tidemark salvage` to go back in time", ErrUsage)
		},
	})
}

// backUpShards calls BackUpShard on every shard.
func backUpShards(ctx context.Context, r *remote, throughUnixMs int64) ([]*api.BackUpShardResponse, error) {
	const atOnce = 4
	shards, err := countShards(ctx, r)
	if err != nil {
		return nil, err
	}
	replies := make([]*api.BackUpShardResponse, shards)
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(atOnce)
	for shard := range replies {
		calls.Go(func() (err error) {
			replies[shard], err = r.Raw().BackUpShard(ctx, &api.BackUpShardRequest{Shard: uint32(shard), ThroughUnixMs: throughUnixMs})
			if err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return replies, calls.Wait()
}

func takeBases(ctx context.Context, r *remote, _ []string) error {
	replies, err := backUpShards(ctx, r, 0)
	if err != nil {
		return err
	}
	total := &api.BackUpShardResponse{}
	for _, reply := range replies {
		total.Rows += reply.Rows
		total.Bytes += reply.Bytes
		total.UnixMs = max(total.UnixMs, reply.UnixMs)
	}
	if _, err := backUpShards(ctx, r, total.UnixMs); err != nil {
		return err
	}
	id := backup.ID(time.UnixMilli(total.UnixMs))
	r.row(id)
	return r.object(total, map[string]any{"backup": id})
}

// onBucket makes cmd call run with the repository that a node's file names.
func onBucket(cmd *cobra.Command, run func(context.Context, config.Node, *store.Layers, []string) error) {
	path := cmd.Flags().String("config", config.DefaultPath, "a node's configuration `file`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		defer tellWaits()()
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
	buckets = store.Patient(buckets)
	if err := store.CheckOrder(ctx, buckets); err != nil {
		return c, nil, fmt.Errorf("looking for the repository: %w", err)
	}
	layers, _, err := store.Find(ctx, buckets)
	if errors.Is(err, s3.ErrMissing) {
		return c, nil, fmt.Errorf("looking for the repository: %w; if this is its bucket, run tidemark doctor --restore-marker", err)
	} else if err != nil {
		return c, nil, fmt.Errorf("looking for the repository: %w", err)
	}
	return c, layers, nil
}
