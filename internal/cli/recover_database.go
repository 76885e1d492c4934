package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/postgres"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store"
)

const databasePlan = `The database lacks what the bucket has of the shards %v. They are loaded from the bucket,
in place of whatever the database has of them. They keep every acknowledged publish,
deletion, name, setting and fence.
A cluster that uses another database for this repository stops.`

// addDatabaseFlag gives recover the flag with which it runs recoverDatabase, and calls no node.
func (r *remote) addDatabaseFlag(cmd *cobra.Command) {
	path := cmd.Flags().String("config", "", "with PostgreSQL, the configuration `file` of a node, whose database is to be loaded")
	for _, other := range []string{"shard", "without"} {
		cmd.MarkFlagsMutuallyExclusive("config", other)
	}
	throughNodes := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("config") {
			return r.recoverDatabase(cmd, *path)
		}
		return throughNodes(cmd, args)
	}
}

// recoverDatabase is recover for PostgreSQL. It needs no node, because none starts on a database that lacks a shard.
func (r *remote) recoverDatabase(cmd *cobra.Command, path string) error {
	ctx := cmd.Context()
	defer tellWaits()()
	c, layers, err := openBucket(ctx, path)
	if err != nil {
		return err
	}
	if c.Engine != config.EnginePostgres {
		return fmt.Errorf("%w: --config is for a cluster on PostgreSQL; start this one's nodes, and name one with --node", ErrUsage)
	}
	if err := layers.CheckNoSalvage(); err != nil {
		return err
	}
	plan, err := databaseRecovery(ctx, c, layers)
	if err != nil {
		return err
	}
	var printing sync.Mutex
	plan.Progress = func(shard ids.Shard, step string) {
		printing.Lock()
		defer printing.Unlock()
		fmt.Fprintf(cmd.OutOrStdout(), "shard %d: %s\n", shard, step)
	}
	database, err := postgres.Open(postgres.Options{Config: c, Log: slog.New(slog.DiscardHandler), Repository: layers.Cluster()})
	if err != nil {
		return err
	}
	defer database.Close()
	lost, err := database.Lost(ctx, plan)
	if err != nil {
		return err
	}
	if len(lost) == 0 {
		fmt.Fprintln(cmd.OutOrStdout(), "no shard needs a recovery; nothing was changed")
		return nil
	}
	return r.confirmed(cmd, fmt.Sprintf(databasePlan, lost), func(ctx context.Context) error { return database.Recover(ctx, plan) })
}

func databaseRecovery(ctx context.Context, c config.Node, layers *store.Layers) (plan postgres.Recovery, _ error) {
	const pollsToWait = 3
	if err := store.Patiently(ctx, func() error { return layers.Check(ctx) }); err != nil {
		return plan, err
	}
	ring, err := keyring.Read(ctx, layers, c.MasterKey)
	if err != nil {
		return plan, fmt.Errorf("opening the keyring: %w; see docs/how-to/encryption.md", err)
	}
	plan = postgres.Recovery{Current: hasRecordOf, Ask: layers.AskQuestion, Wait: pollsToWait * cmp.Or(c.Testing.RecordEvery, ownership.DefaultPeriod)}
	for shard := range ids.Shard(ids.MaxShards) {
		founded, err := layers.Founded(ctx, shard)
		if !founded {
			return plan, err
		}
		if err := layers.CheckNotBehind(ctx, shard); err != nil {
			return plan, fmt.Errorf("shard %d: %w", shard, err)
		}
		plan.Archives = append(plan.Archives, layers.Archive(shard, shipper.KeysOf(ring)))
	}
	return plan, nil
}

// hasRecordOf reports whether a shard's rows have the commit that a head's record names, and may go on from there.
func hasRecordOf(head bucketlog.Head, get func(key []byte) []byte) bool {
	record, err := recovery.ParseRecord(head.Record)
	if err != nil || !record.ShownBy(get(schema.EpochKey(record.Epoch))) {
		return false
	}
	var state schema.State
	return state.Decode(get(schema.Table(schema.TableState))) == nil && state.Mode != schema.ModeSuperseded
}
