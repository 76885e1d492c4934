package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/salvage"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store"
)

func init() {
	cmd := &cobra.Command{
		Use:   "salvage --config FILE",
		Short: "Go back in time, to what a damaged log or an old backup still has",
		Long: `Salvage can lose acknowledged work, so try "tidemark recover" first. It is for a log
that recover refuses, for rows that a bug has spoiled, and for a repository that has
only backups. It takes each shard as far as its log can be read, says how far that
is, and hands the repository to a new cluster.

Turn the cluster off, give salvage the configuration of a new node, and then start the
new nodes with empty directories. Read docs/how-to/salvage.md first.`,
		Example: `  tidemark salvage --config node.toml
  tidemark salvage --config node.toml --before 2027-01-04T11:00:00Z
  tidemark salvage --config node.toml --backup 20270104T110000.000Z`,
		Args: cobra.NoArgs,
	}
	before := cmd.Flags().String("before", "", "use only what the bucket got before this `time`, as in 2027-01-04T11:00:00Z")
	id := cmd.Flags().String("backup", "", "start from the backup with this `ID` instead of the logs")
	cmd.MarkFlagsMutuallyExclusive("before", "backup")
	handsOver(cmd, func(ctx context.Context, layers *store.Layers, ring *keyring.Ring, _ []string) (newStart, error) {
		if cmd.Flags().Changed("backup") {
			return startFromBackup(ctx, layers, *id)
		}
		if !cmd.Flags().Changed("before") {
			return startFromLogs(ctx, layers, ring, time.Time{})
		}
		limit, err := time.Parse(time.RFC3339, *before)
		if err != nil || limit.IsZero() {
			return newStart{}, fmt.Errorf("%w: write --before like 2027-01-04T11:00:00Z", ErrUsage)
		}
		return startFromLogs(ctx, layers, ring, limit)
	})
	root.AddCommand(cmd)
}

func startFromLogs(ctx context.Context, layers *store.Layers, ring *keyring.Ring, before time.Time) (newStart, error) {
	const atOnce = 4
	records, err := readAllRecords(ctx, layers, 1)
	if err != nil {
		return newStart{}, err
	}
	shards, err := layers.CountLogs(ctx, len(records))
	if err != nil {
		return newStart{}, err
	}
	found := make([]*salvage.Rows, shards)
	searches, searching := errgroup.WithContext(ctx)
	searches.SetLimit(atOnce)
	for shard := range ids.Shard(shards) {
		log := salvage.Log{Archive: layers.Archive(shard, shipper.KeysOf(ring)), List: layers.Log(shard).List}
		searches.Go(func() (err error) {
			found[shard], err = salvage.Find(searching, log, before)
			return err
		})
	}
	if err := searches.Wait(); err != nil {
		return newStart{}, fmt.Errorf("%w\nnothing was changed; tidemark backup list shows what --backup could use", err)
	}
	asOf := layers.EarliestTime()
	var account strings.Builder
	var rows []backup.Rows
	for shard, r := range found {
		rows = append(rows, r)
		for _, damage := range r.Damage {
			fmt.Fprintf(&account, "Shard %d: %v.\n", shard, damage)
		}
		if r.Stored.IsZero() {
			fmt.Fprintf(&account, "Shard %d keeps all that its log has.\n", shard)
			continue
		}
		fmt.Fprintf(&account, "Shard %d goes BACK to about %s.\n", shard, timeOf(r.Stored.UnixMilli()))
		if r.Stored.Before(asOf) {
			asOf = r.Stored
		}
	}
	write := func(ctx context.Context) (string, error) { return backup.Make(ctx, layers, asOf, rows) }
	return newStart{shards: shards, name: "a backup of those rows", account: account.String(), seen: records, backup: write}, nil
}
