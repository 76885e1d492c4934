package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	req := &api.CheckpointVolumeRequest{}
	cmd := &cobra.Command{
		Use:   "capture NAME",
		Short: "Take a checkpoint without waiting for the bucket, and print a token for \"volume wait\"",
		Long: `Capture takes all files of a volume at one instant, and ends as soon as later writes
cannot get into that checkpoint. The agent then uploads it, in order, through outages
and its own restarts. It is not saved until "volume wait" prints its snapshot: a crash
of the machine loses it.`,
		Example: `  step=$(tidemark volume capture vm1)
  tidemark volume wait vm1 "$step"`,
		Args: cobra.ExactArgs(1),
	}
	complete := addSavingFlags(cmd, req)
	addVolumeIDFlag(cmd, req)
	cmd.Flags().StringVar(&req.Token, "token", "", "any new `string`; running the command again with it captures nothing more")
	callsAgent(cmd, untilDone, func(ctx context.Context, a *localAgent, args []string) error {
		if err := complete(args[0]); err != nil {
			return err
		}
		resp, err := a.CaptureVolume(ctx, &api.CaptureVolumeRequest{Checkpoint: req})
		if err != nil {
			return err
		}
		a.row(resp.Token)
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}

func init() {
	cmd := &cobra.Command{
		Use:     "wait NAME TOKEN",
		Short:   "Wait until a capture is durable, and print its snapshot's ID",
		Example: `  tidemark volume wait vm1 "$(tidemark volume capture vm1)"`,
		Args:    cobra.ExactArgs(2),
	}
	callsAgent(cmd, untilDone, func(ctx context.Context, a *localAgent, args []string) error {
		resp, err := a.AwaitCapture(ctx, &api.AwaitCaptureRequest{Name: args[0], Token: args[1]})
		if err != nil {
			return err
		}
		a.row(resp.Snapshot.Id)
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}
