package collector

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// checkpointEvery is after how many pages a pass saves its position. A new leader may have to read
// that many again.
const checkpointEvery = 32

// mark is the full mark. It reads all of the shard's layers, and finds any garbage that was not
// proposed when it lost its last reference.
type mark struct {
	*Collector
	resumed bool   // whether the saved position has been read
	after   uint64 // the last serial seen
	unsaved int    // how many layers were seen since the position was saved
	queued  uint64 // the place in the queue of its last proposal
}

func (m *mark) step(ctx context.Context) (time.Duration, error) {
	view := m.Arbiter.Committed()
	// Wait until Condemn has dealt with the last proposals. Until then, each pass would find the
	// same leaves again, and fill the queue with duplicates that delay the proposals that matter.
	if view.StillProposed(m.queued) {
		return pollInterval, nil
	}
	if !m.resumed {
		m.after = view.State().Mark.After
	}
	began := m.Clock.Monotonic()
	page := view.Mark(m.after, m.Sizes.Page)
	pause := pauseAfterPage(m.Clock.Monotonic() - began)
	if view.Err() != nil {
		return 0, view.Err()
	}
	m.resumed = true
	for leaves := range slices.Chunk(page.Leaves, m.Sizes.Batch) {
		place, err := arbiter.Decide(ctx, m.Arbiter, arbiter.Background, func(tx *catalog.Tx) (uint64, error) { return tx.Propose(leaves), nil })
		if err != nil {
			return 0, err
		}
		m.queued = place
	}
	next := page.Last
	seen := m.unsaved + page.Seen
	if page.Seen < m.Sizes.Page {
		next = 0
		pause = max(m.Config.MarkRest, pollInterval)
	}
	if m.after == 0 || next == 0 || seen >= checkpointEvery*m.Sizes.Page {
		if err := arbiter.Housekeep(ctx, m.Arbiter, func(tx *catalog.Tx) { tx.Checkpoint(&tx.State.Mark, next, seen) }); err != nil {
			return 0, err
		}
		seen = 0
	}
	m.after = next
	m.unsaved = seen
	return pause, nil
}

// examples is how many findings a report names.
const examples = 100

// DryRun runs a full mark that changes nothing, and reports what would be reclaimed, including what
// only some dead links of other shards keep.
func (c *Collector) DryRun(ctx context.Context, deadLinks []*api.DeadLink) (*api.DryRunMarkResponse, error) {
	report := &api.DryRunMarkResponse{}
	garbage := inspect.Garbage{}
	view := c.Arbiter.Committed()
	report.Due = describeDue(view.View, c.Clock.Wall().Add(dryRunLooksAhead).UnixMilli())
	trace := func(leaf uint64) {
		for _, l := range inspect.TraceWithLinks(view.View, leaf, garbage) {
			if l.IsLink {
				report.DeadLinks = append(report.DeadLinks, &api.DeadLink{ParentShard: uint32(l.Parent.Shard), Token: l.Token[:]})
				continue
			}
			report.GarbageLayers++
			report.GarbageBytes += l.Spec.Size
			if len(report.Examples) < examples {
				report.Examples = append(report.Examples, l.ID.String())
			}
		}
	}
	for _, link := range deadLinks {
		var token ids.Token
		copy(token[:], link.Token)
		pin, found := view.Token(schema.FirstRecord(token))
		if found && pin.Outcome == schema.OutcomeHeld {
			garbage[pin.Serial] = true
			trace(pin.Layer)
		}
	}
	for after := uint64(0); ctx.Err() == nil; {
		page := view.Mark(after, c.Sizes.Page)
		report.Scanned += int64(page.Seen)
		for _, leaf := range page.Leaves {
			trace(leaf)
		}
		after = page.Last
		if page.Seen < c.Sizes.Page {
			return report, view.Err()
		}
	}
	return nil, ctx.Err()
}
