package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "resume",
		Short: "Let the collector delete again",
		Long: `Resume ends a pause, also one that an alarm began. See gc status for the reason
first.`,
		Example: `  tidemark gc resume`,
		Args:    cobra.NoArgs,
	}
	newRemote(cmd, briefly, func(ctx context.Context, r *remote, _ []string) error {
		r.row("SHARD", "COLLECTOR")
		_, err := onEveryShard(ctx, r, func(shard uint32) (*api.ResumeCollectorResponse, error) {
			return r.Raw().ResumeCollector(ctx, &api.ResumeCollectorRequest{Shard: shard})
		}, func(*api.ResumeCollectorResponse) []any { return []any{"running"} })
		return err
	})
	gcGroup.AddCommand(cmd)
}
