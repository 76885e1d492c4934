package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	var reason string
	var evenIfAlive bool
	cmd := &cobra.Command{
		Use:   "fence HOLDER --reason TEXT",
		Short: "Attest that a holder is dead, and end all its holds",
		Long: `Fence is the only way to end the holds of a host that crashed. Use it once you
know that this life of the host can no longer run its VMs. It cannot be undone.

A holder that still sends heartbeats is refused. If it was heard from just now, the
node waits for up to two of their intervals, or 20 s by default, to find out.`,
		Example: `  tidemark holders web-17
  tidemark fence $HOLDER --reason "powered off through its BMC"`,
		Args: cobra.ExactArgs(1),
	}
	r := newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		holds := 0
		for _, err := range r.Host(args[0]).Holds(ctx) {
			if errors.Is(err, api.HolderFenced) {
				break // a fence may be repeated
			} else if err != nil {
				return err
			}
			holds++
		}
		plan := fmt.Sprintf("This fences %s for good and ends its %s. If it still runs VMs, their layers can be deleted under them.", args[0], english.Plural(holds, "hold", ""))
		if !r.yes {
			plan += r.identify(ctx, args[0])
		}
		return r.confirmed(cmd, plan, func(ctx context.Context) error {
			fence := r.Fence
			if evenIfAlive {
				fence = r.FenceEvenIfAlive
			}
			if err := fence(ctx, args[0], reason); err != nil {
				return err
			}
			r.row("fenced " + args[0])
			return r.object(&api.FenceHostResponse{}, map[string]any{"holder": args[0]})
		})
	})
	r.addYesFlag(cmd)
	cmd.Flags().StringVar(&reason, "reason", "", "how you know that it is dead")
	cmd.Flags().BoolVar(&evenIfAlive, "even-if-alive", false, "fence it although it may still send heartbeats, as a stolen host does")
	cobra.CheckErr(cmd.MarkFlagRequired("reason"))
	root.AddCommand(cmd)
}

// identify describes which host a holder belongs to and when it was last heard from, because one ID
// looks much like another. It returns "" if it cannot find out.
func (r *remote) identify(ctx context.Context, holder string) string {
	for h, err := range r.Holders(ctx, "") {
		if err != nil {
			break
		}
		if h.Id != holder {
			continue
		}
		text := fmt.Sprintf("\nIt is the host %s, with the boot ID %s.", h.Host, h.BootId)
		if h.Watched && !h.Suspect {
			unheard := (time.Duration(h.UnheardMs) * time.Millisecond).Round(time.Second)
			text += fmt.Sprintf(" It is NOT a suspect, and has been unheard for only %v. Its volumes' unsaved writes could no longer be saved.", unheard)
		}
		return text
	}
	return ""
}
