package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
)

func init() {
	group := commandGroup("node", "Take nodes out of service, and put them back")
	group.AddCommand(mayStopCommand())
	add := func(duty api.Duty, done string, cmd *cobra.Command) {
		cmd.Args = cobra.ExactArgs(1)
		cmd.Example = "  tidemark node " + cmd.Name() + " http://catalog-1:7401"
		newRemote(cmd, untilDone, func(ctx context.Context, r *remote, args []string) error {
			reply, err := setDuty(ctx, cmd, r, &api.SetNodeDutyRequest{Node: args[0], Duty: duty})
			if err != nil {
				return err
			}
			r.row(args[0] + done)
			return r.object(reply, nil)
		})
		group.AddCommand(cmd)
	}
	add(api.Duty_DUTY_DRAINING, " has no replicas", &cobra.Command{
		Use:   "drain URL",
		Short: "Move a node's replicas to the others",
		Long: `Drain waits until the node has no replica. Each is first copied to another node,
if there is one to spare. The node goes on answering calls, and takes no replica
until undrain, even if it restarts. Ctrl-C ends the wait, and not the drain.`,
	})
	add(api.Duty_DUTY_REMOVED, " is removed; turn it off, and delete its dir", &cobra.Command{
		Use:   "remove URL",
		Short: "Drain a node, dead or alive, and have the cluster forget it",
		Long: `Remove drains the node, and then takes it off the list of nodes. A founder can be
removed too. It stays in every node's founders, so give later nodes a join list.`,
	})
	add(api.Duty_DUTY_IN_SERVICE, " is in service", &cobra.Command{
		Use:   "undrain URL",
		Short: "Let a drained or removed node take replicas again",
	})
}

// setDuty repeats the order until it has been carried out, so that it does not
// depend on the one node that heard it first.
func setDuty(ctx context.Context, cmd *cobra.Command, r *remote, order *api.SetNodeDutyRequest) (*api.SetNodeDutyResponse, error) {
	for told := []uint32(nil); ; {
		call, cancel := context.WithTimeout(ctx, shortTimeout)
		reply, err := r.Raw().SetNodeDuty(call, order)
		cancel()
		if err != nil || len(reply.Shards) == 0 || order.Duty == api.Duty_DUTY_IN_SERVICE {
			return reply, err
		}
		if !slices.Equal(reply.Shards, told) {
			told = reply.Shards
			fmt.Fprintln(cmd.ErrOrStderr(), "waiting for the replicas of shards", told)
		}
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			return nil, fmt.Errorf("the node is still draining: %w", ctx.Err())
		}
	}
}
