//go:build hardship

package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/torture/systemclock"
)

// buildWithClockAhead returns a program whose clock is two days ahead in a command, and can be moved in a node.
func buildWithClockAhead(t *testing.T) string {
	dir := t.TempDir()
	program, err := systemclock.Build(t.Context(), dir)
	check(t, err)
	added := filepath.Join(dir, "systemclock.go.txt")
	source, err := os.ReadFile(added)
	check(t, err)
	check(t, os.WriteFile(added, fmt.Appendf(source, "\nfunc init() {\n\tif os.Args[1] != %q {\n\t\ttime.OffsetSeconds.Store(48 * 3600)\n\t}\n}\n", "serve"), 0o600))
	output, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", filepath.Join(dir, "overlay.json"), "-o", program, "../lab/tidemark-lab").CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return program
}

// prune runs on the machine of one node, as from cron, and that machine's clock jumps two days ahead.
func TestPruneOutvotesAFastSystemClock(t *testing.T) {
	program := buildWithClockAhead(t)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1}))
	node := w.cluster.Nodes()[0]
	node.Stop()
	node.Command[0] = program
	w.restart(node)
	s := w.publish("", 1)

	// Each run knows all three nodes, and may ask any of them.
	prune := func(when string) {
		for run := range 20 {
			output, err := w.command(program, "prune", "--yes", "--namespace", w.namespace(), "--older-than", "1d", "--timeout", "5s").CombinedOutput()
			if _, _, gone := w.sdk.Snapshot(w.ctx, s.Id); errors.Is(gone, api.SnapshotDeleted) {
				t.Fatalf("%s, run %d of prune --older-than 1d deleted a snapshot that is seconds old:\n%s", when, run+1, output)
			}
			if err != nil { // a refusal is fine
				t.Logf("%s: %s", when, strings.TrimSpace(string(output)))
			}
		}
	}
	prune("on a machine with a wrong clock and no node")
	w.check(systemclock.Set(node.Config, 48*time.Hour))
	time.Sleep(500 * time.Millisecond) // the node reads it ten times a second
	prune("with one machine's clock two days ahead")
	w.check(systemclock.Set(node.Config, 0))
	w.restore(s)
}

// A leader whose clock is ten minutes slow leads on. It must not take a right backup's time for the future.
func TestALeadersSlowSystemClockStopsNoBackup(t *testing.T) {
	program, err := systemclock.Build(t.Context(), t.TempDir())
	check(t, err)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1}))
	for _, node := range w.cluster.Nodes() {
		node.Stop()
		node.Command[0] = program
		w.restart(node)
	}
	w.publish("", 1)
	leader := w.leaderOf(0)
	for _, node := range w.cluster.Nodes() {
		if node.URL == leader {
			w.check(systemclock.Set(node.Config, -10*time.Minute))
		}
	}
	w.waitForStatus(1, "node "+leader, "clock")
	w.cli(0, "backup", "take")
}
