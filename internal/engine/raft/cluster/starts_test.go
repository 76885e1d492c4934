package cluster

import (
	"testing"
	"time"
)

func TestKindsOfStart(t *testing.T) {
	log := Position{3, 10}
	runs := Replica{State: Running, Log: log}
	waits := Replica{State: Waiting, Log: log}
	empty := Replica{State: Waiting}
	behind := Replica{State: Running, Log: log, BelowFloor: true}
	refilling := Replica{State: Waiting, Log: log, Refill: Position{3, 11}}
	covered := Replica{State: Waiting, Refill: log}
	damaged := Replica{State: Damaged, Log: log}
	for _, test := range []struct {
		name       string
		replicas   []Replica
		cold, lost bool
	}{
		{"one restarts", []Replica{runs, runs, waits}, false, false},
		{"one has lost its disk", []Replica{runs, runs, empty}, false, false},
		{"two restart", []Replica{runs, waits, waits}, true, false},
		{"one restarts before the last has caught up", []Replica{runs, behind, waits}, true, false},
		{"two have lost their disks", []Replica{runs, empty, empty}, true, true},
		{"a log that is being refilled is no copy", []Replica{runs, refilling, empty}, true, true},
		{"unless another log reaches its floor", []Replica{runs, covered, empty}, true, false},
		{"a damaged log is no copy", []Replica{runs, damaged, empty}, true, true},
		{"nor is one from before a forced start", []Replica{{State: Running, Log: Position{1 << forcedShift, 5}}, waits, empty}, true, true},
		{"two of four may be two of three", []Replica{runs, runs, empty, empty}, true, true},
		{"two of five", []Replica{runs, runs, runs, empty, empty}, false, false},
	} {
		voters := ""
		replicas := map[string]Replica{}
		for i, r := range test.replicas {
			url := string(rune('a' + i))
			voters += " " + url
			replicas[url] = r
		}
		v := shardOn(voters, replicas)
		if v.Cold(0) != test.cold || v.LogsLost(0) != test.lost {
			t.Errorf("%s: Cold is %v and LogsLost is %v", test.name, v.Cold(0), v.LogsLost(0))
		}
	}
}

func TestAStoppedReplicaIsReplacedButNotOnAFailingNode(t *testing.T) {
	ready := Replica{State: Running, Ready: true}
	for stopped, want := range map[time.Duration]string{time.Second: "", time.Minute: "e"} {
		v := shardOn("a b c", map[string]Replica{"a": ready, "b": ready, "c": {State: Waiting, Stopped: stopped}})
		v.Nodes["d"] = Node{Live: true, Report: Report{Replicas: 3, Failing: true}}
		v.Nodes["e"] = Node{Live: true, Report: Report{Replicas: 3}}
		if change := v.Changes(time.Minute)[0]; change.URL != want {
			t.Errorf("after %v, the change is %+v", stopped, change)
		}
	}
}

func TestAReplicaThatNeverFinishesStartingIsReplaced(t *testing.T) {
	ready := Replica{State: Running, Ready: true}
	for stopped, want := range map[time.Duration]string{startTimeout / 2: "", startTimeout: "d"} {
		v := shardOn("a b c", map[string]Replica{"a": ready, "b": ready, "c": {State: Opening, Starting: true, Stopped: stopped}})
		v.Nodes["d"] = Node{Live: true, Report: Report{Replicas: 3}}
		if change := v.Changes(time.Second)[0]; change.URL != want {
			t.Errorf("after %v, the change is %+v", stopped, change)
		}
	}
}
