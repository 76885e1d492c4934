package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/local"
)

// EngineUsage describes the flag --engine of a command that starts a local cluster.
const EngineUsage = "raft, or postgres, which also starts a PostgreSQL primary and two standbys (default raft)"

func init() {
	var o local.Options
	var recovers bool
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run a cluster and its object store on this machine",
		Long: `Up starts the store and every node as separate processes, and stops them on
Ctrl-C or SIGTERM. Run again, it resumes the cluster in DIR.

While the cluster is ready, DIR/cluster.json lists its processes. One that is
killed is not restarted, so that faults can be tried by hand; its "command"
starts it again.

If the nodes' directories are lost or old, --recover loads the catalog from the
store. It needs the rest of DIR, above all the store and the master key.`,
		Example: `  tidemark up --dir demo
  tidemark up --dir big --nodes 5 --shards 16 --stores 4 --port 7500
  tidemark up --dir demo --recover`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			outliveLogReader()
			for name, value := range map[string]*int{"nodes": &o.Nodes, "shards": &o.Shards, "stores": &o.Stores, "port": &o.Port} {
				if !cmd.Flags().Changed(name) && local.Exists(o.Dir) {
					*value = 0 // keep what the cluster was made with
				} else if *value == 0 && name != "port" {
					return fmt.Errorf("%w: %s: use 1 or more", ErrUsage, name)
				}
			}
			if recovers {
				if !local.Exists(o.Dir) {
					return fmt.Errorf("%w: %s has no cluster to recover", ErrUsage, o.Dir)
				}
				o.Recover = func(s raft.ShardRecovery) { fmt.Fprintln(cmd.ErrOrStderr(), s) }
			}
			return runUp(cmd.Context(), o, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", "", "the directory for data, configuration and logs")
	flags.IntVar(&o.Nodes, "nodes", local.DefaultNodes, "how many nodes")
	flags.IntVar(&o.Shards, "shards", local.DefaultShards, "how many shards")
	flags.IntVar(&o.Stores, "stores", 1, "how many object stores")
	flags.StringVar(&o.Engine, "engine", "", EngineUsage)
	// See local.Options.Secure for what this gains, and when to turn it on.
	flags.BoolVar(&o.Secure, "secure", false, "use TLS and credentials, which are made in DIR/certs")
	flags.BoolVar(&recovers, "recover", false, "first recover the shards whose nodes have lost their directories")
	flags.IntVar(&o.Port, "port", 7400, "the store's port; nodes count up from it and further stores down; 0 picks free ports")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	root.AddCommand(cmd)
}

func runUp(ctx context.Context, o local.Options, out io.Writer) error {
	// Collect garbage often, because a local cluster is small and somebody is watching it.
	o.Configure = func(_ int, c *config.Node) {
		c.Testing.Filler = isLab // for tidemark-lab bench --cluster
		c.Collector.MarkRest = 10 * time.Second
		c.Collector.ReconcileRest = 10 * time.Second
	}
	cluster, err := local.Start(ctx, o)
	if ctx.Err() != nil && err != nil {
		return nil // interrupted, and Start has stopped what it started
	} else if err != nil {
		return err
	}
	for _, p := range cluster.Processes() {
		fmt.Fprintf(out, "%-9s %s  pid %-7d log %s\n", p.Name, p.URL, p.PID(), p.Log)
		go func() {
			<-p.Done()
			if ctx.Err() == nil {
				fmt.Fprintf(os.Stderr, "%s has ended. To start it again: %s\n", p.Name, strings.Join(p.Command, " "))
			}
		}()
	}
	fmt.Fprintf(out, "The cluster is ready. Ctrl-C stops it. In another shell:\n  export TIDEMARK_CLUSTER=%s\n", cluster.Path())
	if admin := cluster.Admin(); admin != "" {
		fmt.Fprintf(out, "  export TIDEMARK_CREDENTIAL=%s\n", admin)
	}
	<-ctx.Done()
	return cluster.Close()
}
