package cli

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
)

func init() {
	cmd := &cobra.Command{
		Use:   "restore SNAPSHOT|SANDBOX|LAYER|HOLD DIR [NAME...]",
		Short: "Write a snapshot's files into a directory",
		Long: `Restore merges the snapshot's chain into DIR/NAME for each of its files, or for
those that are named. The files are sparse, and none is moved into place until
all are verified and on disk.`,
		Example: `  tidemark restore $SNAPSHOT /srv/vm1
  tidemark restore $SNAPSHOT /srv/vm1 memory state`,
		Args: cobra.MinimumNArgs(2),
	}
	asIs := cmd.Flags().Bool("as-is", false, "restore even if a saved VM in DIR may not match the files beside it")
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, args []string) error {
		host, err := r.ownHost(ctx)
		if err != nil {
			return err
		}
		pin := host.PinAny
		if client.IsSandbox(args[0]) {
			pin = host.PinSandbox
		}
		hold, err := pin(ctx, args[0])
		if err != nil {
			return err
		}
		progress, erase := progressBars()
		images, err := files.Restore(ctx, hold, args[1], files.RestoreOptions{Names: args[2:], Progress: progress, AsIs: *asIs})
		erase()
		for _, m := range images {
			path := filepath.Join(args[1], m.Name)
			r.row(path, byteCount(m.Size))
			err = errors.Join(err, r.object(&emptypb.Empty{}, map[string]any{"name": m.Name, "path": path, "size": m.Size}))
		}
		return hold.ReleaseAfter(ctx, err)
	})
	r.addOwnHolderFlag(cmd)
	root.AddCommand(cmd)
}
