package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "fsck",
		Short: "Check the catalog against itself and against the store",
		Long: `Fsck checks every shard while the cluster serves. On a big catalog that takes
minutes. It exits with 5 if it finds a problem. A shard that has lost an object
also stops deleting, until gc resume. Strays are no problem: they are removed.

After a restore it first settles the shards, which until then grant nothing.
After force-start they settle by themselves, and it waits for that. Either way
it says what was dropped because it was no longer whole.`,
		Example: `  tidemark fsck
  tidemark fsck --json | jq -r '.problems[]'`,
		Args: cobra.NoArgs,
	}
	newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		if err := settleIfNeeded(ctx, cmd, r); err != nil {
			return err
		}
		r.row("SHARD", "LAYERS", "FILLER", "OBJECTS", "STRAYS", "PROBLEMS")
		checks, err := onEveryShard(ctx, r, func(shard uint32) (*api.CheckResponse, error) {
			return r.Raw().Check(ctx, &api.CheckRequest{Shard: shard})
		}, func(c *api.CheckResponse) []any {
			return []any{c.Layers, c.Filler, c.Objects, c.Strays, c.ProblemCount}
		})
		var problems int64
		for shard, c := range checks {
			problems += c.GetProblemCount()
			for _, problem := range c.GetProblems() {
				r.row(fmt.Sprintf("shard %d: %s", shard, problem))
			}
		}
		if problems > 0 {
			err = errors.Join(fmt.Errorf("%w: found %d; see gc status for shards that stopped deleting", errProblems, problems), err)
		}
		return err
	})
	root.AddCommand(cmd)
}

func settleIfNeeded(ctx context.Context, cmd *cobra.Command, r *remote) error {
	if _, err := countShards(ctx, r); err != nil {
		return err
	}
	settled, err := r.Raw().Settle(ctx, &api.SettleRequest{})
	if err != nil {
		return fmt.Errorf("settling the catalog, in case it was restored or forced: %w", err)
	}
	for shard, s := range settled.Shards {
		fmt.Fprintf(cmd.ErrOrStderr(), "shard %d is settled, and dropped %s, %s, %s and %s\n", shard,
			english.Plural(int(s.Layers), "layer", ""), english.Plural(int(s.Snapshots), "snapshot", ""),
			english.Plural(int(s.Holds), "hold", ""), english.Plural(int(s.Names), "name", ""))
	}
	return nil
}
