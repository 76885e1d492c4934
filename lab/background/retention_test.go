package background

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

var families = flag.Int("families", 10_000, "how many sandboxes, or values of a label, each have a snapshot too many")

var layerMB = flag.Int("layer-mb", 0, "give each snapshot two layers of this many megabytes, in place of a tiny one; the store keeps them in memory")

const keepLast, retentionShards = 3, 9

// BenchmarkRetention times a new rule's first pass, with the store 20 ms away. That is
// the worst case: nothing has been read yet, and each deletion has three successors of its own.
func BenchmarkRetention(b *testing.B) {
	for _, perLabel := range []string{"", "box"} {
		b.Run("per_label="+perLabel, func(b *testing.B) {
			c := startCluster(b, local.Options{Nodes: 3, Shards: retentionShards}, startStore(b, 20*time.Millisecond), func(n *config.Node) {
				n.Collector.RetentionRest = 100 * time.Millisecond
			})
			var hosts [64]*client.Host
			each(b, len(hosts), len(hosts), func(ctx context.Context, i int) (err error) {
				hosts[i], err = c.sdk.Register(ctx, fmt.Sprint("host", i), "boot")
				return err
			})
			each(b, *families, 256/max(*layerMB, 1), func(ctx context.Context, i int) error {
				return saveFamily(ctx, hosts[i%len(hosts)], fmt.Sprint("box", i), perLabel)
			})
			cpu, received := c.cpu(b), c.received(b)
			check(b, c.sdk.SetRetention(b.Context(), "default", &api.RetentionRule{KeepLast: keepLast, PerLabel: perLabel}))
			began := time.Now()
			defer c.profile(b)()
			for c.snapshots(b) > keepLast**families {
				time.Sleep(50 * time.Millisecond)
			}
			b.ReportMetric(float64(*families)/time.Since(began).Seconds(), "deletions/s")
			b.ReportMetric(float64((c.cpu(b)-cpu).Microseconds())/float64(*families), "node-µs/deletion")
			b.ReportMetric(float64(c.received(b)-received)/1e6/float64(*families), "node-MB/deletion")
			if left := c.snapshots(b); left != keepLast**families {
				b.Fatalf("only %d snapshots are left", left)
			}
		})
	}
}

func newLayers() []client.Source {
	if *layerMB == 0 {
		return []client.Source{client.Bytes("disk", []byte(rand.Text()))}
	}
	data := make([]byte, *layerMB*1e6)
	copy(data, rand.Text())
	return []client.Source{client.Bytes("disk", data), client.Bytes("memory", data)}
}

// saveFamily publishes a chain of one more snapshot than the rule keeps. Without a label they are a sandbox's checkpoints.
func saveFamily(ctx context.Context, host *client.Host, name, label string) error {
	o := client.PublishOptions{Labels: map[string]string{label: name}, Writer: rand.Text()}
	if label == "" {
		box, err := host.Client().CreateSandbox(ctx, "default/"+name, client.SandboxOptions{})
		if err != nil {
			return err
		}
		host = host.Beside(box.Id)
		o.Labels = nil
		o.Checkpoint = &api.SandboxCheckpoint{Sandbox: box.Id, StayOpen: true}
	}
	for parent := ""; o.Step <= keepLast; {
		draft, err := host.AddLayersIn(ctx, "default", parent, newLayers()...)
		if err != nil {
			return err
		}
		o.Step++
		if _, err := draft.PublishWith(ctx, o); err != nil {
			return err
		}
		if o.Checkpoint != nil {
			o.Checkpoint = &api.SandboxCheckpoint{Sandbox: o.Checkpoint.Sandbox, Generation: o.Checkpoint.Generation, ExpectedSequence: uint64(o.Step)}
		}
		if writer := draft.Writer(); writer != nil {
			o.Checkpoint.Generation = writer.Generation
		}
		parent = draft.Head()
		if err := draft.Release(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c cluster) snapshots(b *testing.B) (count int) {
	for shard := range uint32(retentionShards) {
		status, err := c.sdk.Raw().GetCollector(b.Context(), &api.GetCollectorRequest{Shard: shard})
		check(b, err)
		count += int(status.Snapshots)
	}
	return count
}
