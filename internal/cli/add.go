package cli

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func init() {
	var namespace, parent string
	cmd := &cobra.Command{
		Use:   "add [--parent LAYER] KIND=FILE...",
		Short: "Upload files as new layers, under a hold",
		Long: `Add stacks a layer for each file on the parent, uploads them, and prints them
with their hold. Publish or seal the last one, and then release the hold.`,
		Example: `  tidemark add disk=rootfs.img
  tidemark add --parent $LAYER memory=mem.diff disk=disk.diff`,
		Args: cobra.MinimumNArgs(1),
	}
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, args []string) error {
		var sources []client.Source
		for _, arg := range args {
			kind, path, ok := strings.Cut(arg, "=")
			if !ok {
				return fmt.Errorf("%w: %q is not like disk=rootfs.img", ErrUsage, arg)
			}
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			defer file.Close()
			source, err := sourceOf(ctx, kind, file)
			if err != nil {
				return err
			}
			sources = append(sources, source)
		}
		return addLayers(ctx, r, namespace, parent, sources)
	})
	r.addHolderFlag(cmd)
	r.addGrantFlags(cmd)
	cmd.Flags().StringVar(&parent, "parent", "", "the `LAYER` to build on; none starts a new chain")
	cmd.Flags().StringVar(&namespace, "namespace", "", `which pays for the layers (default "default")`)
	root.AddCommand(cmd)
}

// sourceOf keeps a file in one piece if it can, so that the layer's checksum is the file's.
func sourceOf(ctx context.Context, kind string, file *os.File) (client.Source, error) {
	const largestPut = 5 << 30
	if info, err := file.Stat(); err == nil && info.Size() > largestPut {
		return client.Split(ctx, kind, file, info.Size())
	}
	return client.Scan(kind, file)
}

func addLayers(ctx context.Context, r *remote, namespace, parent string, sources []client.Source) error {
	host, err := r.ownHost(ctx)
	if err != nil {
		return err
	}
	draft, err := host.AddLayersIn(ctx, namespace, parent, sources...)
	if err != nil {
		return err
	}
	if err := draft.Upload(ctx); err != nil {
		return draft.ReleaseAfter(ctx, err)
	}
	resp := &api.AddLayersResponse{Hold: &api.Hold{Id: draft.ID(), Holder: r.holder, Layer: draft.Head(), Token: draft.Request().Token}}
	for _, l := range draft.Layers() {
		l = proto.CloneOf(l)
		l.Transfer = nil // the upload URL has been used
		resp.Layers = append(resp.Layers, l)
	}
	return r.handOver(ctx, draft, func() error {
		r.row("hold " + draft.ID())
		r.layers(resp.Layers...)
		return r.object(resp, nil)
	})
}
