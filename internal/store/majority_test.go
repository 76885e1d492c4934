package store

import (
	"log/slog"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// outrun leads three of seven addresses to the copy, and makes the other nodes slow witnesses.
func (c *comparingCluster) outrun(nodes []*comparingNode, addresses []redirected) {
	for i, n := range nodes {
		if i < 3 {
			addresses[i].target.Store(c.twin)
		} else {
			n.delay.Store(int64(2 * time.Second))
		}
	}
}

func (n *comparingNode) wantUnsealedBeside(onlyInCopy, sound schema.Layer) {
	n.t.Helper()
	if verdicts, _ := n.Verify(n.t.Context(), []schema.Layer{onlyInCopy, sound}); verdicts[onlyInCopy.ID] {
		n.t.Error("a layer is sealed that is only in the copy")
	}
}

// These tests take several rounds, since a node may by chance hear a denial first.
const majorityRounds = 5

func TestAnOlderUploadDoesNotVouchForACopy(t *testing.T) {
	for range majorityRounds {
		onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
			c.names = strings.Split("abcdefg", "")
			nodes, addresses := c.startRedirectable()
			older := nodes[0].upload(c.original)
			c.twin.with(func() { c.twin.objects[nodes[0].Key(older.ID)] = []byte{0} })
			c.outrun(nodes, addresses)
			nodes[0].wantUnsealedBeside(nodes[0].upload(c.twin), older)
		})
	}
}

func TestOneBucketDoesNotVouchForACopyOfAnother(t *testing.T) {
	for range majorityRounds {
		onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
			first, second := newMemoryBucket(), newMemoryBucket()
			c.names = strings.Split("abcdefg", "")
			c.repository = found(t, first, second)
			c.twin.objects = maps.Clone(second.objects)
			var nodes []*comparingNode
			var addresses []redirected
			for _, name := range c.names {
				address := newRedirected(second)
				n := &comparingNode{testNode: startNode(t, c.repository, first, address), cluster: c, name: name}
				n.Comparison = n.CompareWith(n, &n.health)
				c.running.Store(name, n)
				go task.Run(t.Context(), slog.New(slog.DiscardHandler), []task.Task{n.Task()})
				time.Sleep(3 * pollEvery)
				nodes, addresses = append(nodes, n), append(addresses, address)
			}
			time.Sleep(pollEvery / 7)
			upload := func(bucket *memoryBucket, index int) schema.Layer {
				for {
					if layer := nodes[0].upload(bucket); layer.ID.Bucket(2) == index {
						return layer
					}
				}
			}
			sound := upload(second, 1)
			if verdicts, err := nodes[6].Verify(t.Context(), []schema.Layer{sound}); !verdicts[sound.ID] {
				t.Fatalf("a layer of the second bucket is not sealed: %v", err)
			}
			c.outrun(nodes, addresses)
			nodes[0].wantUnsealedBeside(upload(c.twin, 1), upload(first, 0))
		})
	}
}
