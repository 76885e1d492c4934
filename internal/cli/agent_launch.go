package cli

import (
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/agent/machine"
)

func init() {
	cmd := &cobra.Command{
		Use:   "launch --state DIR",
		Short: "Start the VMs of an agent that runs in another container",
		Long: `Launch starts each VMM that an agent with --launcher asks for, and does nothing else. The VMs
then have this container's programs and limits, and outlive the agent's. It needs the agent's
PID namespace, and its --state and --mount at the same paths.`,
		Example: "  tidemark agent launch --state /var/lib/tidemark-agent",
		Args:    cobra.NoArgs,
	}
	state := cmd.Flags().String("state", "", "the agent's state `directory`")
	cobra.CheckErr(cmd.MarkFlagRequired("state"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return machine.ServeLaunches(cmd.Context(), *state) }
	agentCommand.AddCommand(cmd)
}
