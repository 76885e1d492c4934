package test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestRestoringABackupBringsNoRetiredMasterKeyBack(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	node := w.cluster.Nodes()[0]
	want := map[string][]byte{"disk": noise(block)}
	snapshot := w.pushFile(files.PushOptions{}, "disk", want["disk"])
	taken := w.cli(0, "backup", "take")
	rollBack := w.rememberFile(w.keyringPath())
	present := w.cli(0, "keys", "add", w.cluster.MasterKey())
	eventually(w, "the rotation succeeds", func() bool { return w.exitsWell("keys", "rotate", "--config", node.Config) })
	eventually(w, "the node has seen the rotation", func() bool {
		text, _ := os.ReadFile(node.Dir + "/keyring.json")
		_, wrapped, _ := strings.Cut(string(text), `"master": "`)
		return strings.HasPrefix(wrapped, present)
	})
	node.Kill()
	rollBack()

	w.wantText(w.salvageAccount("--to", taken, "--yes", "--even-if-running"), "keys rotate", "nothing was changed")
	w.wantText(w.salvageAccount("--to", taken, "--disk", node.Dir, "--yes", "--even-if-running"), "keys rotate", "nothing was changed")
	w.cli(0, "keys", "rotate", "--nodes-stopped", "--config", node.Config)
	localtest.Salvage(w, w.cluster, "--to", taken, "--disk", node.Dir)
	w.wantText(w.cli(0, "keys", "status", "--config", node.Config), "wrapped by:  "+present)
	w.host = w.register(w.Name(), "first")
	w.wantFiles(snapshot.Id, want)
}

// Any disk may be older than a revocation.
func TestASalvageWithADiskWarnsOfRevocationsToo(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	taken := w.cli(0, "backup", "take")
	node.Kill()
	w.wantText(w.salvageAccount("--to", taken, "--disk", node.Dir), "revoked since it was made WORK AGAIN")
}
