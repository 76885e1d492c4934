package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "close NAME",
		Short: "Drop a volume, with all that was written since its last checkpoint",
		Long: `Close removes a volume's directory and releases its holds. Its snapshots stay.
Stop its VM first: a process can go on reading the memory file that it has mapped,
but not the other files.`,
		Example: `  tidemark volume close vm1`,
		Args:    cobra.ExactArgs(1),
	}
	callsAgent(cmd, shortTimeout, func(ctx context.Context, a *localAgent, args []string) error {
		resp, err := a.CloseVolume(ctx, &api.CloseVolumeRequest{Name: args[0]})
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
