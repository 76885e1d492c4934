package background

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

// BenchmarkTrash times how quickly sandboxes of four checkpoints leave the trash, when all their stays end at once.
func BenchmarkTrash(b *testing.B) {
	c := startCluster(b, local.Options{Nodes: 3, Shards: retentionShards}, startStore(b, 20*time.Millisecond), func(*config.Node) {})
	host, err := c.sdk.Register(b.Context(), "host", "boot")
	check(b, err)
	began := time.Now()
	each(b, *families, 256, func(ctx context.Context, i int) error { return saveFamily(ctx, host, fmt.Sprint("box", i), "") })
	due := time.Now().Add(time.Second + time.Since(began)/3)
	each(b, *families, 256, func(ctx context.Context, i int) error {
		box, err := c.sdk.Sandbox(ctx, fmt.Sprint("default/box", i))
		if err == nil {
			_, err = c.sdk.DeleteSandbox(ctx, box, client.SandboxDeletion{TrashFor: max(time.Until(due), time.Millisecond)})
		}
		return err
	})
	for c.snapshots(b) > 0 {
		time.Sleep(50 * time.Millisecond)
	}
	b.ReportMetric(time.Since(due).Seconds(), "s-late")
}
