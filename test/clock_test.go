//go:build hardship

package test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/lab/torture/systemclock"
)

// A leader whose system clock is two hours slow signs URLs that have already expired.
// This needs a program that is compiled from scratch, so `make hardship` runs it.
func TestReadsOutlastALeadersSlowSystemClock(t *testing.T) {
	program, err := systemclock.Build(t.Context(), t.TempDir())
	check(t, err)
	w := enter(t, startCluster(t, 3, 3, time.Hour))
	snapshots := w.publishOnEveryShard()
	node := w.cluster.Nodes()[0]
	node.Stop()
	node.Command[0] = program
	w.restart(node)
	w.waitUntilItLeads(node)

	w.check(systemclock.Set(node.Config, -2*time.Hour))
	time.Sleep(10 * time.Second) // it must have handed over by then
	for _, s := range snapshots {
		w.restore(s)
	}
	w.expect(!slices.Contains(w.topology().Leaders, node.URL), w.topology().Leaders)
	w.waitForStatus(1, "node "+node.URL, "clock")
}
