// Package retention deletes the snapshots that have expired, or that a rule no longer keeps. A rule is
// a namespace's own, or is run once by Prune. The package only proposes: the snapshot's shard checks
// again in the decision that deletes.
package retention

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
)

// A selector applies a rule to snapshots that come in any order. It remembers at most about twice
// as many as the rule keeps, so a namespace need not fit in memory.
//
// A snapshot is due only once enough have been seen that displace it. So a listing that is
// partial can make fewer snapshots due, and never more.
type selector struct {
	rule   *api.RetentionRule
	now    int64
	memory int // the bytes that it may use

	kept     []*candidate // those that are not known to be displaced
	used     int          // their weight
	ranked   int          // their weight after the last ranking
	families int          // how many they had then
	// signsOfLife are by their family and writer.
	signsOfLife map[line]*candidate
	signsWeight int
	// partial says that some snapshots were not listed, or have been forgotten.
	partial bool
	// tooLarge has the groups of which some were forgotten.
	tooLarge groupSet
}

// newSelector returns a selector for a rule. now must be a time that has certainly been reached.
func newSelector(rule *api.RetentionRule, now int64, memory int) *selector {
	return &selector{rule: rule, now: now, memory: memory, signsOfLife: map[line]*candidate{}}
}

// add takes a snapshot, and returns some that are now known to be due. They may have names.
func (s *selector) add(snapshot *api.Snapshot) (due []*candidate) {
	if snapshot.Missing { // One that cannot be restored must not be kept in place of one that can.
		s.passOver(snapshot)
		return nil
	}
	if !expiry.Covers(s.rule, snapshot) {
		return nil
	}
	c := &candidate{Snapshot: snapshot}
	if s.rule.KeepLast == 0 {
		return s.deletable([]*candidate{c})
	}
	c.family = familyOf(s.rule, snapshot)
	s.kept = append(s.kept, c)
	s.used += weight(c)
	// Ranking only once the weight has doubled bounds the work for each snapshot.
	if s.used <= min(2*s.ranked+s.memory/16, s.memory) {
		return nil
	}
	return s.dropDisplaced()
}

// passOver takes a snapshot that the rule neither counts nor deletes.
func (s *selector) passOver(snapshot *api.Snapshot) {
	if s.rule.KeepLast > 0 && expiry.Covers(s.rule, snapshot) {
		s.noteSignOfLife(&candidate{Snapshot: snapshot, family: familyOf(s.rule, snapshot)})
	}
}

// leaveToWindows notes that the selector may miss any writer's later snapshots. It then finds no branch abandoned.
func (s *selector) leaveToWindows() {
	s.partial = true
	s.tooLarge.allValues = true
}

// full reports whether what the rule keeps leaves too little memory to go on, and can be divided between several selectors.
func (s *selector) full() bool { return s.ranked > s.memory/4*3 && s.families > 1 }

// dropDisplaced drops the snapshots that are displaced, and returns those of them that are due. Call it after the last add.
func (s *selector) dropDisplaced() (due []*candidate) {
	if len(s.kept) == 0 {
		return nil
	}
	sortNewestFirst(s.kept)
	rank(s.kept, int(s.rule.KeepLast), lasts)
	displaced := s.drop()
	if slices.ContainsFunc(s.kept, expires) {
		s.rankExpiring()
		displaced = append(displaced, s.drop()...)
	}
	s.limitFamilies()
	return s.deletable(displaced)
}

func lasts(c *candidate) bool { return c.ExpiresUnixMs == 0 }

func expires(c *candidate) bool { return !lasts(c) }

func always(*candidate) bool { return true }

func outlasts(kept, other *api.Snapshot) bool {
	return catalog.ShownLifespan(kept).Outlasts(catalog.ShownLifespan(other))
}

// isSpared reports whether a listed snapshot's shard would refuse to delete it for retention.
func isSpared(s *api.Snapshot) bool { return s.Spared || s.SandboxHead }

// rankExpiring lets snapshots with an expiry count too, which only Prune selects among. No snapshot
// goes in favour of one that expires before it, since neither would be left in the end.
func (s *selector) rankExpiring() {
	rank(s.kept, int(s.rule.KeepLast), always)
	for _, c := range s.kept {
		goesFirst := func(newer *candidate) bool { return !outlasts(newer.Snapshot, c.Snapshot) }
		if lasts(c) || slices.ContainsFunc(c.newer, goesFirst) {
			c.displaced = false
		}
	}
}

// drop removes the displaced snapshots. Their ancestors may be listed later, so the oldest successor of each inherits what it covers.
func (s *selector) drop() (displaced []*candidate) {
	for _, c := range s.kept {
		if !c.displaced {
			continue
		}
		displaced = append(displaced, c)
		heir := c.newer[len(c.newer)-1]
		for _, covered := range c.covers() {
			heir.inherit(covered)
		}
		c.inherited = nil
	}
	s.kept = slices.DeleteFunc(s.kept, func(c *candidate) bool { return c.displaced })
	return displaced
}

// limitFamilies bounds each family's memory, since anybody can publish any number of snapshots that displace nothing. A
// family that has a quarter of the memory forgets all but its newest. The listing then judges its group in windows.
func (s *selector) limitFamilies() {
	type tally struct{ snapshots, weight int }
	families := map[family]tally{}
	all := s.kept
	s.kept = nil
	s.used = 0
	for _, c := range all {
		t := families[c.family]
		if t.weight+weight(c) > s.memory/4 {
			c.inherited = nil
			s.partial = true
			s.tooLarge.add(s.rule, c.Snapshot)
			if t.snapshots >= int(s.rule.KeepLast) {
				continue
			}
		}
		weight := weight(c)
		families[c.family] = tally{t.snapshots + 1, t.weight + weight}
		s.kept = append(s.kept, c)
		s.used += weight
	}
	s.ranked = s.used
	s.families = len(families)
}

// weight is about how much memory a snapshot takes.
func weight(c *candidate) int {
	return 512 + 64*len(c.Labels) + 128*(len(c.Marks)+len(c.inherited)) + len(c.family.labels) + proto.Size(c.Snapshot)
}

// deletable removes from a list the snapshots that are spared, and those that may be too young for the rule.
func (s *selector) deletable(candidates []*candidate) []*candidate {
	return slices.DeleteFunc(candidates, func(c *candidate) bool {
		tooYoung := s.rule.OlderThanMs != 0 && published(c.Snapshot) >= s.now-s.rule.OlderThanMs
		return tooYoung || isSpared(c.Snapshot)
	})
}
