package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func init() {
	create := &cobra.Command{
		Use:   "create NAMESPACE/NAME [SNAPSHOT]",
		Short: "Create a sandbox that starts from a snapshot",
		Long: `The sandbox keeps the snapshot's layers, so the snapshot may be deleted. With no
snapshot, it is empty until "push --sandbox" or "volume checkpoint --save-as" fills it.
Running the command again succeeds, until the sandbox has a checkpoint.`,
		Example: `  tidemark sandbox create acme/box python:latest`,
		Args:    cobra.RangeArgs(1, 2),
	}
	createsSandbox(create, func(args []string) (names []string, source string) { return args[:1], append(args, "")[1] })

	fork := &cobra.Command{
		Use:   "fork SANDBOX NAMESPACE/NAME...",
		Short: "Create a sandbox that starts from another's last checkpoint",
		Long: `Fork copies no bytes, and does not disturb the original's writer. To fork an earlier
checkpoint, give its snapshot in place of the sandbox.

It takes up to 1,000 new names, which all start from the same checkpoint. Each succeeds or fails by itself.`,
		Example: `  tidemark sandbox fork acme/box acme/experiment
  tidemark sandbox fork acme/box acme/try-{1..100}`,
		Args: cobra.RangeArgs(2, 1+api.MaxSandboxes),
	}
	createsSandbox(fork, func(args []string) (names []string, source string) { return args[1:], args[0] })
	sandboxGroup.AddCommand(create, fork)
}

func createsSandbox(cmd *cobra.Command, parse func(args []string) (names []string, source string)) {
	var ttl age
	cmd.Flags().Var(&ttl, "ttl", "have the cluster delete the sandbox after this long, such as 12h or 30d, once it has no writer")
	labels := cmd.Flags().StringToString("label", nil, "a `NAME=VALUE` to give the sandbox; repeat it for more")
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		names, source := parse(args)
		o := client.SandboxOptions{Source: source, TTL: time.Duration(ttl), Labels: *labels}
		if len(names) == 1 {
			return r.printSandbox(r.CreateSandbox(ctx, names[0], o))
		}
		results, err := r.CreateSandboxes(ctx, names, o)
		if err != nil {
			return err
		}
		return printResults(names, results, func(i int, box *api.Sandbox) error {
			r.row(names[i], box.Id)
			return r.object(box, nil)
		})
	})
}
