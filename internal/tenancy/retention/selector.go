// Package retention deletes the snapshots that have expired, or that a namespace's rule no
// longer keeps. It only proposes: the snapshot's shard checks again in the decision that
// deletes, in catalog/expiry. The command prune shares its order of snapshots.
package retention

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
)

// A Selector applies a rule to snapshots that come in any order. It remembers at most about twice
// as many as the rule keeps, so a namespace need not fit in memory.
//
// A snapshot is due only once enough have been seen that are certainly newer. So a listing that is
// partial can make fewer snapshots due, and never more. For that, a writer counts as
// closed only once every shard has been seen, since it may have gone on elsewhere.
type Selector struct {
	rule   *api.RetentionRule
	now    int64
	memory int               // the bytes that it may use
	used   int               // the weight of all groups
	groups map[string]*group // for each value of the rule's per_label

	// MissedShard must be set before Finish if a shard could not be listed.
	MissedShard bool
}

// A group is the snapshots that count against each other, and are not known to be displaced.
type group struct {
	snapshots []*api.Snapshot
	weight    int
	ranked    int // how many were left when it was last ranked
	ranking   ranking
}

// NewSelector returns a selector for a rule. now must be a time that has certainly been reached.
func NewSelector(rule *api.RetentionRule, now int64, memory int) *Selector {
	return &Selector{rule: rule, now: now, memory: memory, groups: map[string]*group{}}
}

// Add takes a snapshot, and returns some that are now known to be due. They may have names.
func (s *Selector) Add(snapshot *api.Snapshot) (due []*api.Snapshot) {
	if !counts(s.rule, snapshot) {
		return nil
	}
	if s.rule.KeepLast == 0 {
		return oldEnough(s.rule, s.now, []*api.Snapshot{snapshot})
	}
	value := snapshot.Labels[s.rule.PerLabel]
	g := s.groups[value]
	if g == nil {
		g = &group{}
		s.groups[value] = g
	}
	s.remember(g, snapshot)
	// Ranking a group only once it has doubled bounds the work for each snapshot.
	if len(g.snapshots) <= 2*g.ranked && g.weight <= s.memory/2 {
		return nil
	}
	return s.rankGroup(g, true)
}

// Finish returns the rest of those that are due, once all snapshots have been added.
func (s *Selector) Finish() (due []*api.Snapshot) {
	for _, value := range slices.Sorted(maps.Keys(s.groups)) {
		g := s.groups[value]
		g.ranking.partial = s.MissedShard // Newer uses it for those that were due earlier
		if len(g.snapshots) > min(g.ranked, int(s.rule.KeepLast)) {
			due = append(due, s.rankGroup(g, s.MissedShard)...)
		}
	}
	return due
}

// Full reports whether the selector uses more memory than it may. One group alone never makes it full
// with the default sizes, so it always helps to divide the groups between several selectors.
func (s *Selector) Full() bool { return s.used > s.memory }

// Newer returns the generations because of which a snapshot is due. It may be deleted only while each of
// them has a snapshot that can be restored. If they are no longer known, it returns one that is empty.
func (s *Selector) Newer(due *api.Snapshot) []Generation {
	if s.rule.KeepLast == 0 {
		return nil
	}
	newer := s.groups[due.Labels[s.rule.PerLabel]].ranking.newer(due)
	if newer == nil {
		return []Generation{{}}
	}
	return newer
}

func (s *Selector) remember(g *group, snapshot *api.Snapshot) {
	w := weight(snapshot)
	g.snapshots = append(g.snapshots, snapshot)
	g.weight += w
	s.used += w
}

// rankGroup drops a group's displaced snapshots, and returns those of them that are due. Anybody can
// publish any number that displace nothing, so a group that has a quarter of the memory forgets all
// others but one of each of its newest generations. A snapshot that is forgotten is not deleted in this pass.
func (s *Selector) rankGroup(g *group, partial bool) (due []*api.Snapshot) {
	keepLast := int(s.rule.KeepLast)
	kept, displaced, ranking := divide(g.snapshots, keepLast, s.now, partial)
	s.used -= g.weight
	*g = group{ranking: ranking}
	for i, generation := range generations(kept) {
		for j, snapshot := range generation {
			if g.weight < s.memory/4 || i < keepLast && j == 0 {
				s.remember(g, snapshot)
			}
		}
	}
	g.ranked = len(g.snapshots)
	if g.ranked < len(kept) {
		g.ranking = rank(g.snapshots, keepLast, s.now, partial)
	}
	return oldEnough(s.rule, s.now, displaced)
}

// weight is about how much memory a snapshot takes.
func weight(s *api.Snapshot) int { return 512 + 64*len(s.Labels) + proto.Size(s) }

// counts reports whether a rule is about a snapshot. One that cannot be restored must not be
// kept in place of one that can.
func counts(rule *api.RetentionRule, s *api.Snapshot) bool {
	return !s.Missing && expiry.Covers(rule, s)
}

// oldEnough removes from a list the snapshots that may be too young for a rule to delete.
func oldEnough(rule *api.RetentionRule, now int64, snapshots []*api.Snapshot) []*api.Snapshot {
	return slices.DeleteFunc(snapshots, func(s *api.Snapshot) bool {
		return rule.OlderThanMs != 0 && published(s) >= now-rule.OlderThanMs
	})
}
