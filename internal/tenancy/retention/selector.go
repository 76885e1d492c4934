// Package retention deletes the snapshots that have expired, or that a namespace's rule no
// longer keeps. It only proposes: the snapshot's shard checks again in the decision that
// deletes, in catalog/expiry. The command prune shares its Selector.
package retention

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
)

// A Selector applies a rule to snapshots that come in any order. It remembers only those
// that the rule keeps as the newest, so a namespace need not fit in memory.
//
// A snapshot is due only once enough newer ones have been seen. So a listing that is
// partial can make fewer snapshots due, and never more.
type Selector struct {
	rule   *api.RetentionRule
	now    int64
	newest map[string][]Generation // for each value of the rule's per_label, newest first
}

// A Generation is the snapshots that have one time of creation. They count as one, so chance
// never chooses between them, and a squash's copy does not take the place of another checkpoint.
type Generation []*api.Snapshot

func (g Generation) created() int64 { return g[0].CreatedUnixMs }

// NewSelector returns a selector for a rule. now must be a time that has certainly been reached.
func NewSelector(rule *api.RetentionRule, now int64) *Selector {
	return &Selector{rule: rule, now: now, newest: map[string][]Generation{}}
}

// Add takes a snapshot, and returns those that are now known to be due. They may have names.
// It also returns those that it will not remember, whether they are due or not.
func (s *Selector) Add(snapshot *api.Snapshot) (due, forgotten []*api.Snapshot) {
	// A snapshot that cannot be restored must not be kept in place of one that can.
	if snapshot.Missing || !expiry.Covers(s.rule, snapshot) {
		return nil, []*api.Snapshot{snapshot}
	}
	forgotten = s.rank(snapshot)
	for _, old := range forgotten {
		if s.oldEnough(old) {
			due = append(due, old)
		}
	}
	return due, forgotten
}

// rank puts a snapshot among the newest of its group, and returns the generation that drops out.
func (s *Selector) rank(snapshot *api.Snapshot) Generation {
	if s.rule.KeepLast == 0 {
		return Generation{snapshot}
	}
	group := snapshot.Labels[s.rule.PerLabel]
	newest := s.newest[group]
	at, tied := slices.BinarySearchFunc(newest, snapshot.CreatedUnixMs, func(g Generation, created int64) int {
		return cmp.Compare(created, g.created())
	})
	if tied {
		newest[at] = append(newest[at], snapshot)
		return nil
	}
	newest = slices.Insert(newest, at, Generation{snapshot})
	var dropped Generation
	if len(newest) > int(s.rule.KeepLast) {
		dropped = newest[len(newest)-1]
		newest = slices.Delete(newest, len(newest)-1, len(newest))
	}
	s.newest[group] = newest
	return dropped
}

// oldEnough reports whether a snapshot is old enough to delete. It uses the latest time at which
// the snapshot may have been created.
func (s *Selector) oldEnough(snapshot *api.Snapshot) bool {
	created := max(snapshot.CreatedUnixMs, snapshot.LatestCreatedUnixMs)
	if newer := s.Newer(snapshot); len(newer) > 0 && created >= newer[len(newer)-1].created() {
		return false
	}
	return s.rule.OlderThanMs == 0 || created < s.now-s.rule.OlderThanMs
}

// Newer returns the generations because of which a snapshot is due. It may be deleted only
// while each of them has a snapshot that can be restored.
func (s *Selector) Newer(due *api.Snapshot) []Generation {
	return s.newest[due.Labels[s.rule.PerLabel]]
}
