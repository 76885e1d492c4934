package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "open NAME [SNAPSHOT]",
		Short: "Make a snapshot's files appear in the agent's mount, and print their directory",
		Long: `Open returns at once, and the files' bytes are fetched as they are read. The files
can be written, and the snapshot does not change. It may even be deleted.

A file called "memory" is taken for a VM's memory. It is read-only, so that forks can
share its pages, and what is written to memory.diff beside it goes into the next
checkpoint's memory. To write to it like any other file, give --memory "".

Where hosts need grants, give --grant or --fork-of. Either says which snapshot to open.`,
		Example: `  tidemark volume open vm --sandbox acme/box
  tidemark volume open vm --sandbox acme/new --from python:latest
  tidemark volume open vm1 python:latest
  tidemark volume open fork1 $(tidemark volume checkpoint vm1)
  tidemark volume open vm2 --grant "$GRANT"
  tidemark volume open fork2 --fork-of vm2`,
		Args: cobra.RangeArgs(1, 2),
	}
	memory := addMemoryFlag(cmd)
	token := addRepeatFlag(cmd)
	vmm := cmd.Flags().String("vmm", "", "refuse a VM that was not saved by this release of a VMM, given as `NAME/VERSION`")
	// This lets a VM resume on a host that the check refuses needlessly, since a guest sees only what its CPU
	// model shows. That gain was not measured. It is off because a wrong resume ends in an illegal instruction,
	// perhaps hours later. Use it if you know that this host has all that the guest was shown. See "What fits" in
	// journal/qemu-checkpoints.md.
	force := cmd.Flags().Bool("force", false, "open it even if its VM does not fit this host's CPU")
	grant := cmd.Flags().String("grant", "", "the `GRANT` from a scheduler")
	forkOf := cmd.Flags().String("fork-of", "", "inherit the terms of this open `VOLUME`, and by default open its latest snapshot")
	sandbox := cmd.Flags().String("sandbox", "", "open the head of this `SANDBOX` in place of a snapshot, and become its one writer")
	source := cmd.Flags().String("from", "", "first create the sandbox from this snapshot or sandbox, which is the `SOURCE`")
	var ttl age
	cmd.Flags().Var(&ttl, "ttl", "with --from, have the cluster delete the sandbox after this long, once it has no writer")
	takeOver := cmd.Flags().Uint64("take-over", 0, "depose the sandbox's writer, if it has this `GENERATION`")
	durable := cmd.Flags().Bool("durable", false, "fail if this repeats an open whose place as the sandbox's writer has ended")
	callsAgent(cmd, shortTimeout, func(ctx context.Context, a *localAgent, args []string) error {
		req := &api.OpenVolumeRequest{Name: args[0], Memory: memory(), Vmm: *vmm, Force: *force, Grant: *grant, ForkOf: *forkOf, Token: *token}
		req.Sandbox = *sandbox
		req.Source = *source
		req.TtlMs = time.Duration(ttl).Milliseconds()
		req.TakeOver = *takeOver
		req.Durable = *durable
		if len(args) > 1 {
			req.Snapshot = args[1]
		}
		resp, err := a.OpenVolume(ctx, req)
		if err != nil {
			return err
		}
		a.row(resp.Volume.Path)
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}
