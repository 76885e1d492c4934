package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

// addSavingFlags gives cmd the flags of all commands that take checkpoints. The function completes req from them, and from the volume's name.
func addSavingFlags(cmd *cobra.Command, req *api.CheckpointVolumeRequest) func(name string) error {
	flags := cmd.Flags()
	qmp := flags.String("qmp", "", "capture the QEMU at this `socket`; one that \"volume qemu\" has started is captured anyway")
	noVM := flags.Bool("no-vm", false, "leave the VM out, so that the snapshot is one to boot from")
	// This lets a caller save a VM by its own means, which is not a gain that was measured. It is off because
	// memory that does not match the disks corrupts the guest. Use it if you have made them match, or if the files
	// are no VM's. See journal/operators-mistakes.md and
	// journal/bugs/a-state-of-another-name-was-paired-with-a-newer-disk.md.
	flags.BoolVar(&req.AsIs, "as-is", false, "take a VM's memory and state as they are, because you have made them match the disks")
	flags.StringVar(&req.Namespace, "namespace", "", `where to list it (default: its sandbox's or its grant's, or else "default", whatever it was opened from)`)
	flags.StringToStringVar(&req.Labels, "label", nil, "a `NAME=VALUE` to attach; repeat it for more")
	ttl := addTTLFlag(cmd)
	firecracker := &api.Firecracker{}
	flags.StringVar(&firecracker.Socket, "firecracker", "", "pause the Firecracker at this API `socket`, take a diff, and resume it before the upload")
	flags.StringVar(&firecracker.Directory, "firecracker-dir", "", "the `directory` in which a jailed Firecracker sees the volume")
	cmd.MarkFlagsMutuallyExclusive("qmp", "no-vm", "firecracker", "as-is")
	return func(name string) error {
		req.Name = name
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
		return nil
	}
}
