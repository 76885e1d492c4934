package audit

import (
	"cmp"
	"slices"
	"time"
)

// These rules check the promises of volumes, quotas and retention.

// filesFailOnlyWithTheMount allows a file an error only while both processes of its host's agent were dead.
func filesFailOnlyWithTheMount(r record) record {
	faults := r.of("fault")
	return r.of("file error").where(func(e event) bool {
		return !slices.ContainsFunc(faults, func(fault event) bool {
			return fault.Name == killBoth && fault.Holder == e.Holder && fault.Start <= e.End && e.Start <= fault.End
		})
	})
}

// checkpointsResume requires that a snapshot has the files as they were at one
// instant of its checkpoint, and that every host finds the same instant.
func checkpointsResume(r record) record {
	instants := map[string][]string{}
	for _, e := range r.of("checkpoint") {
		instants[e.Snapshot] = e.List
	}
	return r.of("volume resume").where(func(e event) bool {
		if !slices.Contains(instants[e.Snapshot], e.Got) {
			return true
		}
		instants[e.Snapshot] = []string{e.Got}
		return false
	})
}

func checkpointsGrowYounger(r record) record {
	latest := map[string]int64{}
	return grants(r, "checkpoint").where(func(e event) bool {
		before := latest[e.Name]
		latest[e.Name] = e.Amount
		return e.Amount <= before
	})
}

// usageStaysWithinLimits counts a use from its reply until the request that frees it is sent.
func usageStaysWithinLimits(r record) record {
	when := func(e event) time.Duration {
		if e.Op == "free" {
			return e.Start
		}
		return e.End
	}
	changes := r.of("use", "free")
	slices.SortStableFunc(changes, func(a, b event) int { return cmp.Compare(when(a), when(b)) })
	used := map[string]int64{}
	return changes.where(func(e event) bool {
		if e.Op == "free" {
			used[e.Name] -= e.Amount
			return false
		}
		used[e.Name] += e.Amount
		return used[e.Name] > e.Limit+e.Limit/10
	})
}

// onlyWhatIsDueGoes finds a snapshot that was seen to be gone before anything had made it due.
func onlyWhatIsDueGoes(r record) record {
	due := r.of("due").firsts(func(e event) (string, time.Duration) { return e.Snapshot, max(e.Start, e.Until) })
	return r.of("gone").where(func(e event) bool { return !due.before(e.Snapshot, e.End) })
}
