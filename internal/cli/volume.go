package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client/agentclient"
)

var volumeGroup = commandGroup("volume", "Use snapshots as writable files, through this host's agent")

// A localAgent is what a command that talks to this host's agent works with.
type localAgent struct {
	*agentclient.Client
	printer
}

// callsAgent gives cmd the common flags, and makes it call run with a client.
func callsAgent(cmd *cobra.Command, timeout time.Duration, run func(ctx context.Context, a *localAgent, args []string) error) {
	a := &localAgent{}
	flags := cmd.Flags()
	socket := flags.String("agent", "", "the agent's `socket`, its state directory, or the URL of its --listen (default $TIDEMARK_AGENT)")
	flags.DurationVar(&timeout, "timeout", timeout, "how long to keep trying; 0 is until done")
	flags.BoolVar(&a.json, "json", false, "print JSON, one object on each line")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		path := cmp.Or(*socket, os.Getenv("TIDEMARK_AGENT"))
		if path == "" {
			return fmt.Errorf("%w: name the agent's socket with --agent or TIDEMARK_AGENT", ErrUsage)
		}
		var err error
		a.Client, err = agentAt(path)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUsage, err)
		}
		defer a.Close()
		a.open(cmd.OutOrStdout())
		defer a.tellWaits()()
		ctx := cmd.Context()
		if timeout != untilDone {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		return errors.Join(run(ctx, a, args), a.table.Flush())
	}
}

func agentAt(where string) (*agentclient.Client, error) {
	if !strings.Contains(where, "://") {
		return agentclient.New(where), nil
	}
	remote := agentclient.Remote{URL: where, APIKey: os.Getenv("TIDEMARK_API_KEY"), Authority: os.Getenv("TIDEMARK_AUTHORITY")}
	if remote.APIKey == "" || remote.Authority == "" {
		return nil, errors.New("set TIDEMARK_API_KEY and TIDEMARK_AUTHORITY to call a remote agent")
	}
	return agentclient.NewRemote(remote)
}

// addRepeatFlag gives cmd the flag --token, for a command that opens a volume.
func addRepeatFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("token", "", "any new `string`; running the command again with it prints the same volume, where it would otherwise be refused")
}

// addMemoryFlag gives cmd the flag --memory. The function returns nil if it was not given.
func addMemoryFlag(cmd *cobra.Command) func() *string {
	name := cmd.Flags().String("memory", "memory", "the `file` that a VM will map, which is read-only; \"\" makes every file writable")
	cobra.CheckErr(cmd.Flags().SetAnnotation("memory", mayBeEmpty, []string{"true"}))
	return func() *string {
		if cmd.Flags().Changed("memory") {
			return name
		}
		return nil
	}
}
