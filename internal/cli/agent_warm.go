package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "warm [SNAPSHOT|SANDBOX]",
		Short: "Fetch a snapshot into this host's cache, so that a later resume need not",
		Long: `Warm fetches the working set first, and then the files, up to a quarter of the cache.
It holds the snapshot only while it runs, and the cache may evict the bytes later.
Before you move a VM, warm a recent checkpoint on the next host.`,
		Example: `  tidemark agent warm python:3.13`,
		Args:    cobra.MaximumNArgs(1),
	}
	req := &api.WarmSnapshotRequest{}
	cmd.Flags().StringVar(&req.Grant, "grant", "", "a `GRANT` from a scheduler, which this uses up")
	cmd.Flags().BoolVar(&req.WorkingSetOnly, "working-set-only", false, "fetch only what a VM needs to wake up")
	req.Memory = cmd.Flags().String("memory", "memory", "the `FILE` that a VM will map as its memory")
	callsAgent(cmd, time.Hour, func(ctx context.Context, a *localAgent, args []string) error {
		if len(args) > 0 {
			req.Snapshot = args[0]
		}
		resp, err := a.WarmSnapshot(ctx, req)
		if err != nil {
			return err
		}
		a.row("fetched", byteCount(resp.FetchedBytes))
		if resp.LeftOutBytes > 0 {
			a.row("did not fit", byteCount(resp.LeftOutBytes))
		}
		return a.object(resp, nil)
	})
	agentCommand.AddCommand(cmd)
}
