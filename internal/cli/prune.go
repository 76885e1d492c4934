package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/tenancy/retention"
)

// A pruning is one run of prune: its rule, and the snapshots that the rule selects.
type pruning struct {
	query     *client.Query
	olderThan age
	keepLast  uint
	named     bool
	dryRun    bool

	names   map[string][]string // by snapshot
	matched int
	spared  int // how many are kept because they have names
	doomed  []*api.Snapshot
}

func init() {
	cmd := &cobra.Command{
		Use:   "prune",
		Short: "Delete the snapshots that a rule selects",
		Long: `Prune looks at the snapshots of a namespace that have every --label. It keeps the
newest --keep-last of them, those younger than --older-than, and those with a
name, even one that they get while it runs. It deletes the rest, once you agree.

Snapshots of the same age, such as one and its squashed copy, count as one. One that
has an expiry does not count as newer than a snapshot that would outlast it.
With --keep-last it waits for a recovery to settle, and refuses to run while layers
are missing, damaged or unreadable, or a snapshot's root key is lost, because those
that it keeps might be broken.`,
		Example: `  tidemark prune --namespace ci --older-than 7d --dry-run
  tidemark prune --label image=python --keep-last 5 --yes`,
		Args: cobra.NoArgs,
	}
	p := &pruning{query: addQueryFlags(cmd)}
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		if cmd.Flags().Changed("older-than") && p.olderThan == 0 {
			return fmt.Errorf("%w: --older-than 0 would select every snapshot; if you mean that, use --keep-last 0", ErrUsage)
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
	r.addYesFlag(cmd)
	flags := cmd.Flags()
	flags.Var(&p.olderThan, "older-than", "only snapshots older than this, such as 90m, 12h or 30d")
	flags.UintVar(&p.keepLast, "keep-last", 0, "keep the newest `N` of those with the labels, whatever their age")
	flags.BoolVar(&p.named, "named", false, "delete snapshots with names too, and those names")
	flags.BoolVar(&p.dryRun, "dry-run", false, "list what would go, and change nothing")
	cmd.MarkFlagsOneRequired("label", "older-than", "keep-last")
	root.AddCommand(cmd)
}

// now returns the time by this machine's clock or a node's, whichever is earlier and so deletes
// less.
func (p *pruning) now(ctx context.Context, r *remote) (int64, error) {
	topology, err := r.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
	if err != nil {
		return 0, err
	}
	return min(time.Now().UnixMilli(), topology.NowUnixMs), nil
}

func (p *pruning) choose(ctx context.Context, r *remote) error {
	now, err := p.now(ctx, r)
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
	p.names, err = r.namesOf(ctx, "")
	if err != nil {
		return err
	}
	p.matched = len(all)
	rule := &api.RetentionRule{OlderThanMs: p.olderThan.milliseconds(), KeepLast: int32(min(p.keepLast, math.MaxInt32))}
	for _, s := range retention.Prunable(rule, now, all) {
		if len(p.names[s.Id]) > 0 && !p.named {
			p.spared++
		} else {
			p.doomed = append(p.doomed, s)
		}
	}
	slices.Reverse(p.doomed)
	return nil
}

func (p *pruning) totals() string {
	var size int64
	for _, s := range p.doomed {
		size += s.Size
	}
	return fmt.Sprintf("%d of the %d snapshots that match, freeing at most %s. Spared for their names: %d.", len(p.doomed), p.matched, byteCount(size), p.spared)
}

// plan describes the deletions. It shows the newest snapshots, because deleting those is the most
// likely to be a mistake.
func (p *pruning) plan() string {
	const shown = 20
	plan := "This deletes for good " + p.totals()
	unseen := max(len(p.doomed)-shown, 0)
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

const day = 24 * time.Hour

func (a *age) Type() string { return "age" }

func (a *age) String() string {
	switch d := time.Duration(*a); {
	case d == 0:
		return "0"
	case d%day == 0:
		return fmt.Sprintf("%dd", d/day)
	default:
		return d.String()
	}
}

// milliseconds rounds up, because the API takes 0 for no age at all.
func (a *age) milliseconds() int64 { return (time.Duration(*a) + time.Millisecond - 1).Milliseconds() }

func (a *age) Set(text string) error {
	d, err := time.ParseDuration(text)
	if number, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		d = time.Duration(days) * day
	}
	*a = age(d)
	if err != nil || d < 0 {
		return errors.New("give an age such as 90m, 12h or 30d")
	}
	return nil
}
