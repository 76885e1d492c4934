package retention

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
)

// The time at which a publish arrives says little about its data: a request can be late, and a host can thaw
// after its sandbox has moved. So snapshots have only a partial order. Y displaces X if it is dated later, and
//
//   - both are checkpoints of one sandbox, and Y has the higher sequence, or else neither is a sandbox's, and
//   - Y is a later step of X's writer, or
//   - one of Y's marks has X's writer, at X's step or later, or
//   - both are pushes, and X was published and finished before Y began, or
//   - Y displaces a snapshot that displaces X.
//
// Because of the dates there is no cycle, whatever callers claim. See journal/descent.md.

// A family is the snapshots that count against each other under a rule. A writer's own steps also do across labels.
type family struct {
	value   string // of the rule's per_label
	sandbox string
	labels  string // all of them, if the rule does not say which ones matter
}

func familyOf(rule *api.RetentionRule, s *api.Snapshot) family {
	f := family{value: s.Labels[rule.PerLabel], sandbox: s.Sandbox}
	if goesByAllLabels(rule) && s.Sandbox == "" {
		f.labels = fmt.Sprintf("%q", s.Labels) // that sorts them
	}
	return f
}

func goesByAllLabels(rule *api.RetentionRule) bool {
	return rule.PerLabel == "" && len(rule.Labels) == 0 && !rule.AcrossLabels
}

// A line is some snapshots that are in order: a sandbox's checkpoints, a writer's steps, or else a family's pushes.
type line struct {
	family
	writer string
}

// A point is a sequence, a step or a time on a line.
type point struct {
	line
	at int64
}

// A candidate is a snapshot that a rule is about. It displaces another if it covers a line up to one of the other's places.
type candidate struct {
	*api.Snapshot
	family family
	// inherited is what it covers through displaced snapshots that are no longer in memory.
	inherited map[line]int64
	// isStandIn says that an earlier window has kept the snapshot. It has no places, and covers only what it has inherited.
	isStandIn bool

	// The last ranking has set the rest.
	displaced bool
	newer     []*candidate // if it is displaced, keep_last snapshots that displace it and were kept then, newest first
	date      int          // the same for all of one date, and less than the number of candidates
}

func (c *candidate) inherit(covered point) {
	if c.inherited == nil {
		c.inherited = map[line]int64{}
	}
	if at, found := c.inherited[covered.line]; !found || at < covered.at {
		c.inherited[covered.line] = covered.at
	}
}

func (c *candidate) isPush() bool {
	named := c.Writer != "" && c.UploadBeganUnixMs == 0
	return !named && c.BeganUnixMs != 0
}

// ownLine is the line on which only a writer itself covers its steps.
func (c *candidate) ownLine() line { return line{family{value: c.family.value}, c.Marks[0].Writer} }

func (c *candidate) places() (places []point) {
	if c.isStandIn {
		return nil
	}
	if c.Sandbox != "" {
		return []point{{line{family: c.family}, int64(c.Sequence)}}
	}
	if c.FinishedPush {
		places = append(places, point{line{family: c.family}, max(published(c.Snapshot), c.ReleasedUnixMs)})
	}
	if len(c.Marks) > 0 {
		own := c.Marks[0]
		places = append(places, point{line{c.family, own.Writer}, own.Step}, point{c.ownLine(), own.Step})
	}
	return places
}

func (c *candidate) covers() (covers []point) {
	for l, at := range c.inherited {
		covers = append(covers, point{l, at})
	}
	switch {
	case c.isStandIn:
		return covers
	case c.Sandbox != "":
		return append(covers, point{line{family: c.family}, int64(c.Sequence) - 1})
	case len(c.Marks) == 0:
		return covers
	case c.isPush():
		covers = append(covers, point{line{family: c.family}, c.BeganUnixMs})
	default:
		covers = append(covers, point{c.ownLine(), c.Marks[0].Step - 1})
	}
	for _, m := range c.Marks[1:] {
		covers = append(covers, point{line{c.family, m.Writer}, m.Step})
	}
	return covers
}

// successors returns the snapshots that must be restorable for this one to go. Some of those that
// displaced it may have been displaced since, and whatever displaces them displaces this one too.
func (c *candidate) successors() []*candidate {
	for {
		i := slices.IndexFunc(c.newer, func(n *candidate) bool { return n.displaced })
		if i < 0 {
			return c.newer
		}
		c.newer = c.newer[i].newer
	}
}

// published returns a time that is not before a snapshot was published.
func published(s *api.Snapshot) int64 { return max(s.CreatedUnixMs, s.LatestCreatedUnixMs) }

// newestFirst compares snapshots by their dates, and then by their IDs.
func newestFirst(a, b *api.Snapshot) int {
	return cmp.Or(cmp.Compare(b.CreatedUnixMs, a.CreatedUnixMs), cmp.Compare(b.Id, a.Id))
}

func sortNewestFirst(candidates []*candidate) {
	slices.SortFunc(candidates, func(a, b *candidate) int { return newestFirst(a.Snapshot, b.Snapshot) })
}

func idsOf(candidates []*candidate) (ids []string) {
	for _, c := range candidates {
		ids = append(ids, c.Id)
	}
	return ids
}
