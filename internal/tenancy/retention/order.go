package retention

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/policy"
)

// The time at which a publish arrives says little about its data: a request can be late, an upload
// can stall, and a host can thaw after its sandbox has moved. So snapshots have only a partial order.
// One is certainly newer than another if it is dated later, and either
//
//   - its writer began after the other was published, and after the other's writer had closed, or
//   - its writer began after the other was published, and knew of it: it began from
//     the last snapshot of the other's writer, or has the same holder. The
//     same holder is not enough while the other's writer has named itself and is open. Or
//   - it is a later step of the same writer, or
//   - it has the same writer, and its upload began after the other was published. That is
//     for callers that say nothing about their writers, and so give no steps.
//
// Because of the dates there is no cycle, whatever callers claim. See journal/snapshot-ages.md.

// upgradeGrace is how long a snapshot from before writers were recorded counts as newer than nothing.
// After that it counts by its date, or a sandbox that never runs again would keep all its checkpoints.
const upgradeGrace = policy.UpgradeGrace

// began returns a time that is not after the beginning of a snapshot's writer.
func began(s *api.Snapshot, now int64) int64 {
	if s.BeganUnixMs == 0 && published(s) < now-upgradeGrace.Milliseconds() {
		return s.CreatedUnixMs
	}
	return s.BeganUnixMs
}

// published returns a time that is not before a snapshot was published.
func published(s *api.Snapshot) int64 { return max(s.CreatedUnixMs, s.LatestCreatedUnixMs) }

// An ending is how far a writer has got. Each shard knows only its own part of that.
type ending struct {
	closed int64  // a time that is not before it closed, or 0 if it is not known to have
	head   string // of its last snapshot
	dated  int64  // the date of the snapshot that has told of that head
}

// endingOf returns what a snapshot's shard says about its writer.
func endingOf(s *api.Snapshot) ending {
	if s.WriterOpen {
		return ending{math.MaxInt64, s.WriterHead, s.CreatedUnixMs}
	}
	return ending{s.WriterClosedUnixMs, s.WriterHead, s.CreatedUnixMs}
}

// and adds what another shard or an older snapshot says.
func (e ending) and(other ending) ending {
	if e.head == "" {
		e.head, e.dated = other.head, other.dated
	}
	e.closed = max(e.closed, other.closed)
	return e
}

// lineageOf is empty unless a snapshot's writer has not named itself. Such a writer may go on under another ID, but keeps its holder and its beginning.
func lineageOf(s *api.Snapshot) string {
	if s.UploadBeganUnixMs == 0 {
		return ""
	}
	return fmt.Sprint(holderOf(s), " ", s.BeganUnixMs)
}

// endings returns the endings of the writers, the holders and the lineages of snapshots that are sorted newest first.
func endings(snapshots []*api.Snapshot) map[string]ending {
	all := map[string]ending{}
	for _, s := range snapshots {
		for _, key := range []string{s.Writer, holderOf(s), lineageOf(s)} {
			if key != "" && s.WriterHolder != "" {
				all[key] = all[key].and(endingOf(s))
			}
		}
	}
	return all
}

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
	// beganLastFrom is by the writer's base, and beganLastOn is by its holder.
	beganLastFrom, beganLastOn map[string][]candidate

	endings map[string]ending // by writer, by holder and by lineage
	// partial says that some shards may be missing, on which a writer that seems closed may have gone on.
	partial bool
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
func rank(snapshots []*api.Snapshot, wanted int, now int64, partial bool) ranking {
	best := func(all []candidate) []candidate { return slices.Clone(all[:min(len(all), wanted)]) }
	latest := func(all []candidate) []candidate {
		slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(b.least, a.least) })
		return best(all)
	}
	beganLast := func(some []*api.Snapshot) []candidate {
		return latest(candidates(some, func(s *api.Snapshot) int64 { return began(s, now) }))
	}
	lastSteps := func(own []*api.Snapshot) []candidate { return best(candidates(own, (*api.Snapshot).GetStep)) }
	uploadedLast := func(own []*api.Snapshot) []candidate {
		return latest(candidates(own, (*api.Snapshot).GetUploadBeganUnixMs))
	}
	return ranking{
		wanted:        wanted,
		endings:       endings(snapshots),
		partial:       partial,
		beganLast:     beganLast(snapshots),
		beganLastFrom: chooseBy(snapshots, (*api.Snapshot).GetWriterBase, beganLast),
		beganLastOn:   chooseBy(snapshots, holderOf, beganLast),
		lastSteps:     chooseBy(snapshots, (*api.Snapshot).GetWriter, lastSteps),
		uploadedLast:  chooseBy(snapshots, (*api.Snapshot).GetWriter, uploadedLast),
	}
}

// holderOf returns the holder of a snapshot's writer. A shard has no record of a writer that publishes only once.
func holderOf(s *api.Snapshot) string { return cmp.Or(s.WriterHolder, s.GetPublishedBy().GetHolder()) }

// chooseBy divides snapshots by a key, and chooses among those of each. It leaves out those whose key is empty.
func chooseBy(snapshots []*api.Snapshot, key func(*api.Snapshot) string, choose func([]*api.Snapshot) []candidate) map[string][]candidate {
	byKey := map[string][]*api.Snapshot{}
	for _, s := range snapshots {
		if k := key(s); k != "" {
			byKey[k] = append(byKey[k], s)
		}
	}
	chosen := map[string][]candidate{}
	for k, some := range byKey {
		chosen[k] = choose(some)
	}
	return chosen
}

// ending returns what all shards say about a snapshot's writer. One of format 8 that is no longer held may be by any writer of its holder.
func (r ranking) ending(s *api.Snapshot) ending {
	all := r.endings[s.Writer].and(endingOf(s))
	all.closed = max(all.closed, r.endings[lineageOf(s)].closed)
	ofHolder := r.endings[holderOf(s)]
	if ofHolder.dated < s.CreatedUnixMs { // an older snapshot is not the last of this one's writer
		ofHolder.head = ""
	}
	wentOn := s.WriterHead == "" && s.WriterHolder != "" && ofHolder.dated > s.CreatedUnixMs
	if s.BeganUnixMs == 0 && (!s.WriterOpen || wentOn) {
		return ofHolder.and(all)
	}
	return all
}

// ended returns a time that is not before a snapshot was published, nor before its writer closed.
func (r ranking) ended(s *api.Snapshot) int64 {
	closed := r.ending(s).closed
	// A volume's snapshot from before the upgrade may say nothing about its writer, and leave that to its later ones.
	silent := s.WriterHead == "" && (s.Writer != "" || s.BeganUnixMs == 0)
	if r.partial && (closed != 0 || silent) {
		return math.MaxInt64
	}
	return max(published(s), closed)
}

// onSameHolder returns the candidates that a snapshot's own holder has written, unless its writer is known to be another
// volume that is still open. A caller that names no writer may just never release its holds.
func (r ranking) onSameHolder(s *api.Snapshot) []candidate {
	named := s.BeganUnixMs != 0 && s.UploadBeganUnixMs == 0
	if named && r.ended(s) == math.MaxInt64 {
		return nil
	}
	return r.beganLastOn[holderOf(s)]
}

// resumed returns the candidates whose writers began from the last snapshot of a snapshot's writer. If that has
// been squashed, and the snapshot is its copy, they may have begun from the copy too.
func (r ranking) resumed(s *api.Snapshot) []candidate {
	switch last := r.ending(s).head; {
	case last == "" && s.WriterHolder != "": // the writer is known, and may have gone on
		return nil
	case last == "" || last == s.OriginalHead:
		return slices.Concat(r.beganLastFrom[s.Head], r.beganLastFrom[last])
	default:
		return r.beganLastFrom[last]
	}
}

// newer returns the wanted number of generations that are certainly newer than a snapshot, or nil if there are fewer.
func (r ranking) newer(s *api.Snapshot) []Generation {
	var found []Generation
	ended := r.ended(s)
	for _, c := range r.beganLast {
		if c.created() > s.CreatedUnixMs && c.least >= ended {
			found = append(found, c.Generation)
		}
	}
	for _, c := range slices.Concat(r.resumed(s), r.onSameHolder(s), r.uploadedLast[s.Writer]) {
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
func divide(snapshots []*api.Snapshot, keepLast int, now int64, partial bool) (kept, displaced []*api.Snapshot, r ranking) {
	SortNewestFirst(snapshots)
	amongAll := rank(snapshots, keepLast, now, partial)
	newest := slices.DeleteFunc(slices.Clone(snapshots), func(s *api.Snapshot) bool { return amongAll.newer(s) != nil })
	// With wrong clocks or an open writer, a snapshot may be certainly older only than one that is displaced itself.
	r = rank(newest, keepLast, now, partial)
	r.endings = amongAll.endings
	for _, s := range snapshots {
		if r.newer(s) == nil {
			kept = append(kept, s)
		} else {
			displaced = append(displaced, s)
		}
	}
	return kept, displaced, r
}
