package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:     "get SNAPSHOT",
		Short:   "Show a snapshot and its chain",
		Example: `  tidemark snapshot get $SNAPSHOT --json | jq -r .snapshot.head`,
		Args:    cobra.ExactArgs(1),
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		s, chain, err := r.Snapshot(ctx, args[0])
		if err != nil {
			return err
		}
		r.row(fmt.Sprintf("snapshot %s in %s, from %s %s", s.Id, s.Namespace, timeOf(s.CreatedUnixMs), labelList(s.Labels)))
		if s.PublishedBy != nil {
			r.row("published by " + describeActor(s.PublishedBy))
		}
		if s.BeganUnixMs > 1 {
			r.row("Its writer began at " + timeOf(s.BeganUnixMs) + ".")
		}
		if s.ExpiresUnixMs != 0 {
			r.row("It " + describeExpiry(s) + ", unless it has a name.")
		}
		r.layers(chain...)
		return r.object(&api.GetSnapshotResponse{Snapshot: s, Chain: chain}, nil)
	})
	snapshotGroup.AddCommand(cmd)
}
