package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

// A fencing has the flags of the command fence.
type fencing struct {
	cmd         *cobra.Command
	reason      string
	evenIfAlive bool
	byHost      bool
}

func init() {
	cmd := &cobra.Command{
		Use:   "fence HOLDER... --reason TEXT",
		Short: "Attest that holders are dead, and end all their holds",
		Long: `Fence is the only way to end the holds of a host that crashed. Use it once you
know that this life of the host can no longer run its VMs. It cannot be undone.

With --hosts, give the names of hosts that are off, such as those of a rack. All
their holders are fenced, including those of their parts, such as HOST/cli.

If a holder still sends heartbeats, none is fenced. If it was heard from just now, the
node waits for up to two of their intervals, or 20 s by default, to find out.`,
		Example: `  tidemark holders web-17
  tidemark fence $HOLDER --reason "powered off through its BMC"
  tidemark fence --hosts web-{100..139} --reason "the rack has no power"`,
		Args: cobra.MinimumNArgs(1),
	}
	f := &fencing{cmd: cmd}
	r := newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		args = slices.Compact(slices.Sorted(slices.Values(args)))
		switch {
		case f.byHost:
			return f.fenceHosts(ctx, r, args)
		case len(args) > 1:
			return f.fenceMany(ctx, r, args, nil)
		}
		return f.fenceOne(ctx, r, args[0])
	})
	r.addYesFlag(cmd)
	cmd.Flags().StringVar(&f.reason, "reason", "", "how you know that they are dead")
	cmd.Flags().BoolVar(&f.evenIfAlive, "even-if-alive", false, "fence them although they may still send heartbeats, as a stolen host does")
	cmd.Flags().BoolVar(&f.byHost, "hosts", false, "the arguments are the names of hosts")
	cobra.CheckErr(cmd.MarkFlagRequired("reason"))
	root.AddCommand(cmd)
}

func (f *fencing) fenceOne(ctx context.Context, r *remote, holder string) error {
	holds, inDoubt := 0, false
	for page, err := range r.Host(holder).HoldPages(ctx) {
		if errors.Is(err, api.HolderFenced) {
			break // a fence may be repeated
		} else if errors.Is(err, api.PermissionDenied) {
			return f.fenceMany(ctx, r, []string{holder}, nil) // A scheduler may fence its hosts, but not list their holds.
		} else if err != nil {
			return err
		}
		holds += len(page.Holds)
		inDoubt = inDoubt || len(page.ShardsInDoubt) > 0
	}
	plan := fmt.Sprintf("This fences %s for good and ends its %s. If it still runs VMs, their layers can be deleted under them.", holder, english.Plural(holds, "hold", ""))
	if inDoubt {
		plan += " " + holdsInDoubt
	}
	if !r.yes {
		plan += r.identify(ctx, holder)
	}
	return r.confirmed(f.cmd, plan, func(ctx context.Context) error {
		fence := r.Fence
		if f.evenIfAlive {
			fence = r.FenceEvenIfAlive
		}
		if err := fence(ctx, holder, f.reason); err != nil {
			return err
		}
		return r.printFenced(holder)
	})
}

// fenceHosts lists all holders once, which for a rack takes fewer calls than asking about each host.
func (f *fencing) fenceHosts(ctx context.Context, r *remote, hosts []string) error {
	found := map[string]bool{}
	var unfenced, fenced []string
	for h, err := range r.Holders(ctx, "") {
		if err != nil {
			return err
		}
		named := namesOfHost(hosts, h.Host)
		for _, host := range named {
			found[host] = true
		}
		switch {
		case len(named) == 0:
		case h.Fenced:
			fenced = append(fenced, h.Id)
		default:
			unfenced = append(unfenced, h.Id)
		}
	}
	for _, host := range hosts {
		if !found[host] {
			return fmt.Errorf("no host is called %q, so none was fenced; see tidemark holders", host)
		}
	}
	return f.fenceMany(ctx, r, unfenced, fenced)
}

// namesOfHost returns those of some sorted names that are a host's own, or of which it is a part.
func namesOfHost(sorted []string, host string) (names []string) {
	for name := host; name != ""; name = name[:max(0, strings.LastIndex(name, "/"))] {
		if _, found := slices.BinarySearch(sorted, name); found {
			names = append(names, name)
		}
	}
	return names
}

// fenceMany counts no holds, which would take a call to every shard for each holder. It also repeats some earlier
// fences, which an interrupted command may have left on their way to the shards.
func (f *fencing) fenceMany(ctx context.Context, r *remote, holders, earlier []string) error {
	if len(holders) > api.MaxFenced {
		return fmt.Errorf("these are %d holders; fence at most %d at a time", len(holders), api.MaxFenced)
	}
	plan := fmt.Sprintf("This fences %s for good and ends all their holds. If one still runs VMs, their layers can be deleted under them.", english.Plural(len(holders), "holder", ""))
	return r.confirmed(f.cmd, plan, func(ctx context.Context) error {
		fence := r.FenceAll
		if f.evenIfAlive {
			fence = r.FenceAllEvenIfAlive
		}
		for some := range slices.Chunk(slices.Concat(holders, earlier), api.MaxFenced) {
			if err := fence(ctx, some, f.reason); err != nil {
				return err
			}
		}
		return r.printFenced(holders...)
	})
}

func (r *remote) printFenced(holders ...string) error {
	for _, holder := range holders {
		r.row("fenced " + holder)
		if err := r.object(&api.FenceHostResponse{}, map[string]any{"holder": holder}); err != nil {
			return err
		}
	}
	return nil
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
