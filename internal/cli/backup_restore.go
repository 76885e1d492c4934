package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const restorePlan = `The repository passes to a new cluster, founded by %s, which starts from %s.
The old cluster of repository %s, in %s, can never run again. Turn it off first.
Whatever was acknowledged after the backup began may be lost:
  - snapshots, holds, names and fences vanish, and deleted snapshots may return;
  - every holder's ID stops working, so hosts must register again.
No object is deleted until "tidemark gc resume --restored", and those that were made
after the backup stay until "tidemark gc accept-loss".`

func init() {
	cmd := &cobra.Command{
		Use:   "restore BACKUP --config FILE",
		Short: "Hand the repository to a new cluster, which starts from a backup",
		Long: `Restore loses all that was done since the backup. If the catalog's disks are lost,
run "tidemark recover" instead. Give restore the configuration of a node of the new
cluster, and then start that cluster with empty directories.
Read docs/how-to/operations.md first.

It refuses a bucket whose cluster is running. It takes up to 20 seconds to make sure.`,
		Example: `  tidemark backup restore 20270104T110000.000Z --config new-node.toml`,
		Args:    cobra.ExactArgs(1),
	}
	handsOver(cmd, func(ctx context.Context, layers *store.Layers, _ *keyring.Ring, args []string) (newStart, error) {
		return startFromBackup(ctx, layers, args[0])
	})
	backupGroup.AddCommand(cmd)
}

// A newStart is what a new cluster is to start from.
type newStart struct {
	shards int
	// name says what it is, and account has the lines that an operator must read before the plan.
	name, account string
	// ignoresLogs says that it does not come from the shards' logs, which may have more.
	ignoresLogs bool
	// seen has the ownership records from before it was read, if it depends on them.
	seen [][]string
	// backup returns the ID of the backup, which it may first have to write.
	backup func(context.Context) (id string, err error)
}

func startFromBackup(ctx context.Context, layers *store.Layers, id string) (newStart, error) {
	shards, err := backup.Verify(ctx, layers, id)
	if err != nil {
		return newStart{}, fmt.Errorf("%w; choose another from tidemark backup list", err)
	}
	existing := func(context.Context) (string, error) { return id, nil }
	return newStart{shards: shards, name: "backup " + id, account: noteIfGivenUp(ctx, layers, id, true), ignoresLogs: true, backup: existing}, nil
}

// handsOver makes cmd pass the repository to a new cluster, which starts from what choose returns.
func handsOver(cmd *cobra.Command, choose func(context.Context, *store.Layers, *keyring.Ring, []string) (newStart, error)) {
	// This saves the check, which takes up to 20 s, and gets past its refusal. The gain was not measured
	// otherwise. It is off because a file that names the wrong bucket would end a cluster that serves. Use it only
	// if the old cluster cannot be turned off, and you accept the loss.
	// journal/bugs/a-rehearsed-restore-ended-a-serving-cluster.md is about the check, and no entry is about the
	// flag itself.
	evenIfRunning := cmd.Flags().Bool("even-if-running", false, "do not check that the old cluster is off and its requests have ended; its nodes will exit, and all that they did since the backup is lost")
	// This lets a backup replace a later catalog that is whole in the bucket, which is not a gain that was measured. It is off because a
	// cluster that is frozen or stopped looks like one that is lost. Use it to go back on purpose. See journal/bugs/a-restore-ends-a-cluster-that-is-silent.md.
	discardLogs := cmd.Flags().Bool("discard-logs", false, "start from a backup although the bucket's logs have a later catalog; all that was done since the backup is lost")
	asker := &remote{}
	asker.addYesFlag(cmd)
	onBucket(cmd, func(ctx context.Context, c config.Node, layers *store.Layers, args []string) error {
		if err := store.Patiently(ctx, func() error { return layers.Check(ctx) }); err != nil {
			return err
		}
		// A restore ends the old cluster for good, so the new one must be able to start.
		ring, err := keyring.Read(ctx, layers, c.MasterKey)
		if err != nil {
			return fmt.Errorf("opening the keyring: %w; see docs/how-to/encryption.md", err)
		}
		start, err := choose(ctx, layers, ring, args)
		if err != nil {
			return err
		}
		shards := start.shards
		records, err := readAllRecords(ctx, layers, shards)
		if err != nil {
			return err
		}
		copy(records, start.seen)
		// Nobody would ever report or delete the objects of a shard that was left out.
		if c.Shards < len(records) {
			return fmt.Errorf("%w: the backup has %d shards, and the repository has had %d; set shards to at least %[3]d in every node's file",
				ErrUsage, shards, len(records))
		}
		bucket := strings.TrimSuffix(c.Stores[0].URL+"/"+c.Stores[0].Bucket+"/"+c.Stores[0].Prefix, "/")
		plan := start.account + fmt.Sprintf(restorePlan, strings.Join(c.Founders, ", "), start.name, layers.Repository(), bucket)
		return asker.confirmed(cmd, plan, func(ctx context.Context) error {
			if !*evenIfRunning {
				if err := callRoll(ctx, layers); err != nil {
					return err
				}
				period := cmp.Or(c.Testing.RecordEvery, slowestRecord)
				if err := checkStopped(ctx, layers, records, period); err != nil {
					return err
				}
			}
			if start.ignoresLogs && !*discardLogs && !*evenIfRunning {
				if err := checkNoLogs(ctx, layers, ring, len(records)); err != nil {
					return err
				}
			}
			id, err := start.backup(ctx)
			if err == nil && !*evenIfRunning {
				err = checkUnlistedDeletes(ctx, layers, id, shards)
			}
			if err != nil {
				return err
			}
			attempt, err := layers.ClaimAttempt(ctx)
			if err != nil {
				return err
			}
			restore := store.Restore{Backup: id, Founders: c.Founders, Records: records, Attempt: attempt}
			if err := store.Patiently(ctx, func() error { return layers.Supersede(ctx, restore) }); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "now start the new nodes with empty directories, and run tidemark fsck")
			return nil
		})
	})
}

// checkNoLogs fails if the bucket has a log of every shard. Nothing need be lost then, whether the old cluster is destroyed or only silent.
func checkNoLogs(ctx context.Context, layers *store.Layers, ring *keyring.Ring, shards int) error {
	for shard := range ids.Shard(shards) {
		head, _, err := layers.Archive(shard, shipper.KeysOf(ring)).ReadHead(ctx)
		_, damaged := errors.AsType[*bucketlog.DamageError](err)
		if err != nil && !damaged && !errors.Is(err, bucketlog.ErrNoHead) {
			return err
		}
		if _, found := head.Base(); !found {
			return nil
		}
	}
	return errors.New("the bucket's logs have all that was acknowledged, also since the backup, so nothing was changed; " +
		"check that the file names the bucket that you mean, and run tidemark recover, which loses nothing. To go back all the same, add --discard-logs")
}

// callRoll fails if a node answers through the bucket. That finds a cluster which writes no
// ownership record at the moment, as after a crash or while it has no majority.
func callRoll(ctx context.Context, layers *store.Layers) error {
	// Each node polls every two seconds, so it has three chances.
	const looks, pause = 14, 500 * time.Millisecond
	if err := store.Patiently(ctx, func() error { return layers.CallRoll(ctx) }); err != nil {
		return fmt.Errorf("asking whether a cluster uses this bucket: %w", err)
	}
	for range looks {
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
		node, err := layers.RollCallAnswer(ctx)
		if err != nil {
			return fmt.Errorf("asking whether a cluster uses this bucket: %w", err)
		}
		if node != "" {
			return fmt.Errorf("node %q has just answered through this bucket, so its cluster is running, and nothing was changed; "+
				"check that the file names the bucket that you mean, and turn that cluster off", node)
		}
	}
	return nil
}

// slowestRecord is how long a running shard may take to replace its record. It allows for a slow
// store, for a change of leader, and for the wait after a cold start.
const slowestRecord = 10 * time.Second

// checkStopped fails if a cluster is using the buckets, as when the file of a rehearsal names
// the real ones. Each of its shards would replace its ownership record within a period.
func checkStopped(ctx context.Context, layers *store.Layers, seen [][]string, period time.Duration) error {
	looks := 6
	if !slices.ContainsFunc(slices.Concat(seen...), isNotFinal) {
		looks = 1
	}
	for range looks {
		if !clock.Sleep(ctx, period/5) {
			return ctx.Err()
		}
		for shard, before := range seen {
			now, err := layers.ReadRecords(ctx, ids.Shard(shard))
			if err != nil {
				return err
			}
			if !slices.Equal(ownership.Values(now), before) {
				return fmt.Errorf("shard %d has just written to this bucket, so its cluster is running, and nothing was changed; "+
					"check that the file names the bucket that you mean, and turn that cluster off", shard)
			}
		}
	}
	return nil
}

// checkUnlistedDeletes fails if a DELETE of the old cluster may still arrive, and no list would tell
// the new one of it. The version that wrote format 8 kept no such lists. Shards that are younger than the backup start empty.
func checkUnlistedDeletes(ctx context.Context, layers *store.Layers, id string, shards int) error {
	const firstFormatWithLists = 9
	for shard := range ids.Shard(shards) {
		format, err := backup.Format(ctx, layers, id, shard)
		if err != nil {
			return err
		}
		if format >= firstFormatWithLists {
			continue
		}
		idle, err := layers.SinceLastRecord(ctx, shard)
		if err != nil && !errors.Is(err, s3.ErrMissing) {
			return err
		}
		if err == nil && idle < store.RequestLife {
			return fmt.Errorf("the old cluster ran an earlier version, whose DELETEs may still be on their way, and nothing was changed; "+
				"keep it off, and run this again in %v", (store.RequestLife - idle).Round(time.Second))
		}
	}
	return nil
}

func isNotFinal(value string) bool {
	record, err := recovery.ParseRecord(value)
	return err != nil || !record.Final
}

// readAllRecords reads the ownership records of the backup's shards, and of any that
// were added after it.
func readAllRecords(ctx context.Context, layers *store.Layers, inBackup int) (all [][]string, _ error) {
	for shard := 0; ; shard++ {
		records, err := layers.ReadRecords(ctx, ids.Shard(shard))
		if err != nil {
			return nil, err
		}
		values := ownership.Values(records)
		if shard >= inBackup && slices.Max(values) == "" {
			return all, nil
		}
		all = append(all, values)
	}
}
