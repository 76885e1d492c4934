package shard

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A lost layer may have descendants on any shard. So for as long as a shard has missing layers, it keeps
// telling the others, which then confirm no publish on top of them, and delete nothing in their favour.
// The others keep that only in memory, and forget it unless it is repeated.

const (
	lossInterval = time.Second
	// lossLife is how many intervals a report counts for. It outlasts a change of the sender's leader.
	lossLife = 30
	// maxReportedLosses bounds a report.
	maxReportedLosses = 10_000
)

// foreignLosses are the latest reports of other shards.
type foreignLosses struct {
	mu      sync.Mutex
	reports map[uint32]*lossReport
}

type lossReport struct {
	layers map[ids.Layer]bool
	left   int // how many more intervals it counts for
}

func (f *foreignLosses) age() {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.reports, func(_ uint32, report *lossReport) bool {
		report.left--
		return report.left <= 0
	})
}

// touch reports whether a chain has a layer that another shard has lost. It reads the chain only if any has.
func (f *foreignLosses) touch(view *schema.View, head ids.Layer) bool {
	f.mu.Lock()
	reports := slices.Collect(maps.Values(f.reports))
	f.mu.Unlock()
	if len(reports) == 0 {
		return false
	}
	return slices.ContainsFunc(view.Chain(head), func(e schema.Entry) bool {
		return slices.ContainsFunc(reports, func(report *lossReport) bool { return report.layers[e.ID] })
	})
}

// findingIn is View.FindingIn, for the parts of a chain that are on other shards too.
func (s *Shard) findingIn(view *schema.View, state *schema.State, head ids.Layer) (_ schema.Finding, found bool) {
	finding, found := view.FindingIn(state, head)
	return finding, found || s.foreignLosses.touch(view, head)
}

// ReportLosses takes another shard's list of its missing layers, in place of its last one.
func (s *Shard) ReportLosses(_ context.Context, req *api.ReportLossesRequest) (*api.ReportLossesResponse, error) {
	f := newForm("losses")
	report := &lossReport{layers: map[ids.Layer]bool{}, left: lossLife}
	for _, text := range req.Layers {
		report.layers[field(f, "layers", text, ids.ParseLayer)] = true
	}
	if f.err != nil {
		return nil, f.err
	}
	known := &s.foreignLosses
	known.mu.Lock()
	defer known.mu.Unlock()
	if known.reports == nil {
		known.reports = map[uint32]*lossReport{}
	}
	known.reports[req.From] = report
	if len(req.Layers) == 0 {
		delete(known.reports, req.From)
	}
	return &api.ReportLossesResponse{}, nil
}

// LossReports returns the task that tells the other shards of this one's missing layers.
func (s *Shard) LossReports() task.Task {
	hadLosses := false
	step := func(ctx context.Context) (time.Duration, error) {
		s.foreignLosses.age()
		view := s.Arbiter.Committed()
		state := view.State()
		var lost []string
		if state.Losses.Missing+state.Losses.Alarms > 0 && state.Serving() == nil {
			for _, id := range recovery.MissingLayers(view.View, ids.Layer{Shard: s.ID}, maxReportedLosses) {
				if id.Shard == s.ID {
					lost = append(lost, id.String())
				}
			}
		}
		if view.Err() != nil || len(lost) == 0 && !hadLosses {
			return lossInterval, view.Err()
		}
		hadLosses = len(lost) > 0
		return lossInterval, s.tellOthers(ctx, uint32(state.Shards), lost)
	}
	return task.Task{Name: "tell other shards of missing layers", Step: step}
}

func (s *Shard) tellOthers(ctx context.Context, shards uint32, lost []string) (failure error) {
	for other := range shards {
		if other == uint32(s.ID) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, lossInterval)
		_, err := s.Peers.ReportLosses(asking, &api.ReportLossesRequest{Shard: other, From: uint32(s.ID), Layers: lost})
		cancel()
		failure = cmp.Or(failure, err)
	}
	return failure
}
