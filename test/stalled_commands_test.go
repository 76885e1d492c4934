package test

import (
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A stall makes the hosts' transfers wait, until the function that it returns is first called.
type stall func() (end func())

// Only the transfers stall, since a command gets no hold while the whole bucket is down.
func TestInterruptedCommands(t *testing.T) {
	t.Parallel()
	var transfers sync.RWMutex
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if storetap.Presigned(req) {
			transfers.RLock()
			defer transfers.RUnlock()
		}
		store.ServeHTTP(reply, req)
	}}
	t.Cleanup(tap.Close)
	stallTransfers := func() func() {
		transfers.Lock()
		return sync.OnceFunc(transfers.Unlock)
	}
	cluster := localtest.Start(t, local.Options{Nodes: 3, Shards: 3, Front: tap.Front, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector = config.Collector{TokenWindow: time.Hour, MarkRest: 200 * time.Millisecond, ReconcileRest: time.Second}
	}})
	t.Run("Layers", func(t *testing.T) { interruptedCommands(enter(t, cluster), stallTransfers) })
	t.Run("Files", func(t *testing.T) { interrupted(enter(t, cluster), stallTransfers) })
}

// The bucket goes down just before a command asks for its hold, so the hold is granted and the answer never comes.
func TestCtrlCLeavesNoHoldWhileTheBucketIsDown(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	path := w.file(noise(100))
	snapshot := w.cli(0, "push", "disk="+path)
	store := w.cluster.Stores()[0]
	defer store.Thaw()
	for _, args := range [][]string{{"restore", snapshot, t.TempDir()}, {"push", "disk=" + path}} {
		w.cli(0, "push", "disk="+path) // The last outage is over.
		store.Freeze()
		cmd := w.command(localtest.Binary(w), args...)
		w.check(cmd.Start())
		eventually(w, "the command has a hold", func() bool { return w.collector(0).Holds > 0 })
		w.check(cmd.Process.Signal(os.Interrupt))
		w.expect(cmd.Wait() != nil && w.collector(0).Holds == 0, "success, or a hold, after Ctrl-C")
		store.Thaw()
	}
}
