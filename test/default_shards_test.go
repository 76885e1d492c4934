package test

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func omitShards(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, regexp.MustCompile(`(?m)^shards = .*$`).ReplaceAll(text, nil), 0o600)
}

func TestAClusterIsFoundedWithShardsToGrowInto(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, SaveNode: func(c config.Node, path string) error {
		c.CacheMiB, c.Replicas = 32, 1
		if err := c.Save(path); err != nil {
			return err
		}
		return omitShards(path)
	}}))
	if shards := len(w.topology().Leaders); shards != 20 {
		t.Fatalf("one node has founded %d shards", shards)
	}
	hosts := 0
	nextShard := func() int {
		hosts++
		w.host = w.register(fmt.Sprint("host", hosts), "first")
		return shardOf(w.publish("", 1).Id)
	}
	for range 8 {
		if shard := nextShard(); shard >= 4 {
			t.Fatalf("one node uses shard %d", shard)
		}
	}
	for range 2 {
		_, err := w.cluster.AddNode()
		w.check(err)
	}
	eventually(w, "three nodes use more shards", func() bool { return nextShard() >= 4 })
}

// Its marker is like that of an earlier version, whose operator may never have set shards.
func TestARepositoryThatWasFoundedWithFourShardsKeepsThem(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 4}))
	node := w.cluster.Nodes()[0]
	node.Kill()
	w.check(omitShards(node.Config))
	w.check(node.Start())
	w.publish("", 1)
	if shards := len(w.topology().Leaders); shards != 4 {
		t.Errorf("it now has %d shards", shards)
	}
}
