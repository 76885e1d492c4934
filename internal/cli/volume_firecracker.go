package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/firecracker"
)

// firecrackerHolder is a process that the agent's server leaves beside a Firecracker whose pause waits for the store.
var firecrackerHolder = &cobra.Command{
	Use:    firecracker.HoldCommand + " PID",
	Short:  "Keep a Firecracker from giving up on its processors",
	Hidden: true,
	Args:   cobra.ExactArgs(1),
	RunE: func(_ *cobra.Command, args []string) error {
		pid, err := strconv.Atoi(args[0])
		if err != nil {
			return err
		}
		return firecracker.Hold(pid)
	},
}

func init() {
	req := &api.AttachFirecrackerRequest{Firecracker: &api.Firecracker{}}
	cmd := &cobra.Command{
		Use:   "firecracker NAME SOCKET",
		Short: "Attach a new Firecracker to a volume, and resume the volume's VM in it",
		Long: `Firecracker attaches the agent to a Firecracker that has no VM yet, so that checkpoints
copy only what has changed. Start Firecracker in the volume's directory. If the volume has
a saved VM, that is loaded and resumed. Otherwise configure and boot one afterwards.`,
		Example: `  (cd $VOLUME && exec firecracker --api-sock /run/vm1.sock) </dev/null &
  tidemark volume firecracker vm1 /run/vm1.sock`,
		Args: cobra.ExactArgs(2),
	}
	flags := cmd.Flags()
	flags.StringVar(&req.Firecracker.Directory, "firecracker-dir", "", "the `directory` in which a jailed Firecracker sees the volume")
	flags.BoolVar(&req.Paused, "paused", false, "leave the VM paused once it is loaded")
	flags.StringVar(&req.LoadOptions, "load-options", "", "a `JSON` object with more fields for Firecracker's request to load, such as network_overrides")
	// See --force in volume_qemu.go for what this gains, why it is off and when to use it.
	flags.BoolVar(&req.Force, "force", false, "load the VM even if another release of Firecracker, or another CPU, has saved it")
	callsAgent(cmd, shortTimeout, func(ctx context.Context, a *localAgent, args []string) (err error) {
		req.Name = args[0]
		req.Firecracker.Socket, err = filepath.Abs(args[1])
		if err != nil {
			return err
		}
		resp, err := a.AttachFirecracker(ctx, req)
		if err != nil {
			return err
		}
		if resp.Untracked != "" {
			fmt.Fprintf(os.Stderr, "Checkpoints will copy all that this VM has written: %s.\n", resp.Untracked)
		}
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd, firecrackerHolder)
}
