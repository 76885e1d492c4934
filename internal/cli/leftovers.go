package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "leftovers",
		Short: "List the holds that dead commands left on this machine",
		Long: `Leftovers lists the holds that no command will release by itself: those of a dead
attach, whose VM may live on, and those in journals that were copied here or are
from an earlier boot. Once you know that nothing uses one, on this machine or on
one that it was cloned from, end it with tidemark release.`,
		Example: `  tidemark leftovers
  tidemark leftovers --json | jq -r 'select(.address == "/run/vm1/nbd").id' | xargs tidemark release`,
		Args: cobra.NoArgs,
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error {
		dir, err := r.journalDir(ctx)
		if err != nil {
			return err
		}
		paths, failed := journalsIn(dir, func(string) bool { return true })
		r.heading("HOLD", "LAYER", "ATTACHED", "ADDRESS", "JOURNAL")
		for _, path := range paths {
			kept, err := r.recoverJournal(ctx, path, nil)
			failed = errors.Join(failed, err)
			for _, k := range kept {
				failed = errors.Join(failed, r.leftover(k))
			}
		}
		return failed
	})
	root.AddCommand(cmd)
}

func (p *printer) leftover(k client.Kept) error {
	var hold *api.Hold
	if k.Hold != nil {
		hold = &api.Hold{Id: k.Hold.ID(), Layer: k.Hold.Head()}
	} else {
		hold = &api.Hold{Id: k.Draft.ID(), Layer: k.Draft.Head()}
	}
	journal := "from this boot"
	if k.Foreign {
		journal = "a copy, or from an earlier boot"
	}
	target, address := parseOwner(k.Owner)
	p.row(hold.Id, hold.Layer, target, address, journal)
	return p.object(hold, map[string]any{"attached": target, "address": address, "foreign": k.Foreign})
}
