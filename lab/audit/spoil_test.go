package audit

import (
	"testing"
	"time"
)

// inTurn makes a record of events that follow one another.
func inTurn(events ...event) record {
	for i := range events {
		events[i].Start = time.Duration(i) * time.Millisecond
		events[i].End = events[i].Start + time.Microsecond
	}
	return events
}

var (
	aSet    = event{Op: "set", Token: "t", Name: "x:1", Snapshot: "s"}
	aDelete = event{Op: "delete", Snapshot: "s"}
	aBeat   = event{Op: "beat", Holder: "h"}
	aGrant  = event{Op: "granted", Holder: "h", List: []string{"a"}}

	aRoot  = event{Op: "layer", Layer: "root", Got: "key1"}
	aChild = event{Op: "layer", Layer: "child", Name: "root", Got: "key2"}
	aSave  = event{Op: "save", Token: "t", Holder: "h", Snapshot: "s", Got: "child"}
	aHold  = event{Op: "hold", Token: "t", Holder: "h", Hold: "a", Got: "child"}
	aLoss  = event{Op: "fetch", Layer: "root", Err: missing}
	aFence = event{Op: "fence", Holder: "h", Want: "why"}
	anEnd  = event{Op: "release", Hold: "a"}
	aRead  = event{Op: "record read"}
	aCalm  = event{Op: "calm", End: time.Hour}

	aCheckpoint = event{Op: "checkpoint", Name: "box", Snapshot: "s", Amount: 1, List: []string{"a", "b"}}
	aUse        = event{Op: "use", Name: "n", Amount: 6, Limit: 10}
)

// changed is a retry of a request, with another answer.
func changed(e event, change func(*event)) event {
	e.Op = "again"
	change(&e)
	return e
}

// lies has, for each rule, ways to break its promise.
var lies = map[string]map[string]record{
	"volumes read as written": {"other bytes": inTurn(event{Op: "volume read", Got: "a", Want: "b"})},
	"files fail only when the mount is lost": {
		"with no fault":           inTurn(event{Op: "file error", Holder: "h", Err: "EIO"}),
		"after the fault":         inTurn(event{Op: "fault", Name: killBoth, Holder: "h"}, event{Op: "file error", Holder: "h", Err: "EIO"}),
		"in a lesser fault":       {{Op: "fault", Name: "kill the server", Holder: "h", End: 9}, {Op: "file error", Holder: "h", Start: 1, End: 2}},
		"in another host's fault": {{Op: "fault", Name: killBoth, Holder: "g", End: 9}, {Op: "file error", Holder: "h", Start: 1, End: 2}},
	},
	"a checkpoint is one instant, on any host": {
		"bytes of no instant": inTurn(aCheckpoint, event{Op: "volume resume", Snapshot: "s", Got: "c"}),
		"two instants":        inTurn(aCheckpoint, event{Op: "volume resume", Snapshot: "s", Got: "a"}, event{Op: "volume resume", Snapshot: "s", Got: "b"}),
	},
	"a token has one checkpoint": {
		"a repeat gets another": inTurn(event{Op: "checkpoint again", Got: "s", Want: "t"}),
		"one that nobody made":  inTurn(event{Op: "checkpoints left", Got: "extra s"}),
	},
	"a reboot loses only unsaved writes": {"an earlier snapshot": inTurn(event{Op: "rebooted", Got: "s", Want: "t"})},
	"checkpoints grow younger":           {"the same age": inTurn(aCheckpoint, aCheckpoint)},
	"grants and keys give what they say": {"a forgery works": inTurn(event{Op: "granting", Got: "ok", Want: "refused"})},
	"secrets stay hidden":                {"a guest's bytes": inTurn(event{Op: "secret", Got: "layers/1"})},
	"usage passes a limit by at most a tenth": {
		"too many":            inTurn(aUse, aUse),
		"room comes too late": inTurn(aUse, aUse, event{Op: "free", Name: "n", Amount: 6}),
	},
	"quotas refuse and count truly": {"a refusal is not final": inTurn(event{Op: "quota", Got: "ok", Want: "quota_exceeded"})},
	"retention deletes only what is due": {
		"before its time":   inTurn(event{Op: "gone", Snapshot: "s"}, event{Op: "due", Snapshot: "s"}),
		"never due":         inTurn(event{Op: "gone", Snapshot: "s"}),
		"before it expires": inTurn(event{Op: "due", Snapshot: "s", Until: time.Second}, event{Op: "gone", Snapshot: "s"}),
	},
	"P1 saved": {
		"an ancestor goes":        inTurn(aChild, aSave, aLoss, aDelete),
		"a head is condemned":     inTurn(aSave, event{Op: "hold", Layer: "child", Err: "layer_condemned"}),
		"a fence ends a snapshot": inTurn(aChild, aSave, aFence, aLoss),
	},
	"P2 held": {
		"an ancestor goes":     inTurn(aChild, aHold, aLoss, anEnd),
		"the fence comes late": inTurn(aChild, aHold, aLoss, aFence),
	},
	"P1 and P2 whole and right": {
		"other bytes":   inTurn(event{Op: "fetch", Want: "a", Got: "b"}),
		"a short chain": inTurn(event{Op: "chain", Want: "a b", Got: "b"}),
	},
	"P3 protected or refused": {
		"it is published": inTurn(aChild, aLoss, aSave),
		"it lives again":  inTurn(aLoss, event{Op: "state", Layer: "root", Got: sealed}),
	},
	"P3 same answer": {
		"a second hold":        inTurn(aHold, changed(aHold, func(e *event) { e.Hold = "b" })),
		"a refusal is undone":  inTurn(event{Op: "hold", Token: "t", Err: "snapshot_deleted"}, changed(aHold, func(*event) {})),
		"a live token expires": inTurn(aHold, event{Op: "again", Token: "t", Err: "token_expired", Old: true}),
		"a young one expires":  inTurn(aHold, anEnd, event{Op: "again", Token: "t", Err: "token_expired"}),
	},
	"P4 leaves first": {
		"the root goes first":   inTurn(aChild, aLoss, event{Op: "fetch", Layer: "child"}),
		"it is condemned early": inTurn(aChild, event{Op: "state", Layer: "root", Got: condemned}, event{Op: "state", Layer: "child", Got: sealed}),
		"it is deleted early":   inTurn(aChild, event{Op: "state", Layer: "root", Got: deleted}, event{Op: "state", Layer: "child", Got: condemned}),
	},
	"P4 no leak": {"an object stays": inTurn(event{Op: "leak", Got: differ(nil, map[string]int{"key1": 1})})},
	"P5 unpaused": {
		"a slow pin":    {aCalm, {Op: "hold", End: 50 * time.Millisecond}},
		"a skipped job": {aCalm, {Op: "hold"}, {Op: "skipped"}},
	},
	"P6 true refusals": {
		"nobody deleted it":     inTurn(aSave, event{Op: "hold", Snapshot: "s", Err: "snapshot_deleted"}),
		"a forgotten publish":   inTurn(aSave, event{Op: "see", Snapshot: "s", Err: "not_found"}),
		"nobody fenced it":      inTurn(event{Op: "add", Holder: "h", Err: "holder_fenced"}),
		"it was uploaded":       inTurn(event{Op: "save", Err: "layer_not_sealed"}),
		"it was not uploaded":   inTurn(event{Op: "save", Name: unsent}),
		"a chain of 61":         inTurn(event{Op: "add", Want: "61"}),
		"a young token expires": inTurn(event{Op: "add", Err: "token_expired"}),
	},
	"P6 current answers": {
		"a deleted snapshot is seen": inTurn(aDelete, event{Op: "see", Snapshot: "s"}),
		"a fenced holder is served":  inTurn(aFence, aHold),
		"a release is forgotten":     inTurn(aHold, anEnd, changed(aHold, func(*event) {})),
		"a hold ends by itself":      inTurn(aHold, changed(aHold, func(e *event) { e.Over = true })),
	},
	"P6 unique IDs":                    {"a hold twice": inTurn(aHold, aHold), "a key twice": inTurn(aRoot, event{Op: "layer", Layer: "other", Got: "key1"})},
	"status and why are true":          {"a wrong count": inTurn(event{Op: "status", Got: "too many"})},
	"nobody gets further than allowed": {"a host deletes": inTurn(event{Op: "trespass", Want: denied})},
	"attach serves what was pushed":    {"other bytes": inTurn(event{Op: "nbd", Want: "a", Got: "b"})},
	"operators are obeyed":             {"a replica stays": inTurn(event{Op: "steer", Want: "0", Got: "1"})},
	"deletions are on record": {
		"a lost entry":     inTurn(aRoot, aRead),
		"a lost reason":    inTurn(aFence, event{Op: "on record", Name: "h"}, aRead),
		"an entry twice":   inTurn(aSave, event{Op: "on record", Name: "s"}, event{Op: "on record", Name: "s"}, aRead),
		"a made-up reason": inTurn(aRoot, event{Op: "on record", Name: "root", Got: "snapshot s was deleted"}, aRead),
	},
	"names are linearizable": {
		"a lost move":           inTurn(aSet, event{Op: "get", Name: "x:1", Err: "not_found"}),
		"a stale pin":           inTurn(aSet, event{Op: "set", Name: "x:1", Snapshot: "u", Got: "s"}, event{Op: "pin", Name: "x:1", Got: "s"}),
		"a swap that ignores":   inTurn(aSet, event{Op: "set", Name: "x:1", Expected: new("u"), Got: "s"}),
		"a swap that balks":     inTurn(aSet, event{Op: "set", Name: "x:1", Expected: new("s"), Err: "name_moved"}),
		"a named snapshot goes": inTurn(aSet, aDelete),
	},
	"no name dangles":     {"naming what is gone": inTurn(aDelete, aSet)},
	"a move happens once": {"another answer": inTurn(aSet, event{Op: "replay", Token: "t", Got: "s"})},
	"only an overtaken move expires": {
		"the latest expires": inTurn(aSet, event{Op: "set", Token: "u", Name: "x:1", Err: "token_expired"}),
		"a late one moves":   inTurn(aSet, event{Op: "set", Token: "a", Name: "x:1", Got: "s"}),
	},
	"refusals are true": {
		"nobody deleted it": inTurn(event{Op: "set", Snapshot: "s", Err: "snapshot_deleted"}),
		"nobody named it":   inTurn(event{Op: "delete", Snapshot: "s", Err: "snapshot_named"}),
	},
	"a pinned name reads right":    {"other bytes": inTurn(event{Op: "publish", Snapshot: "s", Got: "a"}, event{Op: "read", Snapshot: "s", Got: "b"})},
	"prune deletes what it should": {"one too many": inTurn(event{Op: "prune", Want: "s u", Got: "u"})},
	"Recover keeps and releases": {
		"a running VM's hold goes": inTurn(aGrant, event{Op: "recovered", Holder: "h"}),
		"a kept hold is not held":  inTurn(aGrant, event{Op: "recovered", Holder: "h", List: []string{"a"}}),
		"a hold leaks":             inTurn(event{Op: "recovered", Holder: "h", Got: "a"}),
	},
	"killed commands leave no hold": {"a hold leaks": inTurn(event{Op: "leftovers", Got: "a"})},
	"only silence makes a suspect": {
		"a living suspect":    inTurn(event{Op: "look", Holder: "h", Name: living, Got: "suspect"}),
		"a beat is ignored":   inTurn(aBeat, event{Op: "look", Holder: "h", Name: napping, Got: "suspect"}),
		"the agent is early":  inTurn(aBeat, event{Op: "agent", Holder: "h", Name: dying}),
		"a newer life is hit": inTurn(event{Op: "agent", Holder: "h", Name: rebooted}, aBeat),
	},
	"only success fences": {
		"a failure fences":    inTurn(event{Op: "agent", Holder: "h", Got: "e", Err: "500"}, event{Op: "look", Holder: "h", Got: "fenced", List: []string{"e"}}),
		"no evidence":         inTurn(event{Op: "agent", Holder: "h", Got: "e"}, event{Op: "look", Holder: "h", Got: "fenced"}),
		"silence ends a hold": inTurn(event{Op: "holds", Holder: "h", Want: "a"}),
	},
	"a zombie is refused": {"it is served": inTurn(event{Op: "zombie", Want: "holder_fenced"})},
	"files come back whole": {
		"a missing file":      inTurn(event{Op: "restore", Want: "a:1 b:2", Got: "a:1"}),
		"a half-written file": inTurn(event{Op: "restore", Want: "a:1", Got: "a:2", Err: interrupted}),
	},
	"squash replaces": {"the old one stays": inTurn(event{Op: "squash", Want: "u snapshot_deleted", Got: "u "})},
	"lazy reads are right": {
		"other bytes":           inTurn(event{Op: "lazy", Want: "a", Got: "b"}),
		"released and unfenced": inTurn(event{Op: "lazy", Holder: "h", Err: "released"}),
	},
	"a restored catalog keeps what was before": {
		"a lost snapshot": inTurn(event{Op: "push", Snapshot: "s"}, event{Op: "restored"}),
		"a lost name":     inTurn(event{Op: "named", Name: "x:1", Snapshot: "s"}, event{Op: "restored"}),
		"a lost hold":     inTurn(event{Op: "pinned", Name: "a"}, event{Op: "restored"}),
		"a dangling name": inTurn(event{Op: "restored"}, event{Op: "listed name", Name: "x:1", Snapshot: "s"}),
	},
	"a recovery goes as its runbook says": {"an object goes": inTurn(event{Op: "recovery", Want: "0", Got: "1"})},
	"a recovery keeps the rest": {
		"a snapshot goes":    inTurn(aSave, event{Op: "stock"}),
		"a hold goes":        inTurn(aHold, event{Op: "stock"}),
		"a name goes":        inTurn(aSet, event{Op: "stock"}),
		"a deletion is lost": inTurn(aDelete, event{Op: "stock", List: []string{"s"}}),
	},
	"all that is listed is whole": {"it returns without bytes": inTurn(aChild, aDelete, aLoss, event{Op: "stocked", Snapshot: "s", Got: "child"})},
	"no holder ID is given twice": {"two hosts have one": inTurn(event{Op: "register", Holder: "h"}, event{Op: "register", Name: churned, Holder: "h"})},
	"slips are refused":           {"a misspelt parent makes a root": inTurn(event{Op: "misspelt", Want: "invalid_argument"})},
	"nothing else fails": {
		"a pin meets a deletion": inTurn(event{Op: "pin", Err: "snapshot_deleted"}),
		"a push gives up":        inTurn(event{Op: "push", Err: "exit status 7"}),
	},
}

func TestEveryRuleCanFail(t *testing.T) {
	for _, rule := range rules {
		if len(lies[rule.name]) == 0 {
			t.Errorf("nothing shows that %q can fail", rule.name)
		}
		for name, lie := range lies[rule.name] {
			if len(rule.check(lie)) == 0 {
				t.Errorf("%q misses %s", rule.name, name)
			}
		}
	}
}
