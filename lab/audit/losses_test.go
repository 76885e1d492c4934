package audit

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// These rules check "What a forced start can lose", in docs/how-to/operations.md.
//
// A "loss" event lists the recovered shards. Between its Start and its End they may have lost pins, adds
// and releases, which are answered early. They may lose no publish, deletion, name or fence.

const (
	// undone is the Err of a release that may be lost.
	undone = "perhaps undone"
	// doubtful is the Op of a grant that may be lost. Its bytes are promised until its Until.
	doubtful = "doubtful grant"
	// excused is the Op of any other answer that a loss explains.
	excused = "excused"
)

// A loss knows what one recovery puts in doubt.
type loss struct {
	event
	settled, resumed time.Duration
	// shaky has the layers whose row or seal may be lost, and their descendants.
	shaky map[string]bool
}

func newLoss(e event, r record) loss {
	l := loss{event: e, settled: never, resumed: never, shaky: map[string]bool{}}
	for _, step := range r.of("settled", "resume") {
		if step.Start > l.End && step.Op == "settled" {
			l.settled = min(l.settled, step.End)
		} else if step.Start > l.End {
			l.resumed = min(l.resumed, step.Start)
		}
	}
	parent := newLedger(r).parent
	safe := map[string]bool{}
	for _, e := range grants(r, "hold", "save") {
		kept := e.End < l.Start || e.Op == "save" && e.End < l.End
		for id := e.Got; kept && id != "" && !safe[id]; id = parent[id] {
			safe[id] = true
		}
	}
	for _, e := range r.of("layer") { // parents come first
		l.shaky[e.Layer] = l.shaky[e.Name] || l.forced(e.Layer) && e.End < l.End && !safe[e.Layer]
	}
	return l
}

func (l loss) forced(id string) bool { return id != "" && slices.Contains(l.List, shardOf(id)[1:]) }

func (l loss) during(e event) bool { return l.Start < e.End && e.End < l.End }

// withDoubts marks the events that a recovery may have undone. All others are
// judged as if there had been none.
func withDoubts(r record) record {
	r = slices.Clone(r)
	for _, e := range r.of("loss") {
		newLoss(e, r).mark(r)
	}
	return r
}

func (l loss) mark(r record) {
	lost := map[string]bool{} // tokens, snapshots and names
	for i, e := range r {
		if e.End > l.Start && e.Err == "" && slices.Contains([]string{"hold", "add"}, e.Op) {
			if until, inDoubt := l.doubts(e); inDoubt {
				r[i].Op = doubtful
				r[i].Until = until
				lost[e.Token] = true
			}
		}
		// It is not known on which shards these left their records.
		if l.during(e) && e.Op == "add" {
			lost[e.Token] = true
		}
	}
	delete(lost, "")
	for i, e := range r {
		switch {
		case e.Op == "release":
			if l.during(e) && l.forced(e.Hold) {
				r[i].Err = cmp.Or(e.Err, undone)
			}
		case e.Op == "fetch":
			if e.Err == "" && l.shaky[e.Layer] { // strays go in any order
				r[i].Op = "fetch in doubt"
			}
		case l.explains(e, lost):
			r[i] = event{Op: excused, Name: e.Op, Start: e.Start, End: e.End}
			lost[e.Token] = e.Token != ""
		}
	}
}

func (l loss) doubts(grant event) (bytesUntil time.Duration, inDoubt bool) {
	onForced := l.forced(grant.Got)
	switch {
	case onForced && l.during(grant), !onForced && l.shaky[grant.Got] && grant.End < l.settled:
		return l.resumed, true
	}
	// A layer that has lost its seal is a draft again, and drafts need no object. Its publication is judged.
	return 0, grant.Op == "add" && l.shaky[grant.Layer]
}

func (l loss) explains(e event, lost map[string]bool) bool {
	switch e.Op {
	case "again":
		return lost[e.Token]
	case "state":
		return e.End > l.Start && (l.shaky[e.Layer] || l.forced(e.Layer) && e.Start < l.settled)
	case "why", "call": // asked about a hold that was lost meanwhile
		return e.End > l.Start && e.Start < l.settled && (e.Op == "why" || strings.HasSuffix(e.Name, "/ExplainLayer"))
	case "hold", "add", "save", "see":
		switch e.Err {
		case "layer_condemned":
			return l.forced(e.Layer) && l.during(e) || l.shaky[e.Layer] && e.Start < l.settled
		case "not_found", "snapshot_deleted", "layer_not_sealed":
			return e.Snapshot == "" && l.shaky[e.Layer]
		}
	}
	return false
}

func lostReferencesKeepTheirBytes(r record) record {
	l := newLedger(r.where(func(e event) bool { return e.Err == missing || e.Op != "state" && e.Err == "" || e.Err == undone }))
	return r.of(doubtful).where(func(e event) bool { return !e.Over && l.broken(e.Got) < min(l.until(e), e.Until) })
}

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

// stockIsWhole covers what has returned too. It counts until it is ended again, or the next loss.
func stockIsWhole(r record) record {
	l := newLedger(r)
	ends := map[string]record{}
	for _, e := range r.of("release", "delete", "fence", "loss") {
		ends[e.Hold+e.Snapshot+e.Holder] = append(ends[e.Hold+e.Snapshot+e.Holder], e)
	}
	return r.of("stocked").where(func(e event) bool {
		until := never
		for _, end := range slices.Concat(ends[cmp.Or(e.Hold, e.Snapshot)], ends[e.Holder], ends[""]) {
			if end.Op == "loss" {
				end.Start = end.End
			}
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
