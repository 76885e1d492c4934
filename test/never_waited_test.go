package test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// Release 0.3 could answer callers with no ticket early, under wait_for_store = "never". A shard that it has
// left so must keep their layers after a crash, until an operator has vouched for them.

const neverWait = "never"

// neverWaiting makes a cluster start as release 0.3, with that setting.
func neverWaiting(t *testing.T, o local.Options) local.Options {
	previous := localtest.LabAt(t, "e669cc450837c1b0a8e750dcf4057154e55e6e80")
	also := o.Configure
	o.NodeBinary = func(config.Node) string { return previous }
	o.SaveNode = saveWithoutDefaults
	o.Configure = func(i int, c *config.Node) {
		c.WaitForStore = neverWait
		if also != nil {
			also(i, c)
		}
	}
	return o
}

// upgradeAtNextStart follows the changelog for a cluster from neverWaiting.
func (w *world) upgradeAtNextStart() {
	for _, node := range w.cluster.Nodes() {
		text, err := os.ReadFile(node.Config)
		w.check(err)
		var kept []byte
		for line := range bytes.Lines(text) {
			if !bytes.HasPrefix(line, []byte("wait_for_store")) {
				kept = append(kept, line...)
			}
		}
		w.check(os.WriteFile(node.Config, kept, 0o600))
		node.Command[0] = localtest.LabBinary(w)
	}
}

func TestANodeThatNeverWaitsExitsWithTheStepToTake(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, neverWaiting(t, local.Options{Nodes: 1, Shards: 1})))
	kept := w.publish("", 1)
	node := w.cluster.Nodes()[0]
	node.Stop()
	w.wantText(w.cli(1, "serve", "--config", node.Config), "wait_for_store", "delete that line")

	w.upgradeAtNextStart()
	w.restart(node)
	w.restore(kept)
	w.waitForStatus(0, "All is well")
}

// pinAndCrash has the nodes of neverWaiting answer a pin that they cannot ship, and start as today's on disks that lack it.
func (w *world) pinAndCrash(refusing *atomic.Bool, s saved, meanwhile func()) {
	w.stopRecords(refusing)
	w.copyRunningDirs(".old")
	meanwhile()
	w.pin(s.Id)
	w.killAll()
	w.upgradeAtNextStart()
	refusing.Store(false)
	w.rollBack(".old")
	w.delete(s)
	w.waitForStatus(1, endsThePause)
}

// wantKeptUntilVouchedFor also shows that nothing else has kept the layers.
func (w *world) wantKeptUntilVouchedFor(s saved) {
	later := w.publish("", 1)
	w.delete(later)
	w.waitUntilGone(later.layers...)
	w.waitForMarks()
	w.wantStored(s)
	w.cli(0, "gc", "resume", "--unclean-stop")
	w.waitUntilGone(s.layers...)
}

func TestAPlainResumeVouchesForNoLostPin(t *testing.T) {
	t.Parallel()
	w, refusing := startRefusingRecords(t, neverWaiting(t, local.Options{Nodes: 3, Shards: 1, Configure: quickPasses}))
	held := w.publish("", 1)
	w.pinAndCrash(refusing, held, func() {})
	output, err := w.command(localtest.Binary(w), "gc", "resume").CombinedOutput()
	t.Logf("the resume has ended with %v: %s", err, output)
	w.wantKeptUntilVouchedFor(held)
}

// The command is meant for a harmless crash. It waits for the bucket, through a second crash and the upgrade.
func TestAWaitingResumeVouchesForNoPinThatIsLostLater(t *testing.T) {
	t.Parallel()
	w, refusing := startRefusingRecords(t, neverWaiting(t, local.Options{Nodes: 3, Shards: 1, Configure: quickPasses}))
	held := w.publish("", 1)
	w.killAll()
	w.startAll()
	w.waitForStatus(1, endsThePause)
	w.check(w.pin(held.Id).Release(w.ctx))

	var output bytes.Buffer
	resume := w.command(localtest.Binary(w), "gc", "resume", "--unclean-stop", "--timeout", timeout.String())
	resume.Stdout = &output
	resume.Stderr = &output
	w.pinAndCrash(refusing, held, func() {
		w.check(resume.Start())
		time.Sleep(2 * time.Second) // Nothing shows that it has reached the shard, and it must vouch for nothing either way.
	})
	err := resume.Wait()
	t.Logf("the resume has ended with %v: %s", err, &output)
	w.wantKeptUntilVouchedFor(held)
}

// Only one disk has the hold, and the other two nodes are a majority without it.
func TestADeadVotersEarlyHoldsComeBackWithIt(t *testing.T) {
	t.Parallel()
	w, refusing := startRefusingRecords(t, neverWaiting(t, local.Options{Nodes: 3, Shards: 1, Configure: quickPasses}))
	held := w.publish("", 1)
	w.waitForStatus(0, "All is well")
	nodes := w.cluster.Nodes()
	nodes[2].Kill()
	first := w.pin(held.Id)
	w.publish("", 1) // A leader is elected, and has shipped that pin.
	w.stopRecords(refusing)
	w.copyRunningDirs(".old")
	early := w.pin(held.Id)
	w.killAll()
	w.upgradeAtNextStart()
	refusing.Store(false)

	w.check(errors.Join(os.RemoveAll(nodes[1].Dir), os.Rename(nodes[1].Dir+".old", nodes[1].Dir)))
	w.start(nodes[1])
	w.start(nodes[2])
	w.waitForStatus(1, "waiting for "+nodes[0].URL)
	w.restart(nodes[0])
	holds := w.holds(w.host)
	w.expect(slices.Contains(holds, first.ID()) && slices.Contains(holds, early.ID()), holds)
}
