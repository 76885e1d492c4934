package raft

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARebuildGivesWayToSlowCommitsButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s throttle
		began := time.Now()
		interval := func(commit time.Duration) time.Duration {
			from := time.Now()
			s.note(commit)
			s.giveWay(began)
			return time.Since(from)
		}
		if interval(slowCommit/2) != 0 || interval(2*slowCommit) != throttleInterval {
			t.Error("it should rest after a slow commit, and only then")
		}
		time.Sleep(throttleTimeout)
		if interval(2*slowCommit) != 0 {
			t.Error("it still gives way")
		}
	})
}
