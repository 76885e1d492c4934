package collector

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
)

// Check compares the shard's rows with each other and with the bucket.
func (c *Collector) Check(ctx context.Context) (*api.CheckResponse, error) {
	report := &api.CheckResponse{}
	if err := c.checkRows(ctx, report); err != nil {
		return nil, err
	}
	if err := c.checkObjects(ctx, report); err != nil {
		return nil, err
	}
	return report, nil
}

func (c *Collector) checkObjects(ctx context.Context, report *api.CheckResponse) error {
	view := c.Arbiter.Committed()
	state := view.State()
	if view.Err() != nil {
		return view.Err()
	}
	for w := newWalk(c, 0, state); ctx.Err() == nil; {
		page, err := w.next(ctx)
		if err != nil {
			return err
		}
		report.Layers += int64(page.layers)
		report.Filler += int64(page.filler)
		report.Objects += int64(page.objects)
		report.Strays += int64(len(page.strays))
		for _, id := range page.lost {
			note(report, fmt.Sprintf("the object of sealed layer %v is missing or damaged", id))
		}
		if page.last {
			return nil
		}
	}
	return ctx.Err()
}

func (c *Collector) checkRows(ctx context.Context, report *api.CheckResponse) error {
	view := c.Arbiter.Committed()
	for after := []byte(nil); ctx.Err() == nil; {
		suspects, last := view.AuditPage(after, c.Sizes.Page)
		for _, key := range suspects {
			problem, err := arbiter.Decide(ctx, c.Arbiter, arbiter.Background, func(tx *catalog.Tx) (string, error) {
				problem := tx.Audit(key)
				if problem != "" {
					tx.Pause("alarm: " + problem)
				}
				return problem, nil
			})
			if err != nil {
				return err
			}
			if problem != "" {
				note(report, problem)
			}
		}
		if after = last; after == nil {
			return view.Err()
		}
	}
	return ctx.Err()
}

func note(report *api.CheckResponse, problem string) {
	if report.ProblemCount++; len(report.Problems) < examples {
		report.Problems = append(report.Problems, problem)
	}
}

// Status says how the collector is doing.
func (c *Collector) Status(ctx context.Context) (*api.GetCollectorResponse, error) {
	const countLimit = 100_000
	view := c.Arbiter.Committed()
	backlog := view.Backlog(countLimit)
	if view.Err() != nil {
		return nil, view.Err()
	}
	return arbiter.Decide(ctx, c.Arbiter, arbiter.Grant, func(tx *catalog.Tx) (*api.GetCollectorResponse, error) {
		s, n := tx.State, tx.State.Counts
		status := &api.GetCollectorResponse{
			Paused: s.WhyPaused(), HorizonUnixMs: s.Horizon,
			Proposed: int64(backlog.Proposed), Condemned: int64(backlog.Condemned),
			DeletedLayers: n.DeletedLayers, DeletedBytes: n.DeletedBytes,
			Layers: n.Layers, Bytes: n.Bytes, Snapshots: n.Snapshots, Holds: n.Holds, Links: n.Links,
			FullMarks: s.Mark.Finished, LastMarkMs: s.Mark.LastMillis, MarkedLayers: s.Mark.Seen,
		}
		if backlog.OldestCondemned != 0 {
			status.OldestCondemnedMs = max(tx.Now()-backlog.OldestCondemned, 0)
		}
		if backlog.Oldest != 0 {
			status.OldestGarbageMs = max(tx.Now()-backlog.Oldest, 0)
		}
		return status, nil
	})
}
