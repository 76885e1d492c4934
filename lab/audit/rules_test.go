package audit

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// A rule returns the events that break a promise.
var rules = []struct {
	name  string
	check func(record) record
}{
	{"P1 saved", keptWhile("save")},
	{"P2 held", keptWhile("hold", "add")},
	{"P1 and P2 whole and right", asWanted("chain", "fetch", "fetch in doubt", "wrong bytes")},
	{"P3 protected or refused", condemnedStaysSo},
	{"P3 same answer", retriesAgree},
	{"P4 leaves first", leavesGoFirst},
	{"P4 no leak", asWanted("leak")},
	{"P5 unpaused", grantsAreFast},
	{"P6 true refusals", grantsAreRefusedTruly},
	{"P6 current answers", answersAreCurrent},
	{"P6 unique IDs", idsAreUnique},
	{"slips are refused", asWanted("misspelt")},
	{"status and why are true", asWanted("status", "why")},
	{"deletions are on record", deletionsAreOnRecord},
	{"nobody gets further than allowed", asWanted("trespass")},
	{"attach serves what was pushed", asWanted("nbd")},
	{"operators are obeyed", asWanted("steer")},
	{"names are linearizable", namesAreLinearizable},
	{"no name dangles", noNameDangles},
	{"a move happens once", movesHappenOnce},
	{"only an overtaken move expires", onlyOvertakenMovesExpire},
	{"refusals are true", refusalsAreTrue},
	{"a pinned name reads right", pinnedNamesReadRight},
	{"prune deletes what it should", asWanted("prune")},
	{"Recover keeps and releases", recoverKeepsAndReleases},
	{"killed commands leave no hold", asWanted("leftovers")},
	{"only silence makes a suspect", onlySilenceMakesSuspects},
	{"only success fences", onlySuccessFences},
	{"a zombie is refused", asWanted("zombie")},
	{"files come back whole", filesComeBackWhole},
	{"squash replaces", asWanted("squash")},
	{"lazy reads are right", lazyReadsAreRight},
	{"a restored catalog keeps what was before", restoreKeeps},
	{"a recovery goes as its runbook says", asWanted("recovery")},
	{"a recovery keeps the rest", stockIsRight},
	{"all that is listed is whole", stockIsWhole},
	{"no holder ID is given twice", holdersAreUnique},
	{"volumes read as written", asWanted("volume read")},
	{"files fail only when the mount is lost", filesFailOnlyWithTheMount},
	{"a checkpoint is one instant, on any host", checkpointsResume},
	{"a token has one checkpoint", asWanted("checkpoint again", "checkpoints left")},
	{"a reboot loses only unsaved writes", asWanted("rebooted")},
	{"checkpoints grow younger", checkpointsGrowYounger},
	{"grants and keys give what they say", asWanted("granting")},
	{"secrets stay hidden", asWanted("secret")},
	{"usage passes a limit by at most a tenth", usageStaysWithinLimits},
	{"quotas refuse and count truly", asWanted("quota")},
	{"retention deletes only what is due", onlyWhatIsDueGoes},
	{"nothing else fails", nothingElseFails},
}

func (r record) where(bad func(event) bool) (some record) {
	for _, e := range r {
		if bad(e) {
			some = append(some, e)
		}
	}
	return some
}

func asWanted(ops ...string) func(record) record {
	return func(r record) record {
		return r.of(ops...).where(func(e event) bool { return e.Err == "" && e.Got != e.Want })
	}
}

// allowed has the failures that are answers. Other rules say when each is true.
var allowed = map[string][]string{
	"set":     {"name_moved", "snapshot_deleted", "token_expired"},
	"replay":  {"name_moved", "snapshot_deleted", "token_expired"},
	"get":     {"not_found"},
	"pin":     {"not_found"},
	"delete":  {"snapshot_named"},
	"lazy":    {"released"},
	"push":    {interrupted},
	"restore": {interrupted},
	"squash":  {interrupted},
	"fetch":   {missing},
	"state":   {"not_found"},
}

func nothingElseFails(r record) record {
	judged := []string{"agent", "hold", "add", "save", "again", "see", "file error"} // by other rules, whatever the failure
	return r.where(func(e event) bool {
		return e.Err != "" && !slices.Contains(judged, e.Op) && !slices.Contains(allowed[e.Op], e.Err)
	})
}

// aName is a register with compare-and-swap. The deletion of a snapshot needs a
// moment at which the name points elsewhere.
var aName = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		switch e := input.(event); {
		case e.Op == "delete":
			return state != e.Snapshot, state
		case e.Op != "set":
			return state == e.Got, state
		case e.Err == "":
			return state == e.Got && (e.Expected == nil || state == *e.Expected), e.Snapshot
		case e.Err == "name_moved":
			return e.Expected != nil && state != *e.Expected, state
		}
		return true, state
	},
}

func namesAreLinearizable(r record) (broken record) {
	histories := map[string][]porcupine.Operation{}
	names := map[string][]string{}
	add := func(name string, e event) {
		histories[name] = append(histories[name], porcupine.Operation{Input: e, Call: int64(e.Start), Return: int64(e.End)})
	}
	for _, e := range r.of("set", "get", "pin") {
		add(e.Name, e)
		if e.Op == "set" && !slices.Contains(names[e.Snapshot], e.Name) {
			names[e.Snapshot] = append(names[e.Snapshot], e.Name)
		}
	}
	for _, e := range r.of("delete").where(func(e event) bool { return e.Err == "" }) {
		for _, name := range names[e.Snapshot] {
			add(name, e)
		}
	}
	for name, history := range histories {
		if result := porcupine.CheckOperationsTimeout(aName, history, time.Minute); result != porcupine.Ok {
			broken = append(broken, event{Op: "history", Name: name, Err: string(result)})
		}
	}
	return broken
}

func noNameDangles(r record) record {
	gone := r.firsts(func(e event) (string, time.Duration) {
		if e.Op == "delete" && e.Err == "" || e.Err == "snapshot_deleted" {
			return e.Snapshot, e.End
		}
		return "", 0
	})
	return r.of("set", "get", "pin").where(func(e event) bool {
		return e.Err == "" && (gone.before(e.Got, e.Start) || gone.before(e.Snapshot, e.Start))
	})
}

// movesHappenOnce checks a replay's answer. One that moved its name again would
// also spoil that name's history, in which replays have no part.
func movesHappenOnce(r record) record {
	first := map[string]event{}
	for _, e := range r.of("set") {
		first[e.Token] = e
	}
	return r.of("replay").where(func(e event) bool { return e.Got != first[e.Token].Got || e.Err != first[e.Token].Err })
}

// onlyOvertakenMovesExpire allows token_expired only if a move with a later token may have come
// first, and allows no success if one certainly has.
func onlyOvertakenMovesExpire(r record) record {
	made := func(e event) string { return e.Token[:min(len(e.Token), len("01234567-89ab"))] } // the time, in hex
	moves := map[string]record{}
	for _, e := range r.of("set").where(func(e event) bool { return e.Err == "" }) {
		moves[e.Name] = append(moves[e.Name], e)
	}
	return r.of("set").where(func(e event) bool {
		later := moves[e.Name].where(func(other event) bool { return made(other) > made(e) })
		switch e.Err {
		case "token_expired":
			return !slices.ContainsFunc(later, func(other event) bool { return other.Start < e.End })
		case "":
			return slices.ContainsFunc(later, func(other event) bool { return other.End < e.Start })
		}
		return false
	})
}

func refusalsAreTrue(r record) record {
	sent := func(e event) (string, time.Duration) { return e.Snapshot, e.Start }
	deleting := r.of("delete").firsts(sent)
	naming := r.of("set").where(func(e event) bool { return e.Err == "" }).firsts(sent)
	for _, e := range r.of("prune") {
		for _, id := range e.List {
			deleting[id] = e.Start // the last run, which alone may delete
		}
	}
	return r.where(func(e event) bool {
		return e.Err == "snapshot_deleted" && e.Op != "again" && !deleting.before(e.Snapshot, e.End) ||
			e.Err == "snapshot_named" && !naming.before(e.Snapshot, e.End)
	})
}

func pinnedNamesReadRight(r record) record {
	content := map[string]string{}
	for _, e := range r.of("publish") {
		content[e.Snapshot] = e.Got
	}
	return r.of("read").where(func(e event) bool { return e.Got != content[e.Snapshot] })
}

// recoverKeepsAndReleases requires that Recover returns every hold of a running
// VM, and that the holder then has those that it returned and no others.
func recoverKeepsAndReleases(r record) record {
	owed := map[string]string{} // the holder of each hold that a running VM has
	return r.of("granted", "releasing", "recovered").where(func(e event) bool {
		if e.Op == "releasing" {
			delete(owed, e.List[0])
			return false
		}
		for _, hold := range e.List {
			owed[hold] = e.Holder
		}
		kept := slices.Sorted(slices.Values(e.List))
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(owed)), func(hold string) bool { return owed[hold] != e.Holder })
		return e.Op == "recovered" && !(slices.Equal(kept, want) && slices.Equal(kept, slices.Sorted(strings.FieldsSeq(e.Got))))
	})
}

// onlySilenceMakesSuspects also covers the agent's runs. A run for a napping
// host may arrive after it has woken, and so cannot be timed.
func onlySilenceMakesSuspects(r record) record {
	beats := map[string]record{}
	for _, e := range r.of("beat") {
		beats[e.Holder] = append(beats[e.Holder], e)
	}
	return r.of("look", "agent").where(func(e event) bool {
		switch {
		case e.Op == "look" && e.Got != "suspect", e.Op == "agent" && e.Name == napping:
			return false
		case e.Op == "agent" && e.Name == rebooted, beats[e.Holder] == nil: // the living and the mute record no beats
			return true
		}
		return slices.ContainsFunc(beats[e.Holder], func(b event) bool { return b.End < e.Start && e.End-b.Start < silence })
	})
}

// fences returns when each holder could first have been fenced.
func fences(r record) moments {
	return r.of("agent", "fence").where(func(e event) bool { return e.Err == "" }).
		firsts(func(e event) (string, time.Duration) { return e.Holder, e.Start })
}

func onlySuccessFences(r record) record {
	fenced := fences(r)
	evidence := map[string]string{}
	for _, e := range r.of("agent") {
		if e.Err == "" {
			evidence[e.Got] = e.Holder
		}
	}
	return r.of("look", "holds").where(func(e event) bool {
		if e.Op == "holds" {
			return e.Got != e.Want && !fenced.before(e.Holder, e.End)
		}
		return e.Got == "fenced" && !(fenced.before(e.Holder, e.End) &&
			slices.ContainsFunc(e.List, func(word string) bool { return evidence[word] == e.Holder }))
	})
}

// filesComeBackWhole lets a restore that was ended leave out files, but not spoil any.
func filesComeBackWhole(r record) record {
	return r.of("restore").where(func(e event) bool {
		return e.Err == "" && e.Got != e.Want ||
			slices.ContainsFunc(strings.Fields(e.Got), func(file string) bool { return !strings.Contains(e.Want, file) })
	})
}

func lazyReadsAreRight(r record) record {
	fenced := fences(r)
	return r.of("lazy").where(func(e event) bool {
		return e.Err == "" && e.Got != e.Want || e.Err != "" && !fenced.before(e.Holder, e.End)
	})
}
