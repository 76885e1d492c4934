package test

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestASalvageWritesThroughNoLinkOnAnOldDisk(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	kept := w.publishMany(5)
	node.Kill()
	elsewhere := t.TempDir()
	for _, name := range []string{"wal", "shard-0"} {
		link, target := filepath.Join(node.Dir, "catalog", name), filepath.Join(elsewhere, name)
		w.check(os.CopyFS(target, os.DirFS(link)))
		w.check(os.RemoveAll(link))
		w.check(os.Symlink(target, link))
	}
	contents := func() map[string]string {
		found := map[string]string{}
		w.check(filepath.WalkDir(elsewhere, func(path string, entry os.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := os.ReadFile(path)
			found[path] = string(data)
			return err
		}))
		return found
	}
	before := contents()
	w.loseLogs()
	w.wantText(w.salvageAccount("--disk", node.Dir), "goes on from", "nothing was changed")
	w.expect(maps.Equal(before, contents()), "the old disk to have changed")
	w.salvageDisks(node)
	for _, s := range kept {
		w.restore(s)
	}
}

func TestASalvageKeepsARootKeyThatOnlyTheDisksHave(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	node := w.cluster.Nodes()[0]
	keyring := w.keyringPath()
	rollBack := w.rememberFile(keyring)
	first := rootsIn(node.Dir)
	w.cli(0, "keys", "add-root", "--config", node.Config)
	eventually(w, "the node has the second root key", func() bool { return !bytes.Equal(first, rootsIn(node.Dir)) })
	want := map[string][]byte{"disk": noise(block)}
	snapshot := w.pushFile(files.PushOptions{}, "disk", want["disk"])
	node.Stop()

	rollBack()
	w.check(os.Remove(filepath.Join(filepath.Dir(keyring), "roots/2")))
	w.cli(0, "keys", "add-root", "--config", node.Config, "--nodes-stopped")
	w.wantText(w.salvageAccount("--disk", node.Dir), "are not those on this node's disk")
	rollBack()
	w.salvageDisks(node)
	w.wantText(w.cli(0, "keys", "status", "--config", node.Config), "root keys:   2")
	w.wantFiles(snapshot.Id, want)
}

func TestASalvageTakesNoLogForWholeThatIsBehindItsOwnDisk(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	w.publish("", 1)
	rollBack := localtest.KeepHead(w, w.cluster, 0)
	kept := w.publishMany(3)
	node.Kill()
	w.wantText(w.salvageAccount(), "keeps all")
	rollBack()
	w.wantText(w.salvageAccount("--yes", "--even-if-running"), "give --disk", "nothing was changed")
	w.salvageDisks(node)
	for _, s := range kept {
		w.restore(s)
	}
}
