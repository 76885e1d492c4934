package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

func init() {
	req := &api.PublishRequest{}
	cmd := &cobra.Command{
		Use:   "publish LAYER",
		Short: "Make a snapshot of a chain, and print its ID",
		Long: `Publish seals the layer if it must, and makes it the head of a new snapshot. The
chain is then kept until the snapshot is deleted.`,
		Example: `  tidemark publish $LAYER --namespace ci --label image=python --label build=417`,
		Args:    cobra.ExactArgs(1),
	}
	ttl := addTTLFlag(cmd)
	r := newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		req.TtlMs = ttl.milliseconds()
		req.Holder = r.holder
		req.Head = args[0]
		if req.Token == "" {
			req.Token = ids.NewToken().String()
		}
		resp, err := r.Raw().Publish(ctx, req)
		switch {
		case api.ReasonOf(err).Retryable():
			return fmt.Errorf("%w\nThe snapshot may exist. To find out without making a second, run this again with --token %s", err, req.Token)
		case err != nil:
			return err
		case resp.Snapshot.Deleted:
			return fmt.Errorf("%s: %w", resp.Snapshot.Id, client.ErrDeleted)
		}
		return r.published(resp.Snapshot)
	})
	r.addHolderFlag(cmd)
	addCiteFlag(cmd, &req.CitedHolds)
	addUploadedFlag(cmd, &req.Uploaded)
	flags := cmd.Flags()
	flags.StringVar(&req.Namespace, "namespace", "", `where to list it (default "default")`)
	flags.StringToStringVar(&req.Labels, "label", nil, "a `NAME=VALUE` to attach; repeat it for more")
	flags.StringVar(&req.Token, "token", "", "the token of an earlier try that got no answer")
	root.AddCommand(cmd)
}
