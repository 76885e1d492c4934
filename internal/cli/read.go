package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "read LAYER FILE",
		Short: "Download a layer's bytes, verified",
		Long: `Read pins a sealed layer, downloads it, and releases it. FILE appears only once
its size and SHA-256 are verified.`,
		Example: `  tidemark read $LAYER mem.diff`,
		Args:    cobra.ExactArgs(2),
	}
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, args []string) error {
		host, err := r.ownHost(ctx)
		if err != nil {
			return err
		}
		hold, err := host.PinLayer(ctx, args[0])
		if err != nil {
			return err
		}
		last := len(hold.Chain()) - 1
		if err := errors.Join(saveLayer(ctx, hold, last, args[1]), hold.Release(ctx)); err != nil {
			return err
		}
		r.layers(hold.Chain()[last])
		return r.object(&api.GetLayerResponse{Layer: hold.Chain()[last]}, nil)
	})
	r.addOwnHolderFlag(cmd)
	root.AddCommand(cmd)
}

func saveLayer(ctx context.Context, hold *client.Hold, i int, path string) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%w: %s would be replaced, and is not a regular file", ErrUsage, path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".tidemark-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(hold.Copy(ctx, file, i), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
