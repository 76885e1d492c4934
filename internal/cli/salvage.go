package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/salvage"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/server/auth"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store"
)

const salvagePlan = `Repository %s, in %s, passes to a new cluster, founded by %s.
The old cluster can never run again. Turn it off first.
What a shard has acknowledged since the time to which it goes back may be lost: snapshots,
holds, names and settings. Hosts must register again. No object is deleted until
"tidemark gc resume --restored", and until then another salvage can undo this one.`

func init() {
	cmd := &cobra.Command{
		Use:   "salvage --config FILE",
		Short: "Go back in time, to what the logs, an old backup or the disks still have",
		Long: `Salvage can lose acknowledged work, so try "tidemark recover" first. It is for a log
that recover refuses, for rows that a bug has spoiled, for a bucket that was rolled
back, and for the backups of earlier versions. It says how far each shard gets, asks,
and hands the repository to a new cluster. It prints each snapshot that is not whole.

Turn the cluster off, and give salvage the configuration of a new node. It waits 20
minutes for the old cluster's last DELETEs. If it is interrupted, run it again.
Read docs/how-to/salvage.md first.`,
		Example: `  tidemark salvage --config node.toml
  tidemark salvage --config node.toml --to 2027-01-04T11:00:00Z
  tidemark salvage --config node.toml --disk /mnt/old1 --disk /mnt/old2`,
		Args: cobra.NoArgs,
	}
	var o salvage.Options
	flags := cmd.Flags()
	to := flags.String("to", "", "go back to this `time`, as in 2027-01-04T11:00:00Z, or as backup list prints it")
	flags.StringArrayVar(&o.Disks, "disk", nil, "also read this `dir` of an old node, or with --to only its revocations and keyring; repeat it to name more")
	flags.StringVar(&o.Database, "database", "", "also read the old cluster's PostgreSQL database at this `URL`")
	flags.StringVar(&o.Work, "work", "", "keep a copy of the catalog in this `dir` meanwhile (default the node's dir)")
	giveUp := flags.UintSlice("give-up-shard", nil, "let this shard start empty if nothing of it can be read; repeat it to name more")
	flags.BoolVar(&o.GiveUpOlder, "give-up-older", false, "go on from the disks although that loses older snapshots which the bucket has, with newer ones which it lacks")
	// This saves the check, which takes up to 12 s, and gets past its refusal. It is off because a file that names the
	// wrong bucket would end a cluster that serves. Use it only if the old cluster cannot be turned off.
	// See journal/bugs/a-rehearsed-restore-ended-a-serving-cluster.md.
	flags.BoolVar(&o.EvenIfRunning, "even-if-running", false, "do not check that the old cluster is off; its nodes will exit")
	cmd.MarkFlagsMutuallyExclusive("to", "database")
	asker := &remote{}
	asker.addYesFlag(cmd)
	onBucket(cmd, func(ctx context.Context, c config.Node, layers *store.Layers, _ []string) (err error) {
		o.Node, o.Store = c, layers
		if flags.Changed("to") {
			if o.To, err = parsePoint(*to); err != nil {
				return err
			}
		}
		for _, shard := range *giveUp {
			if shard >= ids.MaxShards {
				return fmt.Errorf("%w: there is no shard %d", ErrUsage, shard)
			}
			o.GiveUp = append(o.GiveUp, ids.Shard(shard))
		}
		return asker.salvage(cmd, o)
	})
	cmd.AddCommand(importCommand())
	root.AddCommand(cmd)
}

func parsePoint(text string) (time.Time, error) {
	at, err := backup.ParseID(text)
	if err != nil {
		at, err = time.Parse(time.RFC3339, text)
	}
	if err != nil || at.IsZero() {
		return at, fmt.Errorf("%w: write --to like 2027-01-04T11:00:00Z, or take it from tidemark backup list", ErrUsage)
	}
	return at, nil
}

func (r *remote) salvage(cmd *cobra.Command, o salvage.Options) error {
	ctx := cmd.Context()
	if o.Store.UnfinishedSalvage() == store.MirrorSalvage {
		return fmt.Errorf("%w: %w", ErrUsage, o.Store.CheckNoSalvage())
	}
	if err := store.Patiently(ctx, func() error { return o.Store.Check(ctx) }); err != nil {
		return err
	}
	var nodeDirs []string
	for _, path := range o.Disks {
		disk, err := salvage.LocateDisk(path)
		if err != nil {
			return err
		}
		nodeDirs = append(nodeDirs, disk.NodeDir)
		o.Revoked = append(o.Revoked, auth.RevokedIn(disk.NodeDir)...)
	}
	o.RevokedHere = auth.RevokedIn(o.Node.Dir)
	keys, err := keyring.ReadWithCopies(ctx, store.PatientKeyring{Layers: o.Store}, o.Node.MasterKey, nodeDirs)
	if err != nil {
		return fmt.Errorf("opening the keyring: %w; see docs/how-to/encryption.md", err)
	}
	o.Keys = shipper.KeysOf(keys.Ring)
	o.Progress, o.Report = linesTo(cmd.ErrOrStderr()), linesTo(cmd.OutOrStdout())
	plan, err := salvage.Prepare(ctx, o)
	switch {
	case errors.Is(err, salvage.ErrOptions):
		return fmt.Errorf("%w: %w", ErrUsage, err)
	case errors.Is(err, salvage.ErrNothing):
		return fmt.Errorf("%w\nnothing was changed; choose another time from tidemark backup list, or see --disk and --give-up-shard", err)
	case err != nil:
		return fmt.Errorf("%w; nothing was changed", err)
	}
	defer plan.Close()
	lines := append(plan.Account(), keys.Account()...)
	lines = append(lines, fmt.Sprintf(salvagePlan, o.Store.Repository(), o.Node.Stores[0].Place(), strings.Join(o.Node.Founders, ", ")))
	return r.confirmed(cmd, strings.Join(lines, "\n"), func(ctx context.Context) error {
		if err := keys.PutBack(ctx); err != nil {
			return fmt.Errorf("putting the keyring back: %w; run the salvage again", err)
		}
		undo, err := plan.Carry(ctx)
		if err != nil {
			return err
		}
		if plan.CanBeUndone() {
			o.Report("to undo this, salvage again with --to " + backup.ID(undo))
		}
		if o.Node.Engine == config.EnginePostgres {
			o.Report("now run tidemark recover --config on an empty database, and start the new nodes with empty directories")
		} else {
			o.Report("now start the new nodes with empty directories, and run tidemark recover")
		}
		return nil
	})
}
