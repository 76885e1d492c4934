package retention

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
)

// The time at which a publish arrives says little about its data: a request can be late, an upload
// can stall, and a host can thaw after its sandbox has moved. So snapshots have only a partial order.
// One is certainly newer than another if it is dated later, and either
//
//   - its writer began after the other was published, or
//   - it is a later step of the same writer, or
//   - it has the same writer, and its upload began after the other was published. That is
//     for callers that say nothing about their writers, and so give no steps.
//
// Because of the dates there is no cycle, whatever callers claim. See journal/snapshot-ages.md.

// upgradeGrace is how long a snapshot from before writers were recorded counts as newer than nothing.
// After that it counts by its date, or a sandbox that never runs again would keep all its checkpoints.
const upgradeGrace = 7 * 24 * time.Hour

// began returns a time that is not after the beginning of a snapshot's writer.
func began(s *api.Snapshot, now int64) int64 {
	if s.BeganUnixMs == 0 && published(s) < now-upgradeGrace.Milliseconds() {
		return s.CreatedUnixMs
	}
	return s.BeganUnixMs
}

// published returns a time that is not before a snapshot was published.
func published(s *api.Snapshot) int64 { return max(s.CreatedUnixMs, s.LatestCreatedUnixMs) }

// A Generation is snapshots that have one time of creation. They count as one, so chance
// never chooses between them, and a squash's copy does not take the place of another checkpoint.
type Generation []*api.Snapshot

func (g Generation) created() int64 { return g[0].CreatedUnixMs }

// generations divides snapshots that are sorted newest first.
func generations(snapshots []*api.Snapshot) (all []Generation) {
	for _, s := range snapshots {
		last := len(all) - 1
		if last >= 0 && all[last].created() == s.CreatedUnixMs {
			all[last] = append(all[last], s)
		} else {
			all = append(all, Generation{s})
		}
	}
	return all
}

// A ranking finds the generations that are certainly newer than a snapshot. It looks for no more
// than are wanted, so it keeps only that many of the best candidates of each kind.
type ranking struct {
	wanted    int
	beganLast []candidate            // the latest first
	lastSteps map[string][]candidate // by writer, the newest first
	// uploadedLast is by writer too, the latest first.
	uploadedLast map[string][]candidate
}

// A candidate is a generation, and the least time or step that any of its snapshots has.
type candidate struct {
	Generation
	least int64
}

func candidates(snapshots []*api.Snapshot, value func(*api.Snapshot) int64) (all []candidate) {
	for _, g := range generations(snapshots) {
		least := value(g[0])
		for _, s := range g {
			least = min(least, value(s))
		}
		all = append(all, candidate{g, least})
	}
	return all
}

// rank ranks snapshots that are sorted newest first.
func rank(snapshots []*api.Snapshot, wanted int, now int64) ranking {
	best := func(all []candidate) []candidate { return slices.Clone(all[:min(len(all), wanted)]) }
	latest := func(all []candidate) []candidate {
		slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(b.least, a.least) })
		return best(all)
	}
	r := ranking{wanted: wanted, lastSteps: map[string][]candidate{}, uploadedLast: map[string][]candidate{}}
	r.beganLast = latest(candidates(snapshots, func(s *api.Snapshot) int64 { return began(s, now) }))

	byWriter := map[string][]*api.Snapshot{}
	for _, s := range snapshots {
		if s.Writer != "" {
			byWriter[s.Writer] = append(byWriter[s.Writer], s)
		}
	}
	for writer, own := range byWriter {
		r.lastSteps[writer] = best(candidates(own, (*api.Snapshot).GetStep))
		r.uploadedLast[writer] = latest(candidates(own, (*api.Snapshot).GetUploadBeganUnixMs))
	}
	return r
}

// newer returns the wanted number of generations that are certainly newer than a snapshot, or nil if there are fewer.
func (r ranking) newer(s *api.Snapshot) []Generation {
	var found []Generation
	for _, c := range slices.Concat(r.beganLast, r.uploadedLast[s.Writer]) {
		if c.created() > s.CreatedUnixMs && c.least >= published(s) {
			found = append(found, c.Generation)
		}
	}
	for _, c := range r.lastSteps[s.Writer] {
		if c.created() > s.CreatedUnixMs && c.least > s.Step {
			found = append(found, c.Generation)
		}
	}
	if len(found) < r.wanted {
		return nil
	}
	// A generation may be newer for several reasons, and must count once.
	slices.SortStableFunc(found, func(a, b Generation) int { return cmp.Compare(b.created(), a.created()) })
	found = slices.CompactFunc(found, func(a, b Generation) bool { return a.created() == b.created() })
	if len(found) < r.wanted {
		return nil
	}
	return found[:r.wanted]
}

// divide sorts snapshots newest first, and divides them into those that keepLast keeps and those that it
// does not. For each of the latter, the ranking has enough newer generations among the former.
func divide(snapshots []*api.Snapshot, keepLast int, now int64) (kept, displaced []*api.Snapshot, r ranking) {
	SortNewestFirst(snapshots)
	amongAll := rank(snapshots, keepLast, now)
	newest := slices.DeleteFunc(slices.Clone(snapshots), func(s *api.Snapshot) bool { return amongAll.newer(s) != nil })
	// With wrong clocks, a snapshot may be certainly older only than one that is displaced itself.
	r = rank(newest, keepLast, now)
	for _, s := range snapshots {
		if r.newer(s) == nil {
			kept = append(kept, s)
		} else {
			displaced = append(displaced, s)
		}
	}
	return kept, displaced, r
}
