package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/prunes"
	"github.com/tidemark/tidemark/internal/tenancy/retention"
)

// maxKeepLast is the limit of in_favour_of, and that of a rule.
const maxKeepLast = 1000

// A pruning is one run of prune. A node applies its rule, first as a dry run and then to the snapshots that the user has seen.
type pruning struct {
	query     *client.Query
	rule      ruleFlags
	named     bool
	dryRun    bool
	skipTrash bool
	measure   bool

	names   map[string][]string // by snapshot
	summary *api.PruneResponse  // the last page of the dry run
	spared  int                 // how many are kept because they have names
	doomed  doomedList
	// measured has the IDs of the first snapshots that would go, and freed says what those free. Both need measure.
	measured []string
	freed    string
}

func init() {
	cmd := &cobra.Command{
		Use:   "prune",
		Short: "Delete the snapshots that a rule selects",
		Long: `Prune runs a retention rule once, on the snapshots of a namespace that have every
--label. It keeps the last --keep-last of them, those younger than --older-than, and
those with a name. It moves the rest to the trash for 30 minutes, once you agree.

` + keepLastHelp + `

No snapshot goes in favour of one that expires before it. With --keep-last, prune
first checks that those it keeps can be restored, and spares a snapshot if one that it
was to keep in its place has gone. It refuses to run while layers are missing or
damaged, or a snapshot's root key is lost. If the store keeps failing to send a layer,
it gives up after 20 s.`,
		Example: `  tidemark prune --namespace ci --older-than 7d --dry-run
  tidemark prune --label image=python --keep-last 5 --yes`,
		Args: cobra.NoArgs,
	}
	p := &pruning{query: addQueryFlags(cmd)}
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		if cmd.Flags().Changed("older-than") && p.rule.olderThan == 0 {
			return fmt.Errorf("%w: --older-than 0 would select every snapshot; if you mean that, use --keep-last 0", ErrUsage)
		}
		if p.rule.keepLast > maxKeepLast {
			return fmt.Errorf("%w: --keep-last can be at most %d, since each deletion checks all that are kept; narrow it with --label, or use --older-than", ErrUsage, maxKeepLast)
		}
		defer p.doomed.close()
		if err := p.choose(ctx, r); err != nil {
			return err
		}
		if err := p.measureFreed(ctx, r); err != nil {
			return err
		}
		if !p.dryRun && p.doomed.count > 0 {
			return r.confirmed(cmd, p.plan(), func(ctx context.Context) error { return p.carryOut(ctx, r) })
		}
		r.row("It would delete " + p.totals())
		return nil
	})
	r.addYesFlag(cmd)
	flags := cmd.Flags()
	p.rule.addTo(cmd)
	flags.BoolVar(&p.skipTrash, "now", false, "delete at once, so that it cannot be undone")
	flags.BoolVar(&p.named, "named", false, "delete snapshots with names too, and those names")
	flags.BoolVar(&p.dryRun, "dry-run", false, "list what would go, and change nothing")
	flags.BoolVar(&p.measure, "freed", false, "also work out how many bytes it would free")
	cmd.MarkFlagsOneRequired("label", "older-than", "keep-last")
	root.AddCommand(cmd)
}

func (p *pruning) request() *api.PruneRequest {
	return &api.PruneRequest{
		Namespace: p.query.Namespace, Rule: p.rule.rule(p.query.Labels), KeepNone: true, SkipTrash: p.skipTrash,
		NowUnixMs: time.Now().UnixMilli(), // one more clock that must have reached a snapshot's age
	}
}

// choose finds what the rule would delete.
func (p *pruning) choose(ctx context.Context, r *remote) (err error) {
	if p.named {
		p.names, err = r.namesOf(ctx, "")
		if err != nil {
			return err
		}
	}
	req := p.request()
	req.DryRun = true
	fetch := func(ctx context.Context, token string) (*api.PruneResponse, error) {
		req.PageToken = token
		return unlessUnreadable(ctx, r.Raw().Prune, req)
	}
	for p.summary, err = range pagesAhead(ctx, fetch) {
		if err != nil {
			return err
		}
		for _, s := range p.summary.Snapshots {
			if err := p.take(r, s); err != nil {
				return err
			}
		}
	}
	if lag := time.Since(time.UnixMilli(p.summary.NowUnixMs)); lag > time.Minute && p.rule.olderThan != 0 {
		fmt.Fprintf(os.Stderr, "Ages count up to %s, the latest time that the cluster is sure of. It lags after an outage, or if this machine's clock is ahead.\n",
			timeOf(p.summary.NowUnixMs))
	}
	return nil
}

// take counts one result of the node's dry run, and prints it or keeps it for carryOut.
func (p *pruning) take(r *remote, s *api.Pruned) error {
	if s.Outcome == api.PruneNamed && !p.named {
		p.spared++
		return nil
	}
	p.doomed.note(s.Snapshot)
	if p.measure && len(p.measured) < api.MaxPlanned {
		p.measured = append(p.measured, s.Snapshot.Id)
	}
	if p.dryRun {
		return p.report(r, "would delete", s.Snapshot)
	}
	return p.doomed.keep(s.Snapshot)
}

// unlessUnreadable makes a call, which waits through any outage. But it gives up on a layer that
// the store keeps failing to send, since that may never end.
func unlessUnreadable[Req, Reply any](ctx context.Context, call func(context.Context, *Req) (*Reply, error), req *Req) (*Reply, error) {
	const longestCall = 80 * time.Second
	for patience := 20 * time.Second; ; patience = longestCall {
		try, cancel := context.WithTimeout(ctx, patience)
		reply, err := call(try, req)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || api.UnreadableLayers.In(err) {
			return reply, err
		}
	}
}

// totals states bytes only if they were measured. A snapshot's size is that of its whole chain, so their sum would count shared layers many times.
func (p *pruning) totals() string {
	totals := fmt.Sprintf("%d of the %d snapshots that match, freeing %s. Spared for their names: %d.",
		p.doomed.count, p.summary.Examined, cmp.Or(p.freed, "only the layers that nothing else uses"), p.spared)
	if p.summary.Incomplete {
		totals += " There are too many to judge in one run, so run prune again afterwards, or narrow it with --label."
	}
	return totals + describeAbandoned(p.summary.Abandoned)
}

// plan describes the deletions. It shows the newest snapshots, because deleting those is the most
// likely to be a mistake.
func (p *pruning) plan() string {
	plan := "This deletes " + p.totals()
	unseen := p.doomed.count - len(p.doomed.newest)
	if unseen > 0 {
		plan += fmt.Sprintf("\n  %d older ones, which --dry-run lists, and:", unseen)
	}
	for _, s := range p.doomed.newest {
		plan += "\n  " + describeSnapshot(s, p.names[s.Id])
	}
	return plan
}

// carryOut has a node delete those of the chosen snapshots that are still due.
func (p *pruning) carryOut(ctx context.Context, r *remote) error {
	return p.doomed.eachBatch(func(batch []*api.Snapshot) error { return p.deleteBatch(ctx, r, batch) })
}

func (p *pruning) deleteBatch(ctx context.Context, r *remote, batch []*api.Snapshot) error {
	withSizes := map[string]*api.Snapshot{}
	for _, s := range batch {
		withSizes[s.Id] = s
	}
	prune := func(ctx context.Context, req *api.PruneRequest) (*api.PruneResponse, error) {
		return unlessUnreadable(ctx, r.Raw().Prune, req)
	}
	return prunes.CarryOut(ctx, prune, p.request(), batch, func(pruned *api.Pruned) error {
		outcome, err := p.deleteIfNamed(ctx, r, pruned)
		if err != nil {
			return err
		}
		return p.report(r, outcome, withSizes[pruned.Snapshot.Id])
	})
}

// deleteIfNamed deletes a snapshot that only its names keep, with those of them that the user has seen. It returns the outcome.
func (p *pruning) deleteIfNamed(ctx context.Context, r *remote, pruned *api.Pruned) (string, error) {
	if pruned.Outcome != api.PruneNamed {
		return pruned.Outcome, nil
	}
	id := pruned.Snapshot.Id
	req := &api.DeleteSnapshotRequest{Snapshot: id, Names: p.names[id], InFavourOf: pruned.InFavourOf, Undeletions: &pruned.Snapshot.Undeletions}
	send := func(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
		return unlessUnreadable(ctx, r.Raw().DeleteSnapshot, req)
	}
	return retention.DeletePruned(ctx, send, req, p.skipTrash)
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
