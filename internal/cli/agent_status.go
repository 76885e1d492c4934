package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Show how this host's agent is, and exit with 1 if it has problems",
		Example: `  tidemark agent status --agent /var/lib/tidemark-agent/agent.sock`,
		Args:    cobra.NoArgs,
	}
	callsAgent(cmd, shortTimeout, func(ctx context.Context, a *localAgent, _ []string) error {
		status, err := a.GetAgentStatus(ctx, &api.GetAgentStatusRequest{})
		if err != nil {
			return err
		}
		a.row("version", status.Version)
		a.row("holder", status.Holder)
		a.row("mount", status.Mount)
		a.row("volumes", status.Volumes)
		if status.Cordoned {
			a.row("cordoned", "it takes no new volumes")
		}
		a.row("server", status.ServerPid)
		a.row("memory", byteCount(status.ResidentBytes))
		a.row("fetched", byteCount(status.BytesFromStore)+" from the store")
		if status.PeerAddress != "" {
			a.row("peers", fmt.Sprintf("%s fetched, and %s served at %s", byteCount(status.BytesFromPeers), byteCount(status.BytesToPeers), status.PeerAddress))
		}
		for _, lack := range status.Lacks {
			a.row("\n" + lack)
		}
		for _, w := range status.Waits {
			a.row("\n" + lastingOf(w).String())
		}
		for _, problem := range status.Problems {
			a.row(styled{red, "\nPROBLEM: " + problem.What})
			a.row(problem.Advice)
		}
		err = a.object(status, nil)
		if err == nil && len(status.Problems) > 0 {
			return errors.New("the agent has problems")
		}
		return err
	})
	agentCommand.AddCommand(cmd)
}
