package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	var sample string
	var whole bool
	cmd := &cobra.Command{
		Use:   "fsck",
		Short: "Check the catalog against itself and against the store",
		Long: `Fsck checks every shard while the cluster serves. On a big catalog that takes
minutes. It exits with 5 if it finds a problem, such as a sealed layer with no
object; see gc accept-loss. Strays are late uploads of deleted layers, and are
removed. Objects that this catalog never issued are unaccounted for, and stay.
It counts every problem, and names about 10,000 of each shard.

A listing does not prove that the bytes are there, so it also reads the end of
each object of a random sample of layers. --sample all reads from every layer,
and --whole reads and hashes every byte of those in the sample.

It reads all that a recovery would load of each shard's log in the bucket. A
shard mends any damage there by itself, with a new copy of its rows.`,
		Example: `  tidemark fsck
  tidemark fsck --sample all --whole
  tidemark fsck --json | jq -r '.problems[]'`,
		Args: cobra.NoArgs,
	}
	newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		count, err := strconv.ParseUint(sample, 10, 63)
		if err != nil && sample != "all" {
			return fmt.Errorf("%w: --sample takes a number of layers, or all", ErrUsage)
		}
		r.heading("SHARD", "LAYERS", "FILLER", "OBJECTS", "STRAYS", "UNACCOUNTED", "READ", "PROBLEMS")
		checks, err := onEveryShard(ctx, r, func(shard uint32) (*api.CheckResponse, error) {
			return r.Raw().Check(ctx, &api.CheckRequest{Shard: shard, Sample: int64(count), SampleAll: sample == "all", ReadWhole: whole})
		}, func(c *api.CheckResponse) []any {
			return []any{c.Layers, c.Filler, c.Objects, c.Strays, c.Unaccounted, c.Read, c.ProblemCount}
		})
		var problems int64
		for shard, c := range checks {
			problems += c.GetProblemCount()
			for _, problem := range c.GetProblems() {
				r.row(fmt.Sprintf("shard %d: %s", shard, problem))
			}
			if unnamed := c.GetProblemCount() - int64(len(c.GetProblems())); unnamed > 0 {
				r.row(fmt.Sprintf("shard %d: and %d more", shard, unnamed))
			}
		}
		if problems > 0 {
			err = errors.Join(fmt.Errorf("%w: found %d; tidemark status says what to do", errProblems, problems), err)
		}
		return err
	})
	cmd.Flags().StringVar(&sample, "sample", "1000", "how many `LAYERS` of each shard to read from, or all")
	// This also finds damage in the middle of an object, a gain that was not measured. It is off because it
	// downloads every layer of the sample. Use it when you suspect the store of changing bytes.
	// journal/plain-objects.md says why only the ends are read by default.
	cmd.Flags().BoolVar(&whole, "whole", false, "read every byte of those layers, and check their checksums")
	root.AddCommand(cmd)
}
