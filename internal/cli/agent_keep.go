package cli

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/agent/supervisor"
)

func init() {
	cmd := &cobra.Command{
		Use:   "keep --state DIR",
		Short: "Keep an agent's mount alive while the agent restarts, where there is no systemd",
		Long: `Keep holds a copy of the mount's descriptor, and does nothing else. If both of the agent's
processes die, its VMs then wait for the next agent, where they would otherwise be lost.
Run it apart from the agent, as in another container. It needs Linux 5.6, CAP_SYS_PTRACE
and the agent's PID namespace.`,
		Example: "  tidemark agent keep --state /var/lib/tidemark-agent",
		Args:    cobra.NoArgs,
	}
	state := cmd.Flags().String("state", "", "the agent's state `directory`")
	cobra.CheckErr(cmd.MarkFlagRequired("state"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return supervisor.Keep(cmd.Context(), *state, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	}
	agentCommand.AddCommand(cmd)
}
