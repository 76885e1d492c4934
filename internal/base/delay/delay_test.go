package delay

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestAStallOutweighsTheQuickRoundsBesideIt(t *testing.T) {
	var rounds Rounds
	for range 100 {
		rounds.Add(ms)
	}
	rounds.Add(100 * ms)
	if met := rounds.Met(); met < 50*ms || met > 51*ms {
		t.Errorf("half the time was spent in a round of 100 ms, but callers met %v", met)
	}
}

func TestStopwatch(t *testing.T) {
	var watch Stopwatch
	at := func(d time.Duration) time.Time { return time.Unix(1, 0).Add(d) }
	read := func(now, want time.Duration) {
		t.Helper()
		if got := watch.Read(at(now)).Met().Round(ms); got != want {
			t.Errorf("at %v it read %v, want %v", now, got, want)
		}
	}
	watch.Start(7, at(0))
	watch.Start(8, at(ms))
	watch.Done(6, at(2*ms))
	watch.Done(8, at(5*ms))
	read(10*ms, 5*ms)
	read(20*ms, 0)

	watch.Start(9, at(100*ms))
	read(400*ms, 300*ms)
	read(1400*ms, 1300*ms)
	read(1500*ms, 0)
}

func TestAnAverageIgnoresOneStallAndFollowsALastingOne(t *testing.T) {
	average := Average(2 * ms)
	for range 2 {
		average = average.Next(time.Second)
	}
	if time.Duration(average) >= ordinary {
		t.Errorf("a stall of half a second took the average to %v", time.Duration(average))
	}
	for range 20 {
		average = average.Next(100 * ms)
	}
	if time.Duration(average) < 80*ms {
		t.Errorf("five seconds at 100 ms took the average only to %v", time.Duration(average))
	}
}
