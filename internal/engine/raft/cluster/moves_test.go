package cluster

import (
	"maps"
	"strings"
	"testing"
	"time"
)

// wantMoves checks that so many replicas begin to move, each to a node of its own.
func (f *fleet) wantMoves(t *testing.T, want int) {
	t.Helper()
	changes := f.Changes(time.Minute)
	receivers := map[string]bool{}
	for _, c := range changes {
		receivers[c.URL] = true
	}
	if len(changes) != want || len(receivers) != want {
		t.Errorf("want moves to %d nodes, got %v", want, changes)
	}
}

func TestReplicasReturnToAZoneSideBySide(t *testing.T) {
	f := fleetIn("aaaabbbbcccc", 36, 3)
	f.awaitBalance(t)
	before := maps.Clone(f.Nodes)
	for url, node := range before {
		if node.Zone == "c" {
			f.Nodes[url] = Node{Silent: time.Minute}
		}
	}
	f.carryOut(t)
	maps.Copy(f.Nodes, before)
	f.wantMoves(t, 4)
	if moved := f.awaitBalance(t); moved > 40 {
		t.Errorf("%d replicas moved, to give the zone 36", moved)
	}
	f.wantSpread(t, 1)
}

func TestAClusterGrowsTwentyfoldWithFewNeedlessMoves(t *testing.T) {
	f := fleetIn("abc", 120, 3)
	f.awaitBalance(t)
	f.joinIn(strings.Repeat("abc", 19))
	f.wantMoves(t, 57)
	if moved, needed := f.awaitBalance(t), 57*6; moved > needed*11/10 {
		t.Errorf("%d replicas moved, and %d had to", moved, needed)
	}
}

func TestANodeReceivesOneReplicaAtATime(t *testing.T) {
	f := fleetIn("abc", 12, 3)
	f.awaitBalance(t)
	f.joinIn("abc")
	for left := 3; left > 0; left-- {
		f.wantMoves(t, left)
		changes := f.Changes(time.Minute)
		shard := sortedKeys(changes)[0]
		members := f.Members[shard]
		members.Learners = map[uint64]string{changes[shard].ID: changes[shard].URL}
		f.Members[shard] = members // The learner never catches up.
	}
	f.wantMoves(t, 0)
}
