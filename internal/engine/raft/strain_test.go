package raft

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARebuildGivesWayToSlowCommitsButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s strain
		began := time.Now()
		rest := func(commit time.Duration) time.Duration {
			from := time.Now()
			s.note(commit)
			s.giveWay(began)
			return time.Since(from)
		}
		if rest(slowCommit/2) != 0 || rest(2*slowCommit) != strainRest {
			t.Error("it should rest after a slow commit, and only then")
		}
		if time.Sleep(strainPatience); rest(2*slowCommit) != 0 {
			t.Error("it still gives way")
		}
	})
}
