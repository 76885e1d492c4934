package audit

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// These rules check "What a recovery can lose", in docs/how-to/operations.md, for hosts that have no ticket.
//
// A "loss" event lists the recovered shards. Between its Start and its End they may have lost pins, adds
// and releases, which are answered early. They may lose nothing else.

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
	resumed time.Duration
	// shaky has the layers whose add may be lost, and which were never published.
	shaky map[string]bool
}

func newLoss(e event, r record) loss {
	l := loss{event: e, resumed: never, shaky: map[string]bool{}}
	for _, resume := range r.of("resume") {
		if resume.Start > l.End {
			l.resumed = min(l.resumed, resume.Start)
		}
	}
	published := map[string]bool{}
	for _, save := range grants(r, "save") {
		published[save.Got] = true
	}
	for _, add := range grants(r, "add") {
		for _, id := range add.List {
			l.shaky[id] = l.mayUndo(add) && !published[add.Got]
		}
	}
	return l
}

func (l loss) recovered(id string) bool { return id != "" && slices.Contains(l.List, shardOf(id)[1:]) }

func (l loss) during(e event) bool { return l.Start < e.End && e.End < l.End }

// mayUndo is for a pin or an add. An add also rests on the shard of its parent.
func (l loss) mayUndo(grant event) bool {
	return l.during(grant) && (l.recovered(grant.Got) || l.recovered(grant.Layer))
}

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
	lost := map[string]bool{} // tokens
	for i, e := range r {
		switch {
		case e.Op == "release" && l.during(e) && l.recovered(e.Hold):
			r[i].Err = cmp.Or(e.Err, undone)
		case e.Err == "" && (e.Op == "hold" || e.Op == "add") && l.mayUndo(e):
			r[i].Op = doubtful
			r[i].Until = l.resumed
			lost[e.Token] = true
		case l.explains(e, lost):
			r[i] = event{Op: excused, Name: e.Op, Start: e.Start, End: e.End}
			lost[e.Token] = e.Token != ""
		}
	}
}

func (l loss) explains(e event, lost map[string]bool) bool {
	switch e.Op {
	case "again":
		return lost[e.Token]
	case "save":
		return l.shaky[e.Layer] && (e.Err == "not_found" || e.Err == "layer_condemned")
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
