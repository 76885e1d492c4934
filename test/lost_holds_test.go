package test

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

func startWithExpiringURLs(t *testing.T, urls *expiry) *world {
	tap := &storetap.Tap{Download: urls.download}
	t.Cleanup(tap.Close)
	return enter(t, localtest.Start(t, local.Options{Shards: 1, Front: tap.Front, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.MarkRest = 200 * time.Millisecond
		c.Testing.RecordEvery = recordEvery
	}}))
}

// The shard is only down, and attach is stopped before it is back. The VM is still connected, so its hold must stay.
func TestAttachKeepsItsHoldIfItStopsWhileTheShardIsDown(t *testing.T) {
	t.Parallel()
	var urls expiry
	w := startWithExpiringURLs(t, &urls)
	socket := w.socketPath()
	a := pushDisk(w).start("--socket", socket)
	w.check(w.sdk.DeleteSnapshot(w.ctx, a.snapshot))
	vm, err := net.Dial("unix", socket)
	w.check(err)
	defer vm.Close()
	nodes := w.cluster.Nodes()
	nodes[1].Kill()
	nodes[2].Kill()
	urls.now()
	w.run(a.compare(), identical)
	time.Sleep(3 * time.Second)

	w.check(a.cmd.Process.Signal(syscall.SIGTERM))
	time.Sleep(time.Second)
	w.start(nodes[1])
	w.start(nodes[2])
	_ = a.cmd.Wait()
	w.cli(0, "push", "disk="+a.disk) // it releases what the journals no longer want
	if len(w.holds(w.host)) == 0 {
		t.Fatalf("the hold of a running VM was released because its shard had been down:\n%s", &a.stderr)
	}
}

// After deletion has resumed, it may be too late to pin again.
func TestAttachReplacesALostHoldBeforeDeletionResumes(t *testing.T) {
	t.Parallel()
	var urls expiry
	w := startWithExpiringURLs(t, &urls)
	a := pushDisk(w)
	time.Sleep(time.Second) // so that every replica has the snapshot
	nodes := w.cluster.Nodes()
	nodes[0].Kill()
	a.start()
	nodes[1].Kill()
	nodes[2].Kill()
	w.start(nodes[0])
	w.waitUntilStalled(nodes[0].URL)
	w.cli(0, "force-start", "--yes")
	w.cli(0, "fsck")
	w.wantHolds(w.host)

	urls.now() // this stands for the renewal that comes every four minutes
	w.run(a.compare(), identical)
	eventually(w, "attach has pinned again", func() bool { return len(w.holds(w.host)) == 1 })

	w.check(w.sdk.DeleteSnapshot(w.ctx, a.snapshot))
	w.cli(0, "gc", "resume")
	w.waitForMarks()
	urls.now()
	w.run(a.compare(), identical)
	a.interrupt()
}
