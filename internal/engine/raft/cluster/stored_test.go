package cluster

import (
	"strings"
	"testing"
	"time"
)

func TestWhatAStoredListMakesAColdStartWaitFor(t *testing.T) {
	known := []string{"a", "b"}
	more := []string{"a", "b", "c"}
	for _, test := range []struct {
		name   string
		stored StoredList // beside a list of version 2, and logs that end at entry 50 of term 3
		want   string
	}{
		{"there is none", StoredList{}, ""},
		{"it is the same", StoredList{Version: 2, Nodes: known}, ""},
		{"it lags behind a removal", StoredList{Version: 1, Nodes: more}, ""},
		{"a learner may have been promoted", StoredList{Version: 2, Nodes: more}, "waiting for c"},
		{"the shard has moved", StoredList{Version: 40, Term: 3, Nodes: more}, "waiting for c"},
		{"the logs do not know that it was committed", StoredList{Version: 50, Term: 3, Nodes: known}, ""},
		{"the logs end before it", StoredList{Version: 51, Term: 3, Nodes: known}, "later member list"},
		{"the logs are longer, but of an earlier term", StoredList{Version: 40, Term: 4, Nodes: known}, "later member list"},
		{"the logs are from before a forced start", StoredList{Forced: 1, Version: 1, Nodes: known}, "later member list"},
	} {
		waits := Replica{State: Waiting, Log: Position{3, 50}, HeldBy: &test.stored}
		v := shardOn("a b", map[string]Replica{"a": waits, "b": waits})
		err := v.CheckStored(0, test.stored, time.Time{})
		if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %q", test.name, err, test.want)
		}
		if _, stalled := v.Override(0); stalled != (err != nil) {
			t.Errorf("%s: a forced start is offered: %v", test.name, stalled)
		}
	}
}
