package test

import (
	"bytes"
	"os"
	"testing"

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
