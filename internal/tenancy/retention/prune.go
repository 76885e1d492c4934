package retention

import (
	"slices"

	"github.com/tidemark/tidemark/api"
)

// Prunable returns those of some snapshots that a rule makes due, newest first. Unlike a
// namespace's rule, it also chooses snapshots that have an expiry. But a snapshot is never deleted
// in favour of a newer one that expires before it, since neither would be left in the end.
// The rule must have no per_label. By their IDs, it also returns the generations that make them due.
func Prunable(rule *api.RetentionRule, now int64, snapshots []*api.Snapshot) (due []*api.Snapshot, newer map[string][]Generation) {
	all := slices.DeleteFunc(slices.Clone(snapshots), func(s *api.Snapshot) bool { return !counts(rule, s) })
	SortNewestFirst(all)
	if rule.KeepLast == 0 {
		return oldEnough(rule, now, all), nil
	}
	lasting := slices.DeleteFunc(slices.Clone(all), func(s *api.Snapshot) bool { return s.ExpiresUnixMs != 0 })
	_, due, amongLasting := divide(lasting, int(rule.KeepLast), now, false)
	newer = map[string][]Generation{}
	for _, s := range due {
		newer[s.Id] = amongLasting.newer(s)
	}
	_, displaced, amongAll := divide(all, int(rule.KeepLast), now, false)
	for _, s := range displaced {
		if s.ExpiresUnixMs != 0 && !outlastsAny(s, amongAll.newer(s)) {
			due = append(due, s)
			newer[s.Id] = amongAll.newer(s)
		}
	}
	SortNewestFirst(due)
	return oldEnough(rule, now, due), newer
}

// outlastsAny reports whether all of some generation expires before a snapshot does.
func outlastsAny(s *api.Snapshot, generations []Generation) bool {
	lastsAsLong := func(other *api.Snapshot) bool {
		return other.ExpiresUnixMs == 0 || other.ExpiresUnixMs >= s.ExpiresUnixMs
	}
	return slices.ContainsFunc(generations, func(g Generation) bool { return !slices.ContainsFunc(g, lastsAsLong) })
}
