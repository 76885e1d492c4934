package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/mirror"
)

func init() {
	cmd := &cobra.Command{
		Use:   "mirror --config FILE",
		Short: "Keep a whole copy of the repository in another region",
		Long: `Mirror copies the repository to other buckets, until it gets SIGINT or SIGTERM. Those
always have all of it as of some time, which tidemark status shows. It needs no master
key and no disk. Run more processes with the same file to share the work.

The file has the nodes' [[store]] tables as [[from]], and as many others as [[to]].
Read docs/how-to/mirror.md first.`,
		Example: "  tidemark mirror --config mirror.toml --node http://10.0.0.1:7401",
		Args:    cobra.NoArgs,
	}
	path := cmd.Flags().String("config", "mirror.toml", "the mirror's configuration `file`")
	newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		outliveLogReader()
		c, err := config.LoadMirror(*path)
		if err != nil {
			return err
		}
		if !isLab && c.Testing != (config.Testing{}) {
			return fmt.Errorf("config %s: only tidemark-lab accepts the [testing] settings", *path)
		}
		var logs slog.Handler = slog.NewTextHandler(os.Stderr, nil)
		if r.json {
			logs = slog.NewJSONHandler(jsonEscaper{os.Stderr}, nil)
		}
		return (&mirror.Process{Config: c, Cluster: r.Raw(), Log: slog.New(logs)}).Run(ctx)
	})
	cmd.AddCommand(mirrorForget(), mirrorTimes(), mirrorDrill(), mirrorPromote())
	root.AddCommand(cmd)
}

func mirrorForget() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget MIRROR",
		Short: "Stop expecting a mirror whose processes you have ended",
		Long: `Forget removes a mirror from status and from the metrics, and deletion no longer waits
for it. It changes nothing in the mirror's buckets. A process that still runs adds it again.`,
		Example: "  tidemark mirror forget https://s3.eu-west-1.amazonaws.com/copy",
		Args:    cobra.ExactArgs(1),
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		shards, err := countShards(ctx, r)
		if err != nil {
			return err
		}
		known := false
		for shard := range uint32(shards) {
			reply, err := r.Raw().NoteMirror(ctx, &api.NoteMirrorRequest{Shard: shard, Status: &api.MirrorStatus{Name: args[0]}, Forget: true})
			if err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			known = known || reply.WasKnown
		}
		if !known {
			return fmt.Errorf("%w: the cluster knows no mirror %q; tidemark status has their names", api.NotFound, args[0])
		}
		return nil
	})
	return cmd
}

func (r *remote) mirrorTable(status *api.GetStatusResponse) {
	if len(status.Shards) == 0 || len(status.Shards[0].Collector.GetMirrors()) == 0 {
		return
	}
	r.row("")
	r.heading("MIRROR", "WHOLE AS OF", "LAG")
	for _, m := range status.Shards[0].Collector.Mirrors {
		whole := "no time yet"
		if m.WholeUnixMs != 0 {
			whole = timeOf(m.WholeUnixMs)
		}
		r.row(m.Name, whole, (time.Duration(m.LagMs) * time.Millisecond).Round(time.Second))
	}
}
