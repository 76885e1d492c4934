package raft

import (
	"testing"
	"time"
)

func TestOnlyRepeatedStallsDelayAnElection(t *testing.T) {
	const stall = 300 * time.Millisecond
	var j jitter
	now := time.Now()
	wantTimeout := func(after string, want time.Duration) {
		t.Helper()
		j.note(now, 0)
		d := newDetector(now, 7, defaults.silence, &j)
		d.heard(now, 1, 7)
		if got := standsAfter(d, now, 7); got != want {
			t.Errorf("after %s, a follower stands in %v", after, got)
		}
	}
	repeat := func(times int, late, apart time.Duration) {
		for range times {
			now = now.Add(apart)
			j.note(now, late)
		}
	}
	repeat(10, stall, time.Millisecond)
	wantTimeout("one stall that showed on ten connections", shortestSilence)
	repeat(10, 2*longestStall, stallPeriod)
	wantTimeout("many outages", shortestSilence)
	repeat(stallsForJitter, stall, stallPeriod)
	wantTimeout("many stalls", 3*stall)
	repeat(stallsForJitter, longestStall, stallPeriod)
	wantTimeout("many long stalls", longestStall)

	d := newDetector(now, 7, defaults.silence, &j)
	d.heard(now, 1, 7)
	d.hangUp(1)
	if got := standsAfter(d, now, 7); got != 0 {
		t.Errorf("it waits %v for a leader that has gone", got)
	}

	now = now.Add(stallSlots * stallPeriod)
	wantTimeout("a steady time", shortestSilence)
}
