package cli

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "dry-run",
		Short: "Say what the collector would reclaim, and change nothing",
		Long: `Dry-run runs a full mark on every shard. On a big catalog that takes minutes.
It then names what leaves the trash and the sandboxes that expire, now or within an
hour, and counts the snapshots that rules and expiries would delete. The layers of
all those are not yet garbage.`,
		Example: `  tidemark gc pause && tidemark gc dry-run`,
		Args:    cobra.NoArgs,
	}
	newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		reports, err := dryRun(ctx, r)
		if err != nil {
			return err
		}
		var due []string
		r.heading("SHARD", "SCANNED", "GARBAGE", "SIZE", "EXAMPLES")
		_, err = onEveryShard(ctx, r, func(shard uint32) (*api.DryRunMarkResponse, error) {
			return reports(shard)
		}, func(m *api.DryRunMarkResponse) []any {
			due = append(due, m.Due...)
			return []any{m.Scanned, m.GarbageLayers, byteCount(m.GarbageBytes), strings.Join(m.Examples[:min(len(m.Examples), 3)], " ")}
		})
		for _, sentence := range due {
			fmt.Fprintln(cmd.ErrOrStderr(), escapeLine(sentence))
		}
		if err != nil {
			return err
		}
		return r.printDueSnapshots(ctx)
	})
	gcGroup.AddCommand(cmd)
}

// dryRun marks on every shard. Garbage on one shard may be all that keeps a parent on another, so it
// asks a shard again whenever more links to it have been found dead. It returns each shard's last outcome.
func dryRun(ctx context.Context, r *remote) (func(shard uint32) (*api.DryRunMarkResponse, error), error) {
	shards, err := countShards(ctx, r)
	if err != nil {
		return nil, err
	}
	reports := make([]*api.DryRunMarkResponse, shards)
	errs := make([]error, shards)
	due := map[uint32]bool{}
	for shard := range reports {
		due[uint32(shard)] = true
	}
	deadLinks := map[uint32][]*api.DeadLink{}
	known := map[string]bool{}
	for len(due) > 0 {
		var marks sync.WaitGroup
		for shard := range due {
			marks.Go(func() {
				reports[shard], errs[shard] = r.Raw().DryRunMark(ctx, &api.DryRunMarkRequest{Shard: shard, DeadLinks: deadLinks[shard]})
			})
		}
		marks.Wait()
		clear(due)
		for _, report := range reports {
			for _, link := range report.GetDeadLinks() {
				if !known[string(link.Token)] && int(link.ParentShard) < len(reports) {
					known[string(link.Token)] = true
					deadLinks[link.ParentShard] = append(deadLinks[link.ParentShard], link)
					due[link.ParentShard] = true
				}
			}
		}
	}
	return func(shard uint32) (*api.DryRunMarkResponse, error) {
		if int(shard) >= len(reports) {
			return nil, fmt.Errorf("%w: it was added during the run; try again", api.Unavailable)
		}
		return reports[shard], errs[shard]
	}, nil
}
