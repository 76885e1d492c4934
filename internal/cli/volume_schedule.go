package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "schedule NAME --every INTERVAL",
		Short: "Have the agent take a volume's checkpoints at an interval",
		Long: `Schedule replaces the volume's schedule, which lasts until the volume is closed.
A volume with neither a VMM nor changes is skipped. "agent status" shows a failure.`,
		Example: `  tidemark volume schedule vm1 --every 60s`,
		Args:    cobra.ExactArgs(1),
	}
	req := &api.CheckpointVolumeRequest{}
	complete := addSavingFlags(cmd, req)
	var every age
	cmd.Flags().Var(&every, "every", "the `interval`, of at least 1s; 0 ends the schedule")
	cobra.CheckErr(cmd.MarkFlagRequired("every"))
	callsAgent(cmd, shortTimeout, func(ctx context.Context, a *localAgent, args []string) error {
		if err := complete(args[0]); err != nil {
			return err
		}
		resp, err := a.ScheduleCheckpoints(ctx, &api.ScheduleCheckpointsRequest{Checkpoint: req, EveryMs: every.milliseconds()})
		if err != nil {
			return err
		}
		if every == 0 {
			a.row(args[0] + " has no schedule")
		} else {
			a.row(args[0] + " is saved every " + every.String())
		}
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}
