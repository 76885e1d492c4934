package cli

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	req := &api.CheckpointVolumeRequest{}
	cmd := &cobra.Command{
		Use:   "checkpoint NAME",
		Short: "Publish a volume's files as a snapshot, and print its ID once it is durable",
		Long: `Checkpoint takes all files of a volume at one instant, and uploads what has changed.
The volume stays open, and can be written meanwhile. If a checkpoint fails, nothing is
lost: the next one has the same changes.`,
		Example: `  tidemark volume checkpoint vm1 --label sandbox=17
  tidemark volume checkpoint vm1 --last && kill $VM && tidemark volume close vm1`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	qmp := flags.String("qmp", "", "capture the QEMU at this `socket`; one that \"volume qemu\" has started is captured anyway")
	noVM := flags.Bool("no-vm", false, "leave the VM out, so that the snapshot is one to boot from")
	// This lets a caller save a VM by its own means, which is not a gain that was measured. It is off because
	// memory that does not match the disks corrupts the guest. Use it if you have made them match, or if the files
	// are no VM's. See journal/operators-mistakes.md and
	// journal/bugs/a-state-of-another-name-was-paired-with-a-newer-disk.md.
	flags.BoolVar(&req.AsIs, "as-is", false, "take a VM's memory and state as they are, because you have made them match the disks")
	// This lets a volume be checkpointed again after its mount has ended, which is not a gain that was measured.
	// It is off because the snapshot may be torn. Use it once, after you have checked the files, and never in a
	// script. See journal/bugs/dirty-pages-die-with-the-mount.md.
	flags.BoolVar(&req.AcceptLoss, "accept-loss", false, "take the files although the end of the agent's mount or server may have lost stores to their shared mappings")
	flags.StringVar(&req.Namespace, "namespace", "", `where to list it (default "default")`)
	flags.StringToStringVar(&req.Labels, "label", nil, "a `NAME=VALUE` to attach; repeat it for more")
	// See volume.PublishOptions.Last for what this gains, and when to turn it on.
	flags.BoolVar(&req.Last, "last", false, "the volume is about to leave this host, so merge its layers first if they need it; its VM must be paused")
	// See layer.Input.Gather for what this gains, and when to turn it on.
	flags.BoolVar(&req.Template, "template", false, "many hosts will resume the snapshot, so store all of its VM's working set together")
	flags.StringVar(&req.Token, "token", "", "any new `string`; running the command again with it prints the same snapshot")
	flags.StringVar(&req.SaveAs, "save-as", "", "make it the first checkpoint of this new `SANDBOX`, which the volume writes from then on")
	ttl := addTTLFlag(cmd)
	firecracker := &api.Firecracker{}
	flags.StringVar(&firecracker.Socket, "firecracker", "", "pause the Firecracker at this API `socket`, take a diff, and resume it before the upload")
	flags.StringVar(&firecracker.Directory, "firecracker-dir", "", "the `directory` in which a jailed Firecracker sees the volume")
	cmd.MarkFlagsMutuallyExclusive("qmp", "no-vm", "firecracker", "as-is")
	callsAgent(cmd, untilDone, func(ctx context.Context, a *localAgent, args []string) error {
		req.Name = args[0]
		req.TtlMs = ttl.milliseconds()
		if *qmp != "" {
			socket, err := filepath.Abs(*qmp)
			if err != nil {
				return err
			}
			req.Vmm = &api.CheckpointVolumeRequest_Qemu{Qemu: &api.Qemu{Socket: socket}}
		}
		if *noVM {
			req.Vmm = &api.CheckpointVolumeRequest_NoVm{NoVm: &api.NoVm{}}
		}
		if firecracker.Socket != "" || firecracker.Directory != "" {
			socket, err := filepath.Abs(firecracker.Socket)
			if err != nil || firecracker.Socket == "" {
				return fmt.Errorf("%w: give Firecracker's socket with --firecracker", ErrUsage)
			}
			firecracker.Socket = socket
			req.Vmm = &api.CheckpointVolumeRequest_Firecracker{Firecracker: firecracker}
		}
		resp, err := a.CheckpointVolume(ctx, req)
		if err != nil {
			return err
		}
		a.row(resp.Snapshot.Id)
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}
