package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show what each shard has, and what its collector does",
		Long: `If the bucket does not confirm a shard's answer, its collector is shown as unknown, and
the command fails. The nodes may have been replaced, or a pause may still be lost.`,
		Example: `  tidemark gc status
  tidemark gc status --json | jq -s 'map(.deletedBytes | tonumber) | add'`,
		Args: cobra.NoArgs,
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error {
		r.heading("SHARD", "LAYERS", "SIZE", "SNAPSHOTS", "HOLDS", "PROPOSED", "CONDEMNED", "OLDEST", "RECLAIMED", "MARKS", "COLLECTOR")
		_, err := onEveryShard(ctx, r, func(shard uint32) (*api.GetCollectorResponse, error) {
			c, err := r.Raw().GetCollector(ctx, &api.GetCollectorRequest{Shard: shard, Confirm: true})
			if why := c.GetUnconfirmed(); why != "" {
				err = fmt.Errorf("the bucket has not confirmed this answer, which may be out of date or be undone (%s); see tidemark status", why)
			}
			return c, err
		}, func(c *api.GetCollectorResponse) []any {
			oldest := time.Duration(c.OldestCondemnedMs) * time.Millisecond
			return []any{c.Layers, byteCount(c.Bytes), c.Snapshots, c.Holds, c.Proposed, c.Condemned, oldest, byteCount(c.DeletedBytes), c.FullMarks, collectorState(c)}
		})
		return err
	})
	gcGroup.AddCommand(cmd)
}

func collectorState(c *api.GetCollectorResponse) string {
	if c.Unconfirmed != "" {
		return "unknown"
	}
	if c.Paused != "" {
		return "paused: " + c.Paused
	}
	if c.Mode == api.ShardMode_SHARD_MODE_DOUBTING {
		return "running, but keeps the layers from before an unclean stop; see tidemark status"
	}
	return "running"
}
