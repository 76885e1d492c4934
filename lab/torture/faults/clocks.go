package faults

import (
	"os"
	"time"

	"github.com/tidemark/tidemark/lab/torture/systemclock"
)

// ClockFile returns the file that sets the clock of the node with this directory.
func ClockFile(dir string) string { return dir + ".clock" }

func setClock(n *process, offset time.Duration) error {
	return os.WriteFile(ClockFile(n.Dir), []byte(offset.String()), 0o600)
}

// jumpClock sets one clock wrong, or all. Some stay wrong after the storm.
func (f *fault) jumpClock() {
	nodes := f.shuffled()
	if f.IntN(4) > 0 {
		nodes = nodes[:1]
	}
	offsets := []time.Duration{5 * time.Second, 2 * time.Minute, 3 * time.Hour, 10 * 365 * 24 * time.Hour}
	for _, n := range nodes {
		offset := offsets[f.IntN(len(offsets))] * time.Duration(1-2*f.IntN(2))
		f.say("%s's clock is off by %v", n.Name, offset)
		f.check(setClock(n, offset))
	}
	f.leaveInPlace()
	if f.IntN(4) > 0 {
		f.say("set right")
		for _, n := range nodes {
			f.check(setClock(n, 0))
		}
	}
}

// moveSystemClock sets the system clock of one node wrong, or of all. It sets them right
// again, because a store refuses the requests of a node that is off by 15 minutes.
func (f *fault) moveSystemClock() {
	nodes := f.shuffled()
	if f.IntN(4) > 0 {
		nodes = nodes[:1]
	}
	offsets := []time.Duration{5 * time.Second, 10 * time.Minute, 20 * time.Minute, 3 * time.Hour, 10 * 365 * 24 * time.Hour}
	for _, n := range nodes {
		offset := offsets[f.IntN(len(offsets))] * time.Duration(1-2*f.IntN(2))
		f.say("%s's system clock is off by %v", n.Name, offset)
		f.check(systemclock.Set(n.Config, offset))
	}
	f.leaveInPlace()
	f.leaveInPlace()
	f.say("set right")
	for _, n := range nodes {
		f.check(systemclock.Set(n.Config, 0))
	}
}
