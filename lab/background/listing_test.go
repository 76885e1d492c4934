package background

import (
	"bytes"
	"context"
	"flag"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
)

var listed = flag.Int("snapshots", 2_000_000, "how many snapshots to list, as a multiple of 1,000")

type lineCount int

func (n *lineCount) Write(text []byte) (int, error) {
	*n += lineCount(bytes.Count(text, []byte("\n")))
	return len(text), nil
}

// BenchmarkListing runs commands over one namespace on six shards. Its chains have 30 layers, of which every third has a snapshot.
func BenchmarkListing(b *testing.B) {
	const shards, chains = 6, 100
	c := startCluster(b, local.Options{Nodes: 3, Shards: shards}, startStore(b, 0), func(n *config.Node) { n.Testing.Filler = true })
	var layers []*api.Filler
	for i := range uint32(30 * chains) {
		layers = append(layers, &api.Filler{Size: 1 << 20, Sha256: make([]byte, 32), Back: min(i/chains, 1) * chains, Publish: i/chains%3 == 2})
	}
	each(b, *listed/(10*chains), shards, func(ctx context.Context, i int) error {
		_, err := c.sdk.Raw().LoadFiller(ctx, &api.LoadFillerRequest{Token: ids.NewToken().String(), Shard: uint32(i % shards), Layers: layers})
		return err
	})
	for _, command := range []string{"ls", "ls --json", "prune --dry-run --keep-last 0"} {
		b.Run(command, func(b *testing.B) {
			var lines lineCount
			cmd := exec.Command(c.program, append(strings.Fields(command), "--namespace", "filler", "--timeout", "0", "--cluster", c.Path())...)
			cmd.Stdout, cmd.Stderr = &lines, os.Stderr
			cpu := c.cpu(b)
			check(b, cmd.Run())
			if int(lines) < *listed || int(lines) > *listed+1 {
				b.Fatalf("it printed %d lines", lines)
			}
			b.ReportMetric(float64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10), "MiB")
			b.ReportMetric((cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(), "command-cpu-s")
			b.ReportMetric((c.cpu(b) - cpu).Seconds(), "node-cpu-s")
		})
	}
}
