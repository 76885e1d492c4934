package raft

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

func TestOfTwoCandidatesAtOnceOneGivesWay(t *testing.T) {
	now := time.Now()
	for index, want := range map[uint64]bool{8: true, 9: true, 10: false} {
		a := candidacy{1, cluster.Position{Term: 2, Index: 9}, now}
		b := candidacy{2, cluster.Position{Term: 2, Index: index}, now}
		if a.beats(b) != want || b.beats(a) == want {
			t.Errorf("against a log of %d entries: %v, and the other way round %v", index, a.beats(b), b.beats(a))
		}
		b.at = now.Add(tieWindow)
		if a.beats(b) {
			t.Error("an old candidacy stands in the way")
		}
	}
}
