package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "suspend NAME",
		Short: "Save a volume's VM, end it, close the volume, and print the snapshot's ID",
		Long: `Suspend pauses the VM, and kills its VMM only once its last checkpoint is durable.
If that checkpoint fails, the VM runs on. If the command or the agent dies, run it again.`,
		Example: `  tidemark volume suspend vm1 --firecracker /run/vm1.sock`,
		Args:    cobra.ExactArgs(1),
	}
	req := &api.CheckpointVolumeRequest{}
	complete := addSavingFlags(cmd, req)
	callsAgent(cmd, untilDone, func(ctx context.Context, a *localAgent, args []string) error {
		if err := complete(args[0]); err != nil {
			return err
		}
		resp, err := a.SuspendVolume(ctx, &api.SuspendVolumeRequest{Checkpoint: req})
		if err != nil {
			return err
		}
		a.row(resp.Snapshot)
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}
