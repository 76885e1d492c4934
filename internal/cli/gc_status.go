package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show what each shard has, and what its collector does",
		Example: `  tidemark gc status
  tidemark gc status --json | jq -s 'map(.deletedBytes | tonumber) | add'`,
		Args: cobra.NoArgs,
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error {
		r.heading("SHARD", "LAYERS", "SIZE", "SNAPSHOTS", "HOLDS", "PROPOSED", "CONDEMNED", "OLDEST", "RECLAIMED", "MARKS", "COLLECTOR")
		_, err := onEveryShard(ctx, r, func(shard uint32) (*api.GetCollectorResponse, error) {
			return r.Raw().GetCollector(ctx, &api.GetCollectorRequest{Shard: shard})
		}, func(c *api.GetCollectorResponse) []any {
			oldest := time.Duration(c.OldestCondemnedMs) * time.Millisecond
			return []any{c.Layers, byteCount(c.Bytes), c.Snapshots, c.Holds, c.Proposed, c.Condemned, oldest, byteCount(c.DeletedBytes), c.FullMarks, collectorState(c)}
		})
		return err
	})
	gcGroup.AddCommand(cmd)
}

func collectorState(c *api.GetCollectorResponse) string {
	if c.Paused != "" {
		return "paused: " + c.Paused
	}
	if c.Mode == api.ShardMode_SHARD_MODE_DOUBTING {
		return "running, but keeps the layers from before an unclean stop; see tidemark status"
	}
	return "running"
}
