package audit

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// These rules check that a recovery loses nothing of hosts that have no ticket, since none of those is answered early.

// stockIsRight requires each listing of all snapshots, holds and names to have
// those that surely exist, and none that has surely ended.
func stockIsRight(r record) (broken record) {
	l := newLedger(r)
	sets := grants(r, "set")
	removing := sets.where(func(e event) bool { return e.Snapshot == "" }).firsts(func(e event) (string, time.Duration) { return e.Name, e.Start })
	for _, stock := range r.of("stock") {
		has := map[string]bool{}
		for _, id := range stock.List {
			has[id] = true
		}
		broken = append(broken, grants(r, "hold", "add", "save", "set", "release", "delete").where(func(e event) bool {
			switch id := cmp.Or(e.Hold, e.Snapshot); {
			case e.End > stock.Start:
				return false
			case e.Op == "set":
				return id == "" && has[e.Name] || id != "" && !has[e.Name] && removing.at(e.Name) > stock.End
			case e.Op == "release" || e.Op == "delete":
				return has[id]
			default:
				return !has[id] && l.until(e) > stock.End
			}
		})...)
	}
	return broken
}

// stockIsWhole wants all that is listed to keep its bytes until it is ended.
func stockIsWhole(r record) record {
	l := newLedger(r)
	ends := map[string]record{}
	for _, e := range r.of("release", "delete", "fence") {
		ends[e.Hold+e.Snapshot+e.Holder] = append(ends[e.Hold+e.Snapshot+e.Holder], e)
	}
	return r.of("stocked").where(func(e event) bool {
		until := never
		for _, end := range slices.Concat(ends[cmp.Or(e.Hold, e.Snapshot)], ends[e.Holder]) {
			if end.End > e.Start {
				until = min(until, end.Start)
			}
		}
		return l.broken(e.Got) < until
	})
}

// holdersAreUnique is for hosts that give a new boot ID each time.
func holdersAreUnique(r record) record {
	seen := map[string]bool{}
	return r.of("register").where(func(e event) (twice bool) {
		twice = seen[e.Holder] && strings.HasPrefix(e.Name, churned)
		seen[e.Holder] = true
		return twice
	})
}
