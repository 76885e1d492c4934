package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
)

// qemuOpener is the process that `volume qemu` leaves beside a QEMU before 8.2, or one with a balloon.
var qemuOpener = &cobra.Command{
	Use:    "qemu-opener MEMORY",
	Short:  "Open a memory file for QEMU",
	Hidden: true,
	Args:   cobra.ExactArgs(1),
	RunE: func(cmd *cobra.Command, args []string) error {
		return vmm.RunOpener(args[0], vmm.Balloon(cmd.Flag("balloon").Value.String()))
	},
}

// sharedQEMUOpener is qemuOpener for all QEMUs that one server of the agent starts.
var sharedQEMUOpener = &cobra.Command{
	Use:    "shared-qemu-opener",
	Short:  "Open memory files for the QEMUs that the agent starts",
	Hidden: true,
	Args:   cobra.NoArgs,
	RunE:   func(*cobra.Command, []string) error { return vmm.RunSharedOpener() },
}

func init() {
	req := &api.PrepareQemuRequest{}
	cmd := &cobra.Command{
		Use:   "qemu NAME -- PROGRAM [ARGUMENT]...",
		Short: "Run QEMU on a volume, and resume the VM that is saved in it",
		Long: `This command becomes QEMU. It adds the arguments for the VM's memory, for a monitor
through which checkpoints reach the VM, and for its saved state. If the volume has no
state, the VM boots. On q35 and pc it also adds a generation ID, which makes each
fork reseed its randomness.

Describe the machine with the same arguments each time, but leave out -m. The volume's
memory file sets the size. docs/how-to/qemu.md is the guide.`,
		Example: `  DIR=$(tidemark volume open vm1 python:latest)
  tidemark volume qemu vm1 -- qemu-system-x86_64 -M microvm -nodefaults -nographic \
    -kernel vmlinux -drive id=disk,if=none,format=raw,file=$DIR/disk -device virtio-blk-device,drive=disk`,
		Args: cobra.MinimumNArgs(2),
	}
	// This lets a VM resume after an upgrade of QEMU or on another CPU, a gain that was not measured. It is off
	// because the guest may then fail, perhaps hours later. Use it once you have tried that pair of releases or
	// CPUs. See "What fits" in journal/qemu-checkpoints.md, which covers the check of the CPU.
	cmd.Flags().BoolVar(&req.Force, "force", false, "resume the VM even if another release of QEMU, or another CPU, has saved it")
	cmd.Flags().Uint64Var(&req.Id, "id", 0, "run only on the volume with this `ID`, and not on a later one of the same name")
	callsAgent(cmd, shortTimeout, func(ctx context.Context, a *localAgent, args []string) error {
		program, err := exec.LookPath(args[1])
		if err != nil {
			return err
		}
		req.Name = args[0]
		cache, _ := os.UserCacheDir() // without one, QEMU is asked each time
		req.Version, err = vmm.RememberedQEMUVersion(exec.CommandContext(ctx, program), cache)
		if err != nil {
			return err
		}
		resp, lock, err := a.reserveForQEMU(ctx, req)
		if err != nil {
			return err
		}
		defer lock.Close()
		if resp.State != "" && !resp.HasGenerationId {
			fmt.Fprintln(cmd.ErrOrStderr(), "This VM was saved with no record of a generation ID, so assume that it shares its randomness with its other forks. "+
				"Refresh it, or boot it on q35 or pc. See docs/how-to/forks.md.")
		}
		launch := vmm.Launch{
			Memory: resp.Memory, MemorySize: resp.MemoryBytes, QMP: resp.Socket, State: resp.State,
			Version: req.Version, Opener: []string{"/proc/self/exe", "volume", qemuOpener.Name(), resp.Memory}, Lock: lock,
		}
		return launch.Exec(program, args[2:])
	})
	qemuOpener.Flags().String("balloon", "", "which pages QEMU's balloon may free")
	volumeGroup.AddCommand(cmd, qemuOpener, sharedQEMUOpener)
}

// reserveForQEMU is PrepareQemu, and also returns a lock that keeps other QEMUs off the volume.
func (a *localAgent) reserveForQEMU(ctx context.Context, req *api.PrepareQemuRequest) (*api.PrepareQemuResponse, *os.File, error) {
	first, err := a.PrepareQemu(ctx, req)
	if err != nil {
		return nil, nil, err
	}
	lock, err := vmm.LockMonitor(first.Socket)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, nil, fmt.Errorf("%w: QEMU is running on volume %s, or is about to; for another VM, open another volume", api.AlreadyExists, req.Name)
	}
	if err != nil {
		return nil, nil, err
	}
	// Another QEMU may have run and changed the disks before we got the lock, so the agent must check again.
	resp, err := a.PrepareQemu(ctx, req)
	if err == nil && resp.Socket != first.Socket {
		err = fmt.Errorf("%w: volume %s has been closed, and another volume has its name now", api.NotFound, req.Name)
	}
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return resp, lock, nil
}
