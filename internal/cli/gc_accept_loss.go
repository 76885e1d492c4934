package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

const acceptLossPlan = `
Missing layers: %d. They are dropped, with every snapshot, hold and name that rests on
them. "tidemark fsck" names them, and "tidemark why LAYER" shows what that is.
Objects that are unaccounted for: %d, with %s. They are deleted for good. If another
history of this catalog still exists, they are its snapshots, and may be under running VMs.`

func init() {
	cmd := &cobra.Command{
		Use:   "accept-loss",
		Short: "Give up missing layers, and delete objects that the catalog never issued",
		Long: `When the catalog and the bucket disagree, Tidemark drops and deletes nothing by
itself. After a salvage, the bucket has objects from the lost
commits, and lacks those that the lost commits deleted. Run fsck, which finds
them all, and then this. It shows what was found, and gives up only that.`,
		Example: `  tidemark fsck; tidemark gc accept-loss`,
		Args:    cobra.NoArgs,
	}
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		if _, err := r.Raw().Settle(ctx, &api.SettleRequest{}); err != nil {
			return err
		}
		r.heading("SHARD", "MISSING LAYERS", "UNACCOUNTED OBJECTS", "THEIR SIZE")
		shards, err := onEveryShard(ctx, r, func(shard uint32) (*api.Losses, error) {
			status, err := r.Raw().GetCollector(ctx, &api.GetCollectorRequest{Shard: shard})
			return status.GetLosses(), err
		}, func(l *api.Losses) []any {
			return []any{l.MissingLayers, l.UnaccountedObjects, byteCount(l.UnaccountedBytes)}
		})
		if err := errors.Join(err, r.table.Flush()); err != nil {
			return err
		}
		var total api.Losses
		for _, l := range shards {
			total.MissingLayers += l.MissingLayers
			total.UnaccountedObjects += l.UnaccountedObjects
			total.UnaccountedBytes += l.UnaccountedBytes
		}
		if total.MissingLayers+total.UnaccountedObjects == 0 {
			return nil
		}
		plan := fmt.Sprintf(acceptLossPlan, total.MissingLayers, total.UnaccountedObjects, byteCount(total.UnaccountedBytes))
		return r.confirmed(cmd, plan, func(ctx context.Context) error {
			if err := acceptLosses(ctx, r, shards); err != nil {
				return err
			}
			return awaitDrops(ctx, cmd, r)
		})
	})
	r.addYesFlag(cmd)
	gcGroup.AddCommand(cmd)
}

// acceptLosses goes round the shards until their findings stop falling. A layer that has come back
// still counts as missing on its descendants' shards, if those were asked before its own.
func acceptLosses(ctx context.Context, r *remote, shown []*api.Losses) error {
	left := slices.Clone(shown)
	for fell := true; fell; {
		fell = false
		for shard, before := range left {
			if before.MissingLayers+before.UnaccountedObjects == 0 {
				continue
			}
			if err := acceptLoss(ctx, r, uint32(shard), shown[shard]); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			status, err := r.Raw().GetCollector(ctx, &api.GetCollectorRequest{Shard: uint32(shard)})
			if err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			left[shard] = &api.Losses{MissingLayers: status.Losses.GetMissingLayers()}
			fell = fell || left[shard].MissingLayers < before.MissingLayers
		}
	}
	return nil
}

func acceptLoss(ctx context.Context, r *remote, shard uint32, shown *api.Losses) error {
	req := &api.AcceptLossRequest{Shard: shard, FoundBefore: shown.FoundBefore}
	for {
		reply, err := r.Raw().AcceptLoss(ctx, req)
		if err != nil || len(reply.Next) == 0 {
			return err
		}
		req.From = reply.Next
	}
}

func awaitDrops(ctx context.Context, cmd *cobra.Command, r *remote) error {
	settled, err := r.Raw().Settle(ctx, &api.SettleRequest{})
	if err != nil {
		return fmt.Errorf("waiting for the shards to drop what rests on those layers: %w", err)
	}
	for shard, s := range settled.Shards {
		fmt.Fprintf(cmd.ErrOrStderr(), "shard %d is settled, and dropped %s, %s, %s and %s\n", shard,
			english.Plural(int(s.Layers), "layer", ""), english.Plural(int(s.Snapshots), "snapshot", ""),
			english.Plural(int(s.Holds), "hold", ""), english.Plural(int(s.Names), "name", ""))
		status, err := r.Raw().GetCollector(ctx, &api.GetCollectorRequest{Shard: uint32(shard)})
		if err != nil {
			return fmt.Errorf("asking shard %d what is left to do, which tidemark status shows too: %w", shard, err)
		}
		for _, problem := range status.Problems {
			fmt.Fprintf(cmd.ErrOrStderr(), "shard %d: %s; %s\n", shard, problem.What, problem.Advice)
		}
	}
	return nil
}
