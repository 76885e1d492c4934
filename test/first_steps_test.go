package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestANewRepositoryNeedsAMasterKeyOrTheChoiceToHaveNone(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	node := w.cluster.Nodes()[0]
	node.Stop()
	settings, err := config.Load(node.Config)
	w.check(err)
	settings.MasterKey, settings.Dir, settings.Stores[0].Prefix = "", w.TempDir(), "another"
	w.check(settings.Save(node.Config))
	w.wantText(w.cli(1, "serve", "--config", node.Config), "needs a master key", "tidemark keys add", "without_master_key")

	settings.WithoutMasterKey = true
	w.check(settings.Save(node.Config))
	w.start(node)
	w.waitForStatus(0)

	// A repository of an earlier release has made no choice. It goes on working.
	node.Stop()
	w.reconfigure(node, func(c *config.Node) { c.WithoutMasterKey = false })
	w.start(node)
	w.waitForStatus(1, "has no master key", "without_master_key")
}

func TestAListingNamesTheNamespacesThatItLeavesOut(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	disk := filepath.Join(w.TempDir(), "disk")
	w.check(os.WriteFile(disk, []byte("hello"), 0o600))
	id := strings.TrimSpace(w.cli(0, "push", "--namespace", "rl", "disk="+disk))
	output, err := w.command(localtest.Binary(w), "ls").CombinedOutput()
	w.check(err)
	w.wantText(string(output), "(rl)", "--all-namespaces")
	w.expect(!strings.Contains(string(output), id), "the default listing to show another namespace")
	w.wantText(w.cli(0, "ls", "--all-namespaces"), id)
}
