package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// A pruning is a rule for which snapshots go, and then the ones that do.
type pruning struct {
	query     *client.Query
	olderThan age
	keepLast  uint
	named     bool
	dryRun    bool

	names   map[string][]string // by snapshot
	matched int
	spared  int // for their names
	doomed  []*api.Snapshot
}

func init() {
	cmd := &cobra.Command{
		Use:   "prune",
		Short: "Delete the snapshots that a rule selects",
		Long: `Prune looks at the snapshots of a namespace that have every --label. It keeps the
newest --keep-last of them, those younger than --older-than, and those with a
name, even one that they get while it runs. It deletes the rest, once you agree.

Snapshots of the same age, such as one and its squashed copy, count as one.
With --keep-last it waits for a recovery to settle, and refuses to run while layers
are missing, damaged or unreadable, because those that it keeps might be broken.`,
		Example: `  tidemark prune --namespace ci --older-than 7d --dry-run
  tidemark prune --label image=python --keep-last 5 --yes`,
		Args: cobra.NoArgs,
	}
	p := &pruning{query: selectsSnapshots(cmd)}
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		if cmd.Flags().Changed("older-than") && p.olderThan == 0 {
			return fmt.Errorf("%w: --older-than 0 would select every snapshot; if you mean that, use --keep-last 0", errUsage)
		}
		if err := p.choose(ctx, r); err != nil {
			return err
		}
		if !p.dryRun && len(p.doomed) > 0 {
			return r.confirmed(cmd, p.plan(), func(ctx context.Context) error { return p.carryOut(ctx, r) })
		}
		for _, s := range p.doomed {
			if err := p.report(r, "would delete", s); err != nil {
				return err
			}
		}
		r.row("It would delete " + p.totals())
		return nil
	})
	r.asksFirst(cmd)
	flags := cmd.Flags()
	flags.Var(&p.olderThan, "older-than", "only snapshots older than this, such as 90m, 12h or 30d")
	flags.UintVar(&p.keepLast, "keep-last", 0, "keep the newest `N` of those with the labels, whatever their age")
	flags.BoolVar(&p.named, "named", false, "delete snapshots with names too, and those names")
	flags.BoolVar(&p.dryRun, "dry-run", false, "list what would go, and change nothing")
	cmd.MarkFlagsOneRequired("label", "older-than", "keep-last")
	root.AddCommand(cmd)
}

// cutoff returns the time before which a snapshot is older than --older-than. It
// goes by this machine's clock or a node's, whichever deletes less.
func (p *pruning) cutoff(ctx context.Context, r *remote) (int64, error) {
	topology, err := r.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
	if err != nil {
		return 0, err
	}
	now := min(time.Now().UnixMilli(), topology.NowUnixMs)
	return now - time.Duration(p.olderThan).Milliseconds(), nil
}

// withoutNewest drops the snapshots of the n latest creation times from a sorted
// list. Snapshots of the same time count as one, so chance never chooses between
// them, and a squash's copy does not take the place of another checkpoint.
func withoutNewest(sorted []*api.Snapshot, n uint) []*api.Snapshot {
	for ; n > 0 && len(sorted) > 0; n-- {
		newest := sorted[len(sorted)-1].CreatedUnixMs
		for len(sorted) > 0 && sorted[len(sorted)-1].CreatedUnixMs == newest {
			sorted = sorted[:len(sorted)-1]
		}
	}
	return sorted
}

func (p *pruning) choose(ctx context.Context, r *remote) error {
	cutoff, err := p.cutoff(ctx, r)
	if err != nil {
		return err
	}
	p.query.OnlyIfIntact = p.keepLast > 0
	var all []*api.Snapshot
	for s, err := range r.Find(ctx, *p.query) {
		if err != nil {
			return err
		}
		all = append(all, s)
	}
	if p.names, err = r.namesOf(ctx, ""); err != nil {
		return err
	}
	slices.SortFunc(all, func(a, b *api.Snapshot) int {
		return cmp.Or(cmp.Compare(a.CreatedUnixMs, b.CreatedUnixMs), cmp.Compare(a.Id, b.Id))
	})
	p.matched = len(all)
	for _, s := range withoutNewest(all, p.keepLast) {
		switch {
		case p.olderThan > 0 && s.CreatedUnixMs >= cutoff:
		case len(p.names[s.Id]) > 0 && !p.named:
			p.spared++
		default:
			p.doomed = append(p.doomed, s)
		}
	}
	return nil
}

func (p *pruning) totals() string {
	var size int64
	for _, s := range p.doomed {
		size += s.Size
	}
	return fmt.Sprintf("%d of the %d snapshots that match, freeing at most %s. Spared for their names: %d.", len(p.doomed), p.matched, byteCount(size), p.spared)
}

// plan shows the newest that would go, because those are the likeliest mistake.
func (p *pruning) plan() string {
	const shown = 20
	plan, unseen := "This deletes for good "+p.totals(), max(len(p.doomed)-shown, 0)
	if unseen > 0 {
		plan += fmt.Sprintf("\n  %d older ones, which --dry-run lists, and:", unseen)
	}
	for _, s := range p.doomed[unseen:] {
		plan += "\n  " + describeSnapshot(s, p.names[s.Id])
	}
	return plan
}

func (p *pruning) carryOut(ctx context.Context, r *remote) error {
	var printing sync.Mutex
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for _, s := range p.doomed {
		if failed.Err() != nil {
			break
		}
		group.Go(func() error {
			outcome := "deleted"
			err := deletion{s.Id, p.names[s.Id]}.carryOut(ctx, r)
			if errors.Is(err, api.SnapshotNamed) || errors.Is(err, api.NameMoved) || errors.Is(err, errReplaced) {
				outcome = "spared"
			} else if err != nil {
				return err
			}
			printing.Lock()
			defer printing.Unlock()
			return p.report(r, outcome, s)
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (p *pruning) report(r *remote, outcome string, s *api.Snapshot) error {
	r.row(outcome + " " + describeSnapshot(s, p.names[s.Id]))
	return r.object(s, map[string]any{"outcome": outcome})
}

// An age is a flag for a duration, which may be in days.
type age time.Duration

func (a *age) Type() string   { return "age" }
func (a *age) String() string { return time.Duration(*a).String() }

func (a *age) Set(text string) error {
	d, err := time.ParseDuration(text)
	if number, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		d = time.Duration(days) * 24 * time.Hour
	}
	if *a = age(d); err != nil || d < 0 {
		return errors.New("give an age such as 90m, 12h or 30d")
	}
	return nil
}
