package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Check compares the shard's rows with each other and with the bucket. The further checks may record missing layers too.
func (c *Collector) Check(ctx context.Context, further ...func(*api.CheckResponse) error) (*api.CheckResponse, error) {
	report := &api.CheckResponse{}
	if err := c.checkRows(ctx, report); err != nil {
		return nil, err
	}
	if err := c.checkUsage(report); err != nil {
		return nil, err
	}
	if err := c.checkObjects(ctx, report); err != nil {
		return nil, err
	}
	for _, check := range further {
		if err := check(report); err != nil {
			return nil, err
		}
	}
	if err := c.noteMissing(ctx, report); err != nil {
		return nil, err
	}
	if err := c.confirm(ctx, report); err != nil {
		return nil, err
	}
	return report, nil
}

// confirm returns nil if a report's problems may be told. A history that has lost the bucket, and
// does not know yet, misses what the owner has rightly deleted.
func (c *Collector) confirm(ctx context.Context, report *api.CheckResponse) error {
	if report.ProblemCount == 0 {
		return ctx.Err()
	}
	return c.Owner.Confirm(ctx)
}

// maxFailures is how many pages in a row may fail before a check gives up. The store
// has already repeated each failed request, with pauses.
const maxFailures = 20

// checkObjects scans the whole bucket, and adds what it finds to the report.
func (c *Collector) checkObjects(ctx context.Context, report *api.CheckResponse) error {
	view := c.Arbiter.Committed()
	state := view.State()
	if err := cmp.Or(view.Err(), state.Serving()); err != nil {
		return err
	}
	failures := 0
	scan := newBucketScan(c, 0, state)
	for ctx.Err() == nil {
		page, err := scan.next(ctx)
		if err != nil {
			failures++
			if failures == maxFailures || errors.Is(err, arbiter.ErrEnded) {
				return err
			}
			continue
		}
		failures = 0
		report.Layers += int64(page.layers)
		report.Filler += int64(page.synthetic)
		report.Objects += int64(page.objects)
		report.Strays += int64(page.orphans)
		report.Unaccounted += int64(page.unaccounted)
		for _, id := range page.unanswered {
			Note(report, fmt.Sprintf("sealed layer %v is not listed, and the store gives only errors for it", id))
		}
		if page.last {
			return nil
		}
	}
	return ctx.Err()
}

// noteMissing reports every layer that is missing, however it was found. It asks about each again
// first. One that is back in the bucket must not be reported, and its pins must no longer be refused.
func (c *Collector) noteMissing(ctx context.Context, report *api.CheckResponse) error {
	for after := (ids.Layer{}); ; {
		page, err := c.missingAfter(after)
		if err != nil {
			return err
		}
		if _, err := c.readBack(ctx, page.own); err != nil {
			return err
		}
		if _, err := c.askAboutParents(ctx, page.links); err != nil {
			return err
		}
		view := c.Arbiter.Committed()
		for _, id := range page.all {
			switch _, stillMissing := recovery.FindingOf(view.View, id); {
			case !stillMissing:
			case id.Shard == c.Shard:
				Note(report, fmt.Sprintf("the object of sealed layer %v is missing or damaged", id))
			default:
				Note(report, fmt.Sprintf("layers rest on %v, whose chain is not whole on its own shard", id))
			}
		}
		if page.next == (ids.Layer{}) || view.Err() != nil {
			return view.Err()
		}
		after = page.next
	}
}

// checkUsage counts the tenants' usage again, and reports any difference. It does not pause the
// collector, because no deletion depends on a count.
func (c *Collector) checkUsage(report *api.CheckResponse) error {
	view := c.Arbiter.Committed()
	problems := inspect.RecountUsage(view.View)
	if view.Err() != nil {
		return view.Err()
	}
	for _, problem := range problems {
		Note(report, fmt.Sprintf("shard %d, usage: %s", c.Shard, problem))
	}
	return nil
}

// checkRows looks for rows that contradict each other, and pauses the collector if it finds one.
// Rows that are read at different moments can seem to do that, so each suspect is checked again in
// a decision.
func (c *Collector) checkRows(ctx context.Context, report *api.CheckResponse) error {
	view := c.Arbiter.Committed()
	for after := []byte(nil); ctx.Err() == nil; {
		suspects, last := inspect.CheckPage(view.View, after, c.Sizes.Page)
		for _, key := range suspects {
			problem, err := arbiter.Decide(ctx, c.Arbiter, arbiter.Background, func(tx *catalog.Tx) (string, error) {
				if tx.State.Drop.UnderWay { // Rows then rest on condemned layers.
					return "", schema.ErrDropping
				}
				problem := inspect.CheckRow(&tx.View, key)
				if problem != "" {
					recovery.Pause(tx, "alarm: "+problem)
				}
				return problem, nil
			})
			if err != nil {
				return err
			}
			if problem != "" {
				Note(report, problem)
			}
		}
		after = last
		if after == nil {
			return view.Err()
		}
	}
	return ctx.Err()
}

// maxProblemBytes bounds the text of a report's problems, so that the report fits in one reply.
const maxProblemBytes = 768 << 10

// Note adds a problem to a report.
func Note(report *api.CheckResponse, problem string) {
	isWhole := report.ProblemCount == int64(len(report.Problems))
	report.ProblemCount++
	if isWhole && proto.Size(report)+len(problem) <= maxProblemBytes {
		report.Problems = append(report.Problems, problem)
	}
}

// Status says how the collector is doing.
func (c *Collector) Status(ctx context.Context) (*api.GetCollectorResponse, error) {
	status, _, err := c.StatusAndState(ctx)
	return status, err
}

// StatusAndState also returns the state that the status describes, for a caller who adds to it.
func (c *Collector) StatusAndState(ctx context.Context) (*api.GetCollectorResponse, schema.State, error) {
	const countLimit = 100_000
	view := c.Arbiter.Committed()
	backlog := inspect.ReadBacklog(view.View, countLimit)
	lost := lostSandboxes(view.View)
	if view.Err() != nil {
		return nil, schema.State{}, view.Err()
	}
	var state schema.State
	status, err := arbiter.Decide(ctx, c.Arbiter, arbiter.Grant, func(tx *catalog.Tx) (*api.GetCollectorResponse, error) {
		state = *tx.State
		s := tx.State
		n := tx.State.Counts
		status := &api.GetCollectorResponse{
			Paused: s.WhyPaused(), PauseReasons: pauseReasons(s), PauseVersion: s.Pauses.Version, Mode: modes[s.Mode], HorizonUnixMs: s.Horizon,
			UncleanStop: s.HasUncleanStop(),
			Proposed:    int64(backlog.Proposed), Condemned: int64(backlog.Condemned),
			DeletedLayers: n.DeletedLayers, DeletedBytes: n.DeletedBytes, ExpiredSnapshots: n.Expired,
			Layers: n.Layers, Bytes: n.Bytes, Snapshots: n.Snapshots, Holds: n.Holds, Links: n.Links,
			FullMarks: s.Mark.Finished, LastMarkMs: s.Mark.LastMillis, MarkedLayers: s.Mark.Seen,
			Losses: &api.Losses{
				MissingLayers: s.Losses.Missing + s.Losses.Alarms, FoundBefore: recovery.FoundBefore(s),
				UnaccountedObjects: s.Losses.Unaccounted, UnaccountedBytes: s.Losses.UnaccountedBytes,
			},
		}
		status.Problems = append(problems(status.Losses), lost...)
		if s.Pauses.At != 0 {
			status.PauseAgeMs = max(tx.Env.Now-s.Pauses.At, 1)
		}
		if backlog.OldestCondemned != 0 {
			status.OldestCondemnedMs = max(tx.Now()-backlog.OldestCondemned, 0)
		}
		if backlog.Oldest != 0 {
			status.OldestGarbageMs = max(tx.Now()-backlog.Oldest, 0)
		}
		return status, nil
	})
	if err != nil {
		return nil, schema.State{}, err // The decision may still be running, and writing to state.
	}
	return status, state, nil
}

func problems(l *api.Losses) (found []*api.Problem) {
	if l.MissingLayers > 0 {
		found = append(found, &api.Problem{
			Kind:   "missing_layers",
			What:   fmt.Sprintf("sealed layers are missing or damaged (%d of them)", l.MissingLayers),
			Advice: "tidemark fsck names them; put their objects back, or give them up with tidemark gc accept-loss",
		})
	}
	if l.UnaccountedObjects > 0 {
		found = append(found, &api.Problem{
			Kind:   "unaccounted_objects",
			What:   fmt.Sprintf("the bucket has layers that this catalog never issued (%d of them, with %s)", l.UnaccountedObjects, humanize.IBytes(uint64(l.UnaccountedBytes))),
			Advice: "they are from lost commits or from a copy of the cluster, and stay until tidemark gc accept-loss",
		})
	}
	return found
}

// lostSandboxes returns a problem that names the first sandboxes whose head or base was given up, if there are any.
func lostSandboxes(v *schema.View) []*api.Problem {
	const mostNames = 20
	var names []string
	for _, box := range v.LostSandboxes(mostNames + 1) {
		names = append(names, box.Name.String())
	}
	if len(names) == 0 {
		return nil
	}
	if len(names) > mostNames {
		names[mostNames] = "and more"
	}
	return []*api.Problem{{
		Kind:   "lost_sandboxes",
		What:   "sandboxes cannot be opened, because their head or base was given up: " + strings.Join(names, ", "),
		Advice: "take a checkpoint of each that a volume has open; roll the others back to one that tidemark sandbox log shows, or delete them",
	}}
}
