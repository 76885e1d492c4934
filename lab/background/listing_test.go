package background

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
)

var listed = flag.Int("snapshots", 2_000_000, "how many snapshots to list, as a multiple of 1,000")

// An output counts a command's lines, and watches its memory. The kernel's own figure would include this process's.
type output struct {
	cmd        *exec.Cmd
	lines, kib int
}

func (o *output) Write(text []byte) (int, error) {
	before := o.lines
	o.lines += bytes.Count(text, []byte("\n"))
	if o.lines/1000 > before/1000 {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", o.cmd.Process.Pid)) // It may have ended.
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		fmt.Sscan(peak, &o.kib)
	}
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
			cmd := exec.Command(c.program, append(strings.Fields(command), "--namespace", "filler", "--timeout", "0", "--cluster", c.Path())...)
			out := output{cmd: cmd}
			cmd.Stdout, cmd.Stderr = &out, os.Stderr
			cpu := c.cpu(b)
			defer c.profile(b)()
			check(b, cmd.Run())
			if out.lines < *listed || out.lines > *listed+1 {
				b.Fatalf("it printed %d lines", out.lines)
			}
			b.ReportMetric(float64(out.kib>>10), "MiB")
			b.ReportMetric((cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(), "command-cpu-s")
			b.ReportMetric((c.cpu(b) - cpu).Seconds(), "node-cpu-s")
		})
	}
}
