package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "extend NAME GRANT",
		Short: "Give a volume the terms of a new grant, and print their deadline",
		Long: `Extend lets a volume be checkpointed beyond its grant's deadline, or after that was
revoked. The new grant must have its namespace and labels, and need name no snapshot.`,
		Example: `  tidemark volume extend vm1 "$GRANT"`,
		Args:    cobra.ExactArgs(2),
	}
	callsAgent(cmd, shortTimeout, func(ctx context.Context, a *localAgent, args []string) error {
		resp, err := a.ExtendVolume(ctx, &api.ExtendVolumeRequest{Name: args[0], Grant: args[1]})
		if err != nil {
			return err
		}
		a.row(timeOf(resp.Volume.GetTerms().GetDeadlineUnixMs()))
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}
