package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	agentCommand.AddCommand(
		cordonCommand("cordon", "Make this host refuse new volumes, even after a reboot", true),
		cordonCommand("uncordon", "Let this host take new volumes again", false),
	)
}

func cordonCommand(verb, short string, cordoned bool) *cobra.Command {
	cmd := &cobra.Command{Use: verb, Short: short, Example: "  tidemark agent " + verb, Args: cobra.NoArgs}
	callsAgent(cmd, shortTimeout, func(ctx context.Context, a *localAgent, _ []string) error {
		resp, err := a.SetCordon(ctx, &api.SetCordonRequest{Cordoned: cordoned})
		if err != nil {
			return err
		}
		a.row(verb + "ed")
		return a.object(resp, nil)
	})
	return cmd
}
