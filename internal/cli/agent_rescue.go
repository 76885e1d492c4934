package cli

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:    fusedev.RescueCommand + " FILE DEVICE INODE PERMIT",
		Short:  "Write a file's cached pages back again for the agent",
		Hidden: true,
		Args:   cobra.ExactArgs(4),
		RunE: func(_ *cobra.Command, args []string) error {
			device, deviceErr := strconv.ParseUint(args[1], 10, 64)
			inode, inodeErr := strconv.ParseUint(args[2], 10, 64)
			if err := errors.Join(deviceErr, inodeErr); err != nil {
				return err
			}
			return fusedev.RunRescue(args[0], device, inode, args[3])
		},
	})
}
