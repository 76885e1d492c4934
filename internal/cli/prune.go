package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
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

// maxKeepLast is the limit of in_favour_of, and that of a rule.
const maxKeepLast = 1000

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
	newer   map[string][]retention.Generation // by doomed snapshot, those that are kept in its place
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
With --keep-last it first checks that those it keeps can be restored, and spares a
snapshot if one that it was to keep in its place has gone. It waits for a recovery to
settle, and refuses to run while layers are missing or damaged, or a snapshot's root
key is lost. If the store keeps failing to send a layer, it gives up after 20 s.`,
		Example: `  tidemark prune --namespace ci --older-than 7d --dry-run
  tidemark prune --label image=python --keep-last 5 --yes`,
		Args: cobra.NoArgs,
	}
	p := &pruning{query: addQueryFlags(cmd)}
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		if cmd.Flags().Changed("older-than") && p.olderThan == 0 {
			return fmt.Errorf("%w: --older-than 0 would select every snapshot; if you mean that, use --keep-last 0", ErrUsage)
		}
		if p.keepLast > maxKeepLast {
			return fmt.Errorf("%w: --keep-last can be at most %d, since each deletion checks all that are kept; narrow it with --label, or use --older-than", ErrUsage, maxKeepLast)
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
	flags.UintVar(&p.keepLast, "keep-last", 0, "keep the newest `N` of those with the labels, whatever their age (at most 1,000)")
	flags.BoolVar(&p.named, "named", false, "delete snapshots with names too, and those names")
	flags.BoolVar(&p.dryRun, "dry-run", false, "list what would go, and change nothing")
	cmd.MarkFlagsOneRequired("label", "older-than", "keep-last")
	root.AddCommand(cmd)
}

// now returns the time that a rule would go by, or this machine's if that is earlier and so deletes
// less. One node's clock would be no second witness, since that node may be on this machine.
func (p *pruning) now(ctx context.Context, r *remote) (int64, error) {
	reply, err := r.Raw().GetNamespace(ctx, &api.GetNamespaceRequest{Namespace: p.query.Namespace, WithTime: true})
	if err != nil {
		return 0, err
	}
	if reply.NowUnixMs == 0 {
		return 0, errors.New("the node is too old to confirm the time; upgrade the nodes, and run prune again")
	}
	if lag := time.Since(time.UnixMilli(reply.NowUnixMs)); lag > time.Minute && p.olderThan != 0 {
		fmt.Fprintf(os.Stderr, "Ages count up to %s, the latest time that the cluster is sure of. It lags after an outage, or if this machine's clock is ahead.\n",
			timeOf(reply.NowUnixMs))
	}
	return min(time.Now().UnixMilli(), reply.NowUnixMs), nil
}

func (p *pruning) choose(ctx context.Context, r *remote) error {
	now, err := p.now(ctx, r)
	if err != nil {
		return err
	}
	all, err := p.list(ctx, r)
	if err != nil {
		return err
	}
	p.names, err = r.namesOf(ctx, "")
	if err != nil {
		return err
	}
	p.matched = len(all)
	rule := &api.RetentionRule{OlderThanMs: p.olderThan.milliseconds(), KeepLast: int32(p.keepLast)}
	due, newer := retention.Prunable(rule, now, all)
	p.newer = newer
	for _, s := range due {
		if len(p.names[s.Id]) > 0 && !p.named {
			p.spared++
		} else {
			p.doomed = append(p.doomed, s)
		}
	}
	slices.Reverse(p.doomed)
	return nil
}

func (p *pruning) list(ctx context.Context, r *remote) (all []*api.Snapshot, _ error) {
	req := &api.ListSnapshotsRequest{
		Namespace: p.query.Namespace, Labels: p.query.Labels, Sizes: p.query.Sizes, PageSize: 1000,
		OnlyIfIntact: p.keepLast > 0, KnowsWriters: true,
	}
	for {
		page, err := unlessUnreadable(ctx, r.Raw().ListSnapshots, req)
		if err != nil {
			return nil, err
		}
		all = append(all, page.Snapshots...)
		if page.NextPageToken == "" {
			return all, nil
		}
		req.PageToken = page.NextPageToken
	}
}

// unlessUnreadable makes a call, which waits through any outage. But it gives up on a layer that
// the store keeps failing to send, since that may never end.
func unlessUnreadable[Req, Reply any](ctx context.Context, call func(context.Context, *Req) (*Reply, error), req *Req) (*Reply, error) {
	const patience = 20 * time.Second
	for {
		try, cancel := context.WithTimeout(ctx, patience)
		reply, err := call(try, req)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || api.UnreadableLayers.In(err) {
			return reply, err
		}
	}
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

// carryOut deletes in batches, each just after it has checked the snapshots that are kept.
func (p *pruning) carryOut(ctx context.Context, r *remote) error {
	const batchSize = 1000
	for batch := range slices.Chunk(p.doomed, batchSize) {
		intact, err := p.checkKept(ctx, r, batch)
		if err != nil {
			return err
		}
		if err := p.deleteBatch(ctx, r, batch, intact); err != nil {
			return err
		}
	}
	return nil
}

// checkKept says, for each snapshot that is kept in place of some doomed ones, whether it is still
// there, and expires no sooner than was planned. It fails if one is there, but cannot be restored.
func (p *pruning) checkKept(ctx context.Context, r *remote, doomed []*api.Snapshot) (intact map[string]bool, _ error) {
	displaces := map[string][]string{} // by kept snapshot
	for _, s := range doomed {
		for _, kept := range slices.Concat(p.newer[s.Id]...) {
			displaces[kept.Id] = append(displaces[kept.Id], s.Id)
		}
	}
	intact = map[string]bool{}
	for _, s := range doomed {
		for _, kept := range slices.Concat(p.newer[s.Id]...) {
			if _, checked := intact[kept.Id]; checked {
				continue
			}
			req := &api.GetSnapshotRequest{Snapshot: kept.Id, OnlyIfIntact: true, InsteadOf: displaces[kept.Id]}
			reply, err := unlessUnreadable(ctx, r.Raw().GetSnapshot, req)
			switch {
			case errors.Is(err, api.SnapshotDeleted) || errors.Is(err, api.NotFound):
			case err != nil:
				return nil, fmt.Errorf("nothing more is deleted in favour of %s: %w", kept.Id, err)
			case !reply.Intact:
				return nil, fmt.Errorf("the node that has %s is too old to check that it can be restored; upgrade the cluster first", kept.Id)
			}
			// The node compares the expiries too, but by then the doomed snapshot has lost its names.
			expires := reply.GetSnapshot().GetExpiresUnixMs()
			intact[kept.Id] = err == nil && (expires == 0 || kept.ExpiresUnixMs != 0 && expires >= kept.ExpiresUnixMs)
		}
	}
	return intact, nil
}

// delete deletes a snapshot, unless one that is kept in its place has gone.
func (p *pruning) delete(ctx context.Context, r *remote, s *api.Snapshot, intact map[string]bool) error {
	kept, all := retention.Successors(p.newer[s.Id], func(newer *api.Snapshot) bool { return intact[newer.Id] })
	if !all {
		return errSpared
	}
	return deletion{id: s.Id, names: p.names[s.Id], inFavourOf: kept, pruning: true}.carryOut(ctx, r)
}

func (p *pruning) deleteBatch(ctx context.Context, r *remote, doomed []*api.Snapshot, intact map[string]bool) error {
	var printing sync.Mutex
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for _, s := range doomed {
		if failed.Err() != nil {
			break
		}
		group.Go(func() error {
			outcome := "deleted"
			err := p.delete(ctx, r, s, intact)
			if errors.Is(err, api.SnapshotNamed) || errors.Is(err, api.NameMoved) || errors.Is(err, client.ErrReplaced) || errors.Is(err, errSpared) {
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

const (
	day = 24 * time.Hour
	// longestAge is the nodes' limit too. It keeps sums of times far from overflow.
	longestAge = 200 * 365 * day
)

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
	if err != nil || d < 0 || d > longestAge {
		return errors.New("give an age such as 90m, 12h or 30d, of at most 200 years")
	}
	*a = age(d)
	return nil
}
