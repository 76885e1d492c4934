package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func init() {
	var presign bool
	cmd := &cobra.Command{
		Use:   "pin SNAPSHOT|LAYER",
		Short: "Protect a chain until the hold is released",
		Long: `Pin takes a hold on a snapshot or a sealed layer, and prints it with its chain.
The hold outlives this command and never expires; end it with tidemark release.`,
		Example: `  tidemark pin $SNAPSHOT
  tidemark pin $SNAPSHOT --presign --json | jq -r '.chain[].transfer.url'`,
		Args: cobra.ExactArgs(1),
	}
	r := newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		hold, err := r.pin(ctx, args[0])
		if err != nil {
			return err
		}
		resp, err := r.pinReply(ctx, hold, presign)
		if err != nil {
			return hold.ReleaseAfter(ctx, err)
		}
		return r.handOver(ctx, hold, func() error {
			r.row("hold " + hold.ID())
			r.layers(resp.Chain...)
			for _, l := range resp.Chain {
				if l.Transfer.GetUrl() != "" {
					r.row(l.Transfer.Url)
				}
				for _, part := range l.Transfer.GetParts() {
					r.row(part.Url)
				}
			}
			return r.object(resp, nil)
		})
	})
	r.addHolderFlag(cmd)
	r.addGrantFlags(cmd)
	cmd.Flags().BoolVar(&presign, "presign", false, "also print a URL for each layer, valid for up to an hour, and with --json the chain's key")
	root.AddCommand(cmd)
}

// pinReply shows a hold as the API does.
func (r *remote) pinReply(ctx context.Context, hold *client.Hold, presign bool) (*api.PinResponse, error) {
	got, err := r.Raw().GetHold(ctx, &api.GetHoldRequest{Hold: hold.ID()})
	if err != nil {
		return nil, err
	}
	if got.Hold.Released {
		return nil, client.ErrReleased
	}
	got.Hold.Holder = hold.Request().Holder
	if presign {
		return &api.PinResponse{Hold: got.Hold, Chain: got.Chain, Renewal: got.Renewal, EncryptionKey: got.EncryptionKey}, nil
	}
	for _, l := range got.Chain {
		l.Transfer = nil
	}
	return &api.PinResponse{Hold: got.Hold, Chain: got.Chain}, nil
}

// pin takes a name, or the ID of a snapshot, a layer or a hold.
func (r *remote) pin(ctx context.Context, id string) (*client.Hold, error) {
	host, err := r.ownHost(ctx)
	if err != nil {
		return nil, err
	}
	return host.PinAny(ctx, id)
}
