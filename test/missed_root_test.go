package test

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// The node was down when the key was added, and the bucket's keyring has been damaged since.
func TestANodeThatCannotLearnTheLogsKeyHandsItsShardsOver(t *testing.T) {
	t.Parallel()
	const shards = 3
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: shards, Secure: true}))
	nodes, keyring := w.cluster.Nodes(), w.keyringPath()
	absent := nodes[2]
	eventually(w, "the node has the first root key", func() bool { return len(rootsIn(absent.Dir)) > 0 })
	absent.Stop()
	w.cli(0, "keys", "add-root", "--config", nodes[0].Config)
	for _, node := range nodes[:2] {
		eventually(w, "the others have the second", func() bool { return !bytes.Equal(rootsIn(node.Dir), rootsIn(absent.Dir)) })
	}
	for shard := range shards {
		w.publishOn(shard, "")
	}
	w.check(os.Truncate(keyring, 40))
	w.start(absent)
	eventually(w, "the node gets a shard back, or knows that it must not", func() bool {
		log, err := os.ReadFile(absent.Log)
		w.check(err)
		return slices.Contains(w.topology().Leaders, absent.URL) || bytes.Contains(log, []byte("it cannot open the newest root key"))
	})
	w.ctx = w.within(timeout)
	for shard := range shards {
		w.publishOn(shard, "")
	}
}

// The head alone has the last entries of a log.
func TestASalvageKeepsTheEndOfALogWhoseKeyIsFoundLater(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	node, keyring := w.cluster.Nodes()[0], w.keyringPath()
	older := w.publish("", 1)
	early, err := os.ReadFile(keyring)
	w.check(err)
	w.cli(0, "keys", "add-root", "--config", node.Config)
	late, err := os.ReadFile(keyring)
	w.check(err)
	eventually(w, "the node has the second root key", func() bool { return bytes.HasPrefix(late, rootsIn(node.Dir)) })
	w.cli(0, "backup", "take")
	last := w.publish("", 1)
	node.Kill()
	end := time.Now().Add(time.Second).Truncate(time.Second)
	time.Sleep(time.Until(end))

	w.check(os.WriteFile(keyring, early, 0o600))
	w.wantText(w.salvageAfter(), "look for a copy of keyring.json")
	node.Kill()
	w.check(os.WriteFile(keyring, late, 0o600))
	w.restoreFrom(end.UTC().Format(time.RFC3339))
	w.wantListed(older.Id, last.Id)
}
