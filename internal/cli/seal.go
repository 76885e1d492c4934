package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	req := &api.SealRequest{}
	cmd := &cobra.Command{
		Use:   "seal LAYER",
		Short: "Verify uploaded layers, so that they can be pinned",
		Long: `Seal checks the stored bytes of a layer and of its open ancestors. Publish does
this by itself.`,
		Example: `  tidemark seal $LAYER`,
		Args:    cobra.ExactArgs(1),
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		req.Layer = args[0]
		resp, err := r.Raw().Seal(ctx, req)
		if err != nil {
			return err
		}
		r.row("sealed " + args[0])
		return r.object(resp, map[string]any{"layer": args[0]})
	})
	addCiteFlag(cmd, &req.CitedHolds)
	addUploadedFlag(cmd, &req.Uploaded)
	root.AddCommand(cmd)
}

func addUploadedFlag(cmd *cobra.Command, uploaded *bool) {
	// This keeps a store that hides a new object for a while from getting it refused, a gain that was not
	// measured. It is off because only the uploader knows, and a layer that was never uploaded must be refused in
	// the end. Use it for some minutes after the store has confirmed the uploads. See
	// journal/bugs/a-store-that-hid-an-upload-got-it-refused.md.
	cmd.Flags().BoolVar(uploaded, "uploaded", false, "the store has confirmed the uploads, so wait if it denies them")
}
