package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	var suspects bool
	cmd := &cobra.Command{
		Use:   "holders [HOST]",
		Short: "List the lives of a host, or of all hosts",
		Long: `Holders shows each life as unwatched (it never sent a heartbeat), watched, suspect
or fenced, with the evidence. A suspect keeps its holds until it is fenced.

A HOST includes its parts, such as HOST/cli, which has the holds of its commands.`,
		Example: `  tidemark holders --suspects
  tidemark holders web-17 --json`,
		Args: cobra.MaximumNArgs(1),
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		r.heading("HOLDER", "HOST", "BOOT ID", "STATE", "DETAILS")
		for h, err := range r.MachineHolders(ctx, strings.Join(args, "")) {
			if err == nil && (h.Suspect || !suspects) {
				state, details := holderState(h)
				r.row(h.Id, h.Host, h.BootId, state, details)
				err = r.object(h, nil)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	cmd.Flags().BoolVar(&suspects, "suspects", false, "only those that have stopped sending heartbeats")
	root.AddCommand(cmd)
}

func holderState(h *api.Holder) (state, details string) {
	switch {
	case h.Fenced:
		return "fenced", timeOf(h.FencedUnixMs) + ": " + h.FenceReason
	case h.Suspect:
		return "suspect", strings.TrimSuffix("since "+timeOf(h.SuspectSinceUnixMs)+"; "+h.NotFencedBecause, "; ")
	case h.Watched:
		return "watched", fmt.Sprint("unheard for ", (time.Duration(h.UnheardMs) * time.Millisecond).Round(time.Second))
	}
	return "unwatched", ""
}
