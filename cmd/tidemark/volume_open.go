package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "open NAME SNAPSHOT",
		Short: "Make a snapshot's files appear in the agent's mount, and print their directory",
		Long: `Open returns at once, and the files' bytes are fetched as they are read. The files
can be written, and the snapshot does not change. It may even be deleted.

A file called "memory" is taken for a VM's memory. It is read-only, so that forks can
share its pages, and what is written to memory.diff beside it goes into the next
checkpoint's memory. To write to it like any other file, give --memory "".`,
		Example: `  tidemark volume open vm1 python:latest
  tidemark volume open fork1 $(tidemark volume checkpoint vm1)`,
		Args: cobra.ExactArgs(2),
	}
	memory := namesMemory(cmd)
	vmm := cmd.Flags().String("vmm", "", "refuse a VM that was not saved by this release of a VMM, given as `NAME/VERSION`")
	force := cmd.Flags().Bool("force", false, "open it even if its VM does not fit this host's CPU")
	callsAgent(cmd, briefly, func(ctx context.Context, a *localAgent, args []string) error {
		resp, err := a.OpenVolume(ctx, &api.OpenVolumeRequest{Name: args[0], Snapshot: args[1], Memory: memory(), Vmm: *vmm, Force: *force})
		if err != nil {
			return err
		}
		a.row(resp.Volume.Path)
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}
