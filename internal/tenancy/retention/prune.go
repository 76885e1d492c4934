package retention

import (
	"slices"

	"github.com/tidemark/tidemark/api"
)

// Prunable returns those of some snapshots that a rule makes due, newest first. Unlike a
// namespace's rule, it also chooses snapshots that have an expiry. But a snapshot is never deleted
// in favour of a newer one that expires before it, since neither would be left in the end.
func Prunable(rule *api.RetentionRule, now int64, snapshots []*api.Snapshot) (due []*api.Snapshot) {
	snapshots = slices.Clone(snapshots)
	SortNewestFirst(snapshots)
	amongLasting := NewSelector(rule, now)
	amongAll := NewSelector(rule, now)
	for _, s := range snapshots {
		// In this order, the only snapshot that can become due is the one that is added.
		chosen, _ := amongAll.Add(s)
		switch {
		case s.ExpiresUnixMs == 0:
			chosen, _ = amongLasting.Add(s)
		case outlastsAny(s, amongAll.Newer(s)):
			continue
		}
		due = append(due, chosen...)
	}
	return due
}

// outlastsAny reports whether all of some generation expires before a snapshot does.
func outlastsAny(s *api.Snapshot, generations []Generation) bool {
	lastsAsLong := func(other *api.Snapshot) bool {
		return other.ExpiresUnixMs == 0 || other.ExpiresUnixMs >= s.ExpiresUnixMs
	}
	return slices.ContainsFunc(generations, func(g Generation) bool { return !slices.ContainsFunc(g, lastsAsLong) })
}
