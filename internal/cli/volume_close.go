package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "close NAME",
		Short: "Remove a volume that has been saved",
		Long: `Close removes a volume's directory and releases its holds. Its snapshots stay.
It is refused while a VM runs on the volume, or if anything has been written since
the last checkpoint, unless you give --discard.`,
		Example: `  tidemark volume close vm1
  tidemark volume close scratch --discard`,
		Args: cobra.ExactArgs(1),
	}
	// This ends a volume without the time of a checkpoint. It is off because the volume may have the only copy
	// of its writes. Use it for a volume whose work you do not want. See journal/closing-a-volume.md.
	discard := cmd.Flags().Bool("discard", false, "close it even under a running VM, and lose what was written since its last checkpoint")
	callsAgent(cmd, shortTimeout, func(ctx context.Context, a *localAgent, args []string) error {
		resp, err := a.CloseVolume(ctx, &api.CloseVolumeRequest{Name: args[0], Discard: *discard})
		if err != nil {
			return err
		}
		if resp.WasOpen {
			a.row("closed " + args[0])
		} else {
			a.row("there was no volume " + args[0])
		}
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}
