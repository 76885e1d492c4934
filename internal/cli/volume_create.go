package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "create NAME [FILE=SIZE]...",
		Short: "Make a volume of files that are full of zeros, and print their directory",
		Long: `Create starts a volume that has no snapshot yet. Zeros take no room, and more files
can be made in its directory later. A file called "memory" is treated as by open.`,
		Example: `  tidemark volume create vm1 memory=1GiB disk=8GiB
  cp rootfs.img $(tidemark volume create base)/disk`,
		Args: cobra.MinimumNArgs(1),
	}
	memory := addMemoryFlag(cmd)
	token := addRepeatFlag(cmd)
	grant := cmd.Flags().String("grant", "", "the `GRANT` from a scheduler, where hosts need one")
	callsAgent(cmd, shortTimeout, func(ctx context.Context, a *localAgent, args []string) error {
		files, err := parseSizes(args[1:])
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUsage, err)
		}
		resp, err := a.CreateVolume(ctx, &api.CreateVolumeRequest{Name: args[0], Files: files, Memory: memory(), Grant: *grant, Token: *token})
		if err != nil {
			return err
		}
		a.row(resp.Volume.Path)
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}

func parseSizes(args []string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for _, arg := range args {
		name, text, _ := strings.Cut(arg, "=")
		var size byteSize
		err := size.Set(text)
		if err != nil {
			return nil, fmt.Errorf("%q is not like disk=8GiB", arg)
		}
		if _, repeated := sizes[name]; repeated {
			return nil, fmt.Errorf("two files are named %s", name)
		}
		sizes[name] = int64(size)
	}
	return sizes, nil
}
