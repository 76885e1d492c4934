package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// These rules check P1 to P6 on the churn's events. A reference surely exists
// from its reply until its release, its deletion or its holder's fence is sent.

const (
	never = time.Duration(math.MaxInt64)
	// unsent is the Name of a "save" whose head was not uploaded.
	unsent = "unsent"

	sealed, condemned, deleted = "LAYER_STATE_SEALED", "LAYER_STATE_CONDEMNED", "LAYER_STATE_DELETED"
)

func (m moments) at(key string) time.Duration {
	if at, ok := m[key]; ok {
		return at
	}
	return never
}

// A ledger has what the rules look up.
type ledger struct {
	parent map[string]string
	// When the end of each hold, snapshot and holder was sent, and acknowledged.
	ending, ended moments
	// When each layer was first seen to be condemned or missing.
	gone moments
}

func newLedger(r record) ledger {
	l := ledger{parent: map[string]string{}}
	for _, e := range r.of("layer") {
		l.parent[e.Layer] = e.Name
	}
	ends := r.of("release", "delete", "fence")
	l.ending = ends.firsts(func(e event) (string, time.Duration) { return e.Hold + e.Snapshot + e.Holder, e.Start })
	l.ended = ends.where(func(e event) bool { return e.Err == "" }).
		firsts(func(e event) (string, time.Duration) { return e.Hold + e.Snapshot + e.Holder, e.End })
	l.gone = r.firsts(func(e event) (string, time.Duration) {
		if e.Err == missing || e.Err == "layer_condemned" || e.Got == condemned || e.Got == deleted || e.Err == "not_found" && e.Snapshot == "" {
			return e.Layer, e.End
		}
		return "", 0
	})
	return l
}

// until returns when the reference that a grant made could first have ended.
func (l ledger) until(grant event) time.Duration {
	if grant.Hold == "" {
		return l.ending.at(grant.Snapshot)
	}
	return min(l.ending.at(grant.Hold), l.ending.at(grant.Holder))
}

// broken returns when a part of a layer's chain was first seen to be gone.
func (l ledger) broken(id string) time.Duration {
	at := never
	for ; id != ""; id = l.parent[id] {
		at = min(at, l.gone.at(id))
	}
	return at
}

func grants(r record, ops ...string) record {
	return r.of(ops...).where(func(e event) bool { return e.Err == "" })
}

// keptWhile requires that nothing of a reference's chain is gone before its end.
func keptWhile(ops ...string) func(record) record {
	return func(r record) record {
		l := newLedger(r)
		return grants(r, ops...).where(func(e event) bool { return l.broken(e.Got) < l.until(e) })
	}
}

func condemnedStaysSo(r record) record {
	l := newLedger(r)
	return grants(r, "hold", "add", "save", "state").where(func(e event) bool {
		return l.broken(e.Got) < e.Start || e.Got == sealed && l.gone.before(e.Layer, e.Start)
	})
}

func retriesAgree(r record) record {
	l := newLedger(r)
	first := map[string]event{}
	for _, e := range r.of("hold", "add", "save") {
		first[e.Token] = e
	}
	return r.of("again").where(func(e event) bool {
		was := first[e.Token]
		if e.Err == "token_expired" { // a record lasts as long as what it made
			return !e.Old || was.Err == "" && l.until(was) > e.End
		}
		return e.Err != was.Err || e.Hold != was.Hold || e.Snapshot != was.Snapshot || e.Got != was.Got || !slices.Equal(e.List, was.List)
	})
}

// leavesGoFirst finds a layer that was read, or not yet deleted, after an ancestor's
// bytes had gone, and one that was not yet condemned after an ancestor was. A dead
// chain is condemned at once. A PUT that got no answer may bring an object back.
func leavesGoFirst(r record) record {
	l := newLedger(r)
	late := r.of("put again").firsts(func(e event) (string, time.Duration) { return e.Layer, e.End })
	deletions := newLedger(r.where(func(e event) bool { return e.Got != condemned && e.Err != "layer_condemned" }))
	return grants(r, "fetch", "state").where(func(e event) bool {
		parent := l.parent[e.Layer]
		if e.Got == deleted || late.at(e.Layer) != never {
			return false
		}
		usable := e.Op == "state" && e.Got != condemned
		return deletions.broken(parent) < e.Start || usable && l.broken(parent) < e.Start
	})
}

// p99 is of the events' lengths.
func p99(r record) time.Duration {
	if len(r) == 0 {
		return 0
	}
	slices.SortFunc(r, func(a, b event) int { return cmp.Compare(a.End-a.Start, b.End-b.Start) })
	e := r[len(r)*99/100]
	return e.End - e.Start
}

func during(r record, span event, op string) record {
	return r.where(func(e event) bool { return e.Op == op && e.Start >= span.Start && e.Start < span.End })
}

// grantsAreFast is for the calm after the faults. Its limits are those of a held rate (lab/bench/README.md).
func grantsAreFast(r record) (broken record) {
	for _, span := range r.of("calm") {
		for op, limit := range map[string]time.Duration{"hold": 50 * time.Millisecond, "add": 50 * time.Millisecond, "reclaimed": time.Minute} {
			if took := p99(during(r, span, op)); took >= limit {
				broken = append(broken, event{Op: "p99", Name: op, Got: took.String()})
			}
		}
		if skipped := during(r, span, "skipped"); len(skipped)*1000 > len(during(r, span, "hold")) {
			broken = append(broken, skipped...)
		}
	}
	return broken
}

// grantsAreRefusedTruly leaves a refusal that says that a layer is gone to P1 and P2.
func grantsAreRefusedTruly(r record) record {
	l := newLedger(r)
	return r.of("hold", "add", "save", "see").where(func(e event) bool {
		depth, _ := strconv.Atoi(e.Want) // only an add has one
		fenced := l.ending.before(e.Holder, e.End)
		switch e.Err {
		case "":
			return depth > 60 || e.Name == unsent
		case "chain_too_deep":
			return depth <= 60
		case "layer_not_sealed":
			return e.Name != unsent && !(e.Op == "save" && fenced)
		case "holder_fenced":
			return !fenced
		case "token_expired":
			return !e.Old
		case "layer_condemned":
			return e.Snapshot != "" && !l.ending.before(e.Snapshot, e.End)
		case "snapshot_deleted":
			return !l.ending.before(e.Snapshot, e.End)
		case "not_found": // only what was deleted a window ago is forgotten
			return e.End < *window || e.Snapshot != "" && !l.ending.before(e.Snapshot, e.End-*window)
		}
		return true
	})
}

func answersAreCurrent(r record) record {
	l := newLedger(r)
	return grants(r, "hold", "add", "save", "see", "again").where(func(e event) bool {
		switch {
		case e.Over:
			return l.until(e) > e.End
		case e.Op == "again":
			return l.ended.before(cmp.Or(e.Hold, e.Snapshot), e.Start)
		}
		return l.ended.before(e.Snapshot, e.Start) || l.ended.before(e.Holder, e.Start)
	})
}

func idsAreUnique(r record) record {
	seen := map[string]bool{}
	return grants(r, "hold", "add", "save", "layer").where(func(e event) (twice bool) {
		made := []string{cmp.Or(e.Hold, e.Snapshot)}
		if e.Op == "layer" {
			made = []string{e.Layer, e.Got}
		}
		for _, id := range made {
			twice = twice || seen[id]
			seen[id] = true
		}
		return twice
	})
}

// deletionsAreOnRecord requires, once all is gone, one entry for each layer,
// snapshot and fence of the churn's, with a reason that can be true.
func deletionsAreOnRecord(r record) record {
	if len(r.of("record read")) == 0 {
		return nil
	}
	l := newLedger(r)
	entries := map[string]int{}
	reasons := map[string]bool{}
	for id, parent := range l.parent {
		reasons[fmt.Sprintf("%s: its child %s was deleted", parent, id)] = true
		reasons[parent+": its children on another shard were deleted"] = true
		reasons[id+": the full mark found no reference to it"] = true
	}
	for _, e := range grants(r, "hold", "add", "save") {
		if e.Op == "save" {
			reasons[fmt.Sprintf("%s: snapshot %s was deleted", e.Got, e.Snapshot)] = true
			continue
		}
		if l.ending.at(e.Hold) != never {
			reasons[e.Got+": its last hold was released"] = true
		}
		if l.ending.at(e.Holder) != never {
			reasons[fmt.Sprintf("%s: a fence ended hold %s", e.Got, e.Hold)] = true
		}
	}
	broken := r.of("on record").where(func(e event) bool {
		if strings.HasPrefix(e.Got, "the object was in the bucket") {
			return false // a late upload, after the layer's own entry
		}
		entries[e.Name]++
		entries[e.Name+e.Got]++
		_, ours := l.parent[e.Name]
		return ours && !reasons[e.Name+": "+e.Got]
	})
	return append(broken, grants(r, "layer", "save", "fence").where(func(e event) bool {
		return entries[map[string]string{"layer": e.Layer, "save": e.Snapshot, "fence": e.Holder + e.Want}[e.Op]] != 1
	})...)
}
