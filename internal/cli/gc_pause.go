package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	var reason string
	cmd := &cobra.Command{
		Use:   "pause",
		Short: "Stop deleting until gc resume",
		Long: `Pause stops condemning and deleting on every shard, across restarts. A batch of
deletions that was already under way may still land. All other work goes on.

If a shard gives no answers because it cannot write its ownership record, it pauses
all the same, but the command fails. Old disks could forget that pause, so repeat it.`,
		Example: `  tidemark gc pause --reason "looking for the cause of a wrong deletion"`,
		Args:    cobra.NoArgs,
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error {
		r.heading("SHARD", "COLLECTOR")
		pause := func(shard uint32) (*api.PauseCollectorResponse, error) {
			return r.Raw().PauseCollector(ctx, &api.PauseCollectorRequest{Shard: shard, Reason: reason})
		}
		cells := func(*api.PauseCollectorResponse) []any { return []any{"paused"} }
		paused, err := onEveryShard(ctx, r, pause, cells)
		if len(paused) == 0 {
			return err
		}
		// A node's count of the shards may be old. Shard 0 has counted all those that do not inherit its pause.
		_, errOfAdded := onShards(r, len(paused), int(paused[0].GetShards()), pause, cells)
		return errors.Join(err, errOfAdded)
	})
	cmd.Flags().StringVar(&reason, "reason", "paused by an operator", "what gc status will show")
	gcGroup.AddCommand(cmd)
}
