package main

import (
	"fmt"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/lab/torture"
	"github.com/tidemark/tidemark/lab/torture/checker"
	"github.com/tidemark/tidemark/lab/torture/faults"
)

func tortureCommand() *cobra.Command {
	o := torture.Defaults()
	var given, judge string
	cmd := &cobra.Command{
		Use:   "torture",
		Short: "Break a cluster under load, and check every promise",
		Long: `Torture starts a cluster behind proxies, plays hosts and users against it, and
makes seeded, overlapping faults. Then it heals the cluster, audits it, and checks
the record of all calls against docs/reference/guarantees.md. DIR gets the record, the logs
and a report. The exit code is 1 if a promise was broken, or if the run did not
finish its audit or made none of its faults.

With --cluster it makes no faults: you do, and you end them within --duration.
The audit DELETES ALL SNAPSHOTS in the namespaces default, red, green and blue,
so torture refuses a cluster that has any layer, or that any host has used.

The kinds of fault: ` + strings.Join(faults.Kinds(), ", ") + `.
The fault clone needs root, and is left out without it.`,
		Example: `  tidemark-lab torture --seed 1 --duration 10m
  tidemark-lab torture --seed 2 --nodes 5 --replicas 5 --spares 1
  tidemark-lab torture --seed 1 --faults kill,old-disk
  tidemark-lab torture --cluster cluster.json --duration 10m --token-window 1h
  tidemark-lab torture --judge tmp/torture-1-20270104-100000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if judge != "" {
				verdict, err := torture.Judge(judge)
				return reportTorture(cmd, judge, verdict, err)
			}
			if err := completeTorture(cmd, &o, given); err != nil {
				return err
			}
			debug.SetGCPercent(1000) // the proxies' heap is tiny, and would be collected all the time
			cmd.PrintErrf("Running for %v, and then auditing, in %s\n", o.Duration, o.Dir)
			verdict, err := torture.Run(cmd.Context(), o)
			if err := reportTorture(cmd, o.Dir, verdict, err); err != nil {
				return err
			}
			return torture.Tidy(o.Dir)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&o.Seed, "seed", 1, "fixes the order of the faults and the choices of the workload")
	flags.DurationVar(&o.Duration, "duration", o.Duration, "how long faults go on")
	flags.StringVar(&o.Dir, "dir", "", "a new directory for the run (default tmp/torture-SEED-TIME)")
	flags.Float64Var(&o.Rate, "rate", o.Rate, "sessions a second; a session makes about ten calls")
	flags.IntVar(&o.Nodes, "nodes", o.Nodes, "how many nodes found the cluster")
	flags.IntVar(&o.Replicas, "replicas", o.Replicas, "replicas of each shard: 3 or 5")
	flags.StringVar(&o.WaitForStore, "wait-for-store", "", "the nodes' wait_for_store: always, or empty for the default")
	flags.IntVar(&o.Spares, "spares", o.Spares, "how many more nodes join during the run")
	flags.IntVar(&o.Shards, "shards", o.Shards, "how many shards")
	flags.IntVar(&o.MoreShards, "more-shards", o.MoreShards, "how many shards are added during the run")
	flags.IntVar(&o.Stores, "stores", o.Stores, "how many object stores")
	flags.StringVar(&o.Engine, "engine", "", cli.EngineUsage)
	flags.StringSliceVar(&o.Kinds, "faults", nil, "only these kinds of fault, to narrow a failure down")
	flags.DurationVar(&o.Gap, "gap", o.Gap, "the mean time between two faults")
	flags.DurationVar(&o.Timeout, "patience", o.Timeout, "how long a healed cluster may take to serve, and to reclaim")
	flags.DurationVar(&o.TokenWindow, "token-window", o.TokenWindow, "the nodes' token window; with --cluster it is checked only if stated")
	flags.BoolVar(&o.FullMarkOnly, "full-mark-only", false, "turn the incremental mark off")
	flags.IntVar(&o.RebuildKiB, "rebuild-kib", 0, "keep logs short, and send rebuilds at this many KiB a second from each node")
	flags.BoolVar(&o.ColdRows, "cold-rows", false, "take checkpoints all the time, and move tokens and tombstones to the disks")
	flags.BoolVar(&o.SystemClock, "system-clock", false, "also move the nodes' system clocks; it builds them anew, so it needs Go and Tidemark's source")
	flags.BoolVar(&o.FailingSyncs, "failing-syncs", false, "also make the syncs of the nodes and of the stores fail")
	flags.BoolVar(&o.LoseMajority, "lose-majority", false, "lose a majority's disks once, and follow the runbook; an even seed forces the start")
	flags.BoolVar(&o.Secure, "secure", false, "use TLS and credentials")
	flags.StringVar(&given, "cluster", "", "use the cluster in this cluster.json, and make no faults")
	flags.StringVar(&judge, "judge", "", "only check the record in this run's directory again")
	return cmd
}

func completeTorture(cmd *cobra.Command, o *torture.Options, given string) error {
	if o.Nodes < 3 || o.Replicas != 3 && o.Replicas != 5 || o.Rate <= 0 || o.Gap <= 0 {
		return fmt.Errorf("%w: use 3 or more nodes, 3 or 5 replicas, and a rate and a gap above 0", cli.ErrUsage)
	}
	if o.Dir == "" {
		o.Dir = filepath.Join("tmp", fmt.Sprintf("torture-%d-%s", o.Seed, time.Now().Format("20060102-150405")))
	}
	if given == "" {
		return nil
	}
	if !cmd.Flags().Changed("token-window") {
		o.TokenWindow = 0
	}
	file, err := clusterfile.Load(given)
	o.Given = &file
	return err
}

func reportTorture(cmd *cobra.Command, dir string, verdict checker.Verdict, err error) error {
	report := filepath.Join(dir, torture.ReportName)
	if err != nil {
		return fmt.Errorf("the run in %s did not finish: %w", dir, err)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s\nThe report is %s\n", torture.Summary(verdict), report)
	if len(verdict.Violations) > 0 {
		return fmt.Errorf("a promise was broken; see %s", report)
	}
	return nil
}
