package test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// prune may run on a node's machine, so it must go by the time that the whole cluster is sure of, and not
// by any one system's clock. TestPruneOutvotesAFastSystemClock moves such a clock, which takes another build.
func TestPruneGoesByTheTimeOfTheWholeCluster(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	w := enter(t, startTenants(t, local.Options{Nodes: 3, Shards: 1, Configure: func(i int, c *config.Node) {
		c.Testing.ClockFile = filepath.Join(dir, fmt.Sprint(i))
	}}))
	setClocks := func(offsets ...time.Duration) {
		for i, offset := range offsets {
			w.check(os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), []byte(offset.String()), 0o600))
		}
	}
	clusterTime := func() time.Time {
		return time.UnixMilli(ask(w, w.sdk.Raw().GetNamespace, &api.GetNamespaceRequest{WithTime: true}).NowUnixMs)
	}
	s := w.publish("", 1)
	const jump = 48 * time.Hour
	for _, offsets := range [][]time.Duration{{jump, 0, 0}, {0, jump, 0}, {0, 0, jump}, {jump, jump, jump}} {
		setClocks(offsets...)
		time.Sleep(250 * time.Millisecond) // a node reads it ten times a second
		w.expect(time.Until(clusterTime()) < time.Minute, fmt.Sprint("the offsets ", offsets, " to move the cluster's time"))
	}

	// Only the system's clock says that the snapshot is old enough.
	setClocks(-jump, -jump, -jump)
	eventually(w, "the nodes have their new clocks", func() bool { return time.Since(clusterTime()) > time.Hour })
	time.Sleep(250 * time.Millisecond)
	w.prune("--older-than", "1ms")
	w.wantListed(s.Id)
	setClocks(0, 0, 0)
	eventually(w, "prune deletes it", func() bool {
		w.prune("--older-than", "1ms")
		return len(w.listed()) == 0
	})
}

// A program may pass the longest duration that Go has for "never". It must not overflow to a short one.
func TestPruneWithTheLongestAgeDeletesNothing(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	s := w.publish("", 1)
	for _, age := range []time.Duration{math.MaxInt64 - time.Second, math.MaxInt64} {
		output, _ := w.command(localtest.Binary(w), "prune", "--yes", "--namespace", w.namespace(), "--older-than", age.String()).CombinedOutput()
		if _, _, err := w.sdk.Snapshot(w.ctx, s.Id); errors.Is(err, api.SnapshotDeleted) {
			t.Fatalf("prune --older-than %v deleted a snapshot that is seconds old:\n%s", age, output)
		}
	}
	_, err := w.sdk.SetExpiry(w.ctx, s.Id, math.MaxInt64)
	w.wantError(err, api.InvalidArgument)
	w.restore(s)
}

// The first leader's clock is a day ahead at the founding, and is then put right. New tokens must be accepted.
func TestAWrongClockAtTheFoundingExpiresNoToken(t *testing.T) {
	t.Parallel()
	clock := filepath.Join(t.TempDir(), "clock")
	check(t, os.WriteFile(clock, []byte("24h"), 0o600))
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Configure: func(_ int, c *config.Node) { c.Testing.ClockFile = clock }}))
	w.check(os.WriteFile(clock, []byte("0s"), 0o600))
	node := w.cluster.Nodes()[0]
	node.Stop()
	w.restart(node)

	var err error
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(time.Second) {
		if _, err = w.host.AddLayers(w.ctx, "", randomLayers(1)...); err == nil {
			return
		}
	}
	output, _ := w.command(localtest.Binary(w), "status").CombinedOutput()
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	t.Fatalf("every clock is right, and a new request gets: %v. status ends with %q", err, lines[len(lines)-1])
}
