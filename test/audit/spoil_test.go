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
)

// lies has, for each rule, ways to break its promise.
var lies = map[string]map[string]record{
	"names are linearizable": {
		"a lost move":           inTurn(aSet, event{Op: "get", Name: "x:1", Err: "not_found"}),
		"a stale pin":           inTurn(aSet, event{Op: "set", Name: "x:1", Snapshot: "u", Got: "s"}, event{Op: "pin", Name: "x:1", Got: "s"}),
		"a swap that ignores":   inTurn(aSet, event{Op: "set", Name: "x:1", Expected: new("u"), Got: "s"}),
		"a swap that balks":     inTurn(aSet, event{Op: "set", Name: "x:1", Expected: new("s"), Err: "name_moved"}),
		"a named snapshot goes": inTurn(aSet, aDelete),
	},
	"no name dangles":     {"naming what is gone": inTurn(aDelete, aSet)},
	"a move happens once": {"another answer": inTurn(aSet, event{Op: "replay", Token: "t", Got: "s"})},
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
