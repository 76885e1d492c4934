package cli

import (
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	volumeGroup.AddCommand(volumeAttach(), setPaused(true, &cobra.Command{
		Use:   "pause NAME",
		Short: "Pause a volume's VM until it is unpaused",
		Long: `Pause waits for any capture of the VM. No checkpoint, failed suspension or restart of
the agent then lets the VM go on. The agent must have started or attached the VM.`,
		Example: `  tidemark volume pause vm1 && tidemark volume checkpoint vm1 --last`,
	}), setPaused(false, &cobra.Command{
		Use:     "unpause NAME",
		Short:   "Let a volume's paused VM go on",
		Long:    "It is refused while the volume is being suspended.",
		Example: `  tidemark volume unpause vm1`,
	}))
}

func setPaused(paused bool, cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	callsAgent(cmd, untilDone, func(ctx context.Context, a *localAgent, args []string) error {
		resp, err := a.SetVmPaused(ctx, &api.SetVmPausedRequest{Name: args[0], Paused: paused})
		if err != nil {
			return err
		}
		return a.object(resp, nil)
	})
	return cmd
}

func volumeAttach() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "attach NAME (--firecracker SOCKET | --qmp SOCKET)",
		Short: "Say that a VM which is running already is a volume's",
		Long: `Attach is for a VM that neither "volume qemu" nor "volume firecracker" has started.
The agent takes your word, unless the VM is known to be another volume's. A VM needs this
to be paused through the agent, or to be saved if it writes no file of its volume.`,
		Example: `  tidemark volume attach vm1 --firecracker /run/vm1.sock`,
		Args:    cobra.ExactArgs(1),
	}
	qmp := cmd.Flags().String("qmp", "", "the `socket` of a QEMU's monitor that no other program keeps open")
	firecracker := cmd.Flags().String("firecracker", "", "a Firecracker's API `socket`")
	directory := cmd.Flags().String("firecracker-dir", "", "the `directory` in which a jailed Firecracker sees the volume")
	cmd.MarkFlagsOneRequired("qmp", "firecracker")
	cmd.MarkFlagsMutuallyExclusive("qmp", "firecracker")
	callsAgent(cmd, shortTimeout, func(ctx context.Context, a *localAgent, args []string) error {
		socket, err := filepath.Abs(*qmp + *firecracker)
		if err != nil {
			return err
		}
		req := &api.AttachVmRequest{Name: args[0], Vmm: &api.AttachVmRequest_Qemu{Qemu: &api.Qemu{Socket: socket}}}
		if *firecracker != "" {
			req.Vmm = &api.AttachVmRequest_Firecracker{Firecracker: &api.Firecracker{Socket: socket, Directory: *directory}}
		}
		resp, err := a.AttachVm(ctx, req)
		if err != nil {
			return err
		}
		return a.object(resp, nil)
	})
	return cmd
}
