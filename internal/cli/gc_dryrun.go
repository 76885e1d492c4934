package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:     "dry-run",
		Short:   "Say what the collector would reclaim, and change nothing",
		Long:    `Dry-run runs a full mark on every shard. On a big catalog that takes minutes.`,
		Example: `  tidemark gc pause && tidemark gc dry-run`,
		Args:    cobra.NoArgs,
	}
	newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		r.heading("SHARD", "SCANNED", "GARBAGE", "SIZE", "EXAMPLES")
		_, err := onEveryShard(ctx, r, func(shard uint32) (*api.DryRunMarkResponse, error) {
			return r.Raw().DryRunMark(ctx, &api.DryRunMarkRequest{Shard: shard})
		}, func(m *api.DryRunMarkResponse) []any {
			return []any{m.Scanned, m.GarbageLayers, byteCount(m.GarbageBytes), strings.Join(m.Examples[:min(len(m.Examples), 3)], " ")}
		})
		return err
	})
	gcGroup.AddCommand(cmd)
}
