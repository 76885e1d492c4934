package raft

import (
	"testing"
	"time"
)

// standsAfter returns how long a detector waits from now, if it hears nothing more.
func standsAfter(d *detector, now time.Time, ownTerm uint64) (waited time.Duration) {
	for {
		wait := d.untilStanding(now.Add(waited), ownTerm)
		if wait == 0 {
			return waited
		}
		waited += wait
	}
}

func TestTheDetectorsTimeoutFollowsRecentSilences(t *testing.T) {
	const heartbeat = 40 * time.Millisecond
	now := time.Now()
	d := newDetector(now, 7, defaults.silence, new(jitter))
	for _, step := range []struct {
		gap   time.Duration
		times int
		want  time.Duration
	}{
		{heartbeat, 5, shortestSilence},
		{time.Minute, 1, shortestSilence}, // an outage
		{heartbeat, 5, shortestSilence},
		{3 * heartbeat, 1, 6 * heartbeat},
		{heartbeat, 5, 6 * heartbeat},
		{10 * heartbeat, 1, longestSilence},
		{heartbeat, int(silenceMemory/heartbeat) + 1, shortestSilence},
	} {
		for range step.times {
			now = now.Add(step.gap)
			d.heard(now, 1, 7)
		}
		if d.suspects(now.Add(step.want / 2)) {
			t.Errorf("after %+v, it gives up on its leader too soon", step)
		}
		if got := standsAfter(d, now, 7); got != step.want {
			t.Errorf("after %+v, it stands after %v", step, got)
		}
	}
}

func TestTheDetectorLeavesTimeForAnElection(t *testing.T) {
	now := time.Now()
	d := newDetector(now, 7, defaults.silence, new(jitter))
	d.heard(now, 1, 7)
	d.hangUp(2)
	if d.suspects(now) {
		t.Error("it suspects its leader because a follower has gone")
	}
	d.hangUp(1)
	if got := standsAfter(d, now, 7); got != 0 {
		t.Errorf("it waits %v for a leader that has gone", got)
	}
	if got := standsAfter(d, now, 8); got < electionTimeout {
		t.Errorf("it cuts an election short after %v", got)
	}
	now = now.Add(time.Second)
	d.heard(now, 1, 7)
	if !d.suspects(now) {
		t.Error("a deposed leader keeps it from standing")
	}
}

func TestElectionsThatFailGetLongerUntilOneHasAWinner(t *testing.T) {
	now := time.Now()
	d := newDetector(now, 7, defaults.silence, new(jitter))
	term := uint64(7)
	elect := func(timeouts time.Duration) {
		t.Helper()
		term++
		got := standsAfter(d, now, term)
		if got < timeouts*electionTimeout || got > 2*timeouts*electionTimeout {
			t.Errorf("the election of term %d gets %v", term, got)
		}
		now = now.Add(got)
	}
	for _, won := range []func(){
		func() { d.heard(now, 1, term) },
		func() { d.leads(now, term) },
	} {
		for _, timeouts := range []time.Duration{1, 1, 2, 4, 8, 16, 16} {
			elect(timeouts)
		}
		won()
	}
	elect(1)
}
