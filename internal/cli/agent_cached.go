package cli

import (
	"errors"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:    fusedev.ReadCachedCommand + " FILE DEVICE INODE",
		Short:  "Read a file's cached pages for the agent",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(_ *cobra.Command, args []string) error {
			device, deviceErr := strconv.ParseUint(args[1], 10, 64)
			inode, inodeErr := strconv.ParseUint(args[2], 10, 64)
			if err := errors.Join(deviceErr, inodeErr); err != nil {
				return err
			}
			return fusedev.SendCached(os.Stdin, os.Stdout, args[0], device, inode)
		},
	})
}
