package main

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/base/heap"
	"github.com/tidemark/tidemark/internal/base/threads"
	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/lab/bench"
	"github.com/tidemark/tidemark/lab/bench/worker"
	"github.com/tidemark/tidemark/lab/storetap"
)

// benchFlags are the flags of bench and of its subcommands.
type benchFlags struct {
	bench.Options
	part, startAt     string
	json, fleet       bool
	production, where bool
	series            string
	tap               storetap.Tap
}

func benchCommand() *cobra.Command {
	f := &benchFlags{Options: bench.Options{Workload: worker.Standard(), Progress: os.Stderr}}
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under the standard workload",
		Long: `Bench loads a catalog, and has worker processes pin, publish, release and delete
at a fixed rate while the collector runs. Every answer is checked. It starts a
cluster of its own unless --cluster names one. lab/bench/README.md has the method.
It refuses a cluster that anything but bench has used.

It fails if a promise was broken, or a process that it started has crashed.
A rate that was not held is only a result.`,
		Example: `  tidemark-lab bench --rate 1000 --layers 1000000 --duration 2m --json
  tidemark-lab bench --layers 20000000 --find-capacity
  tidemark-lab bench --cluster c.json --rate 80000 --part 2/8 --start-at 2027-01-04T12:00:00Z --out 2.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd, 2*time.Minute) },
	}
	f.declare(cmd)
	cmd.AddCommand(
		f.scenario("purge", "Delete many real layers at once, under load", "layers", 100_000, bench.Purge),
		f.scenario("stampede", "Pin one new snapshot many times within a second, under load", "pins", 5000, bench.Stampede),
		f.scenario("surge", "Offer a higher rate for ten seconds, and time the recovery", "references a second", 40_000, bench.Surge),
		f.scenario("deep", "Time the reclamation of 60-deep chains, under load", "chains", 100, bench.Deep),
		&cobra.Command{
			Use: "load", Short: "Load the catalog into a cluster, for later runs", Args: cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error {
				if err := f.complete(cmd, time.Second); err != nil {
					return err
				}
				return bench.Load(cmd.Context(), f.Options)
			},
		},
		f.merge(), f.layOut(), sampleCommand(), lifeCommand(),
		&cobra.Command{
			Use: "worker", Hidden: true, Args: cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error {
				const heapBudget = 1 << 30
				go heap.Keep(cmd.Context(), heapBudget)
				go threads.Keep(cmd.Context())
				return worker.Main(cmd.Context(), os.Stdin, os.Stdout)
			},
		})
	return cmd
}

func (f *benchFlags) declare(cmd *cobra.Command) {
	flags := cmd.PersistentFlags()
	w := &f.Workload
	flags.Float64Var(&f.Rate, "rate", 1000, "new references a second, from all parts together; where a search begins")
	flags.DurationVar(&f.Duration, "duration", 0, "how long to measure (default 2m; a search 3m30s; a scenario at least 10s)")
	flags.DurationVar(&f.Warmup, "warmup", 0, "load that is not measured, before a fixed rate (default half the duration, from 10s to 1m)")
	flags.Float64SliceVar(&f.Then, "then", nil, "further `rates`, each of which runs for 10 s and is then measured for --duration")
	flags.BoolVar(&f.FindCapacity, "find-capacity", false, "search for the highest rate that is held")
	flags.IntVar(&f.Layers, "layers", 0, "rows in the catalog (default what the cluster was loaded with, or 1000000)")
	flags.IntVar(&f.WorkingSet, "working-set", bench.DefaultWorkingSet, "how many of them have real objects")

	flags.Float64Var(&w.PinShare, "pin-share", w.PinShare, "the share of references that are pins")
	flags.IntVar(&w.Holders, "holders", w.Holders, "how many holders")
	flags.IntVar(&w.Clients, "clients", 0, "how many clients, each with its own connections, the holders share (default one for each worker, or 200 with --grants)")
	flags.BoolVar(&f.fleet, "fleet", false, "send what a real fleet does: a client for each holder, --heartbeats, --large-bucket, and a --token-window as short as the warm-up")
	flags.BoolVar(&f.production, "production", false, "run what users do: --fleet, --grants, as many --sandboxes as holders, and a --store-delay of 20ms")
	flags.BoolVar(&w.Heartbeats, "heartbeats", false, "have each holder send heartbeats")
	flags.BoolVar(&f.LargeBucket, "large-bucket", false, "give every row an object, and scan the bucket without a rest")
	flags.IntVar(&w.Sandboxes, "sandboxes", 0, "make the publishes checkpoints of this many sandboxes, under a rule that keeps the last 3")
	flags.Float64Var(&w.EndShare, "end-share", w.EndShare, "the share of a sandbox's closes after which it is deleted, and another is forked")
	flags.BoolVar(&w.ForksApart, "fork-apart", false, "fork and open with two calls, as nodes before 0.4 need")
	flags.BoolVar(&w.Tickets, "tickets", w.Tickets, "with --tickets=false the holders take none, like callers of the bare API")
	flags.BoolVar(&w.Grants, "grants", false, "run with TLS, quotas and encrypted layers, and with each client as a host that needs grants")
	flags.StringVar(&f.Authority, "authority-dir", "", "with --grants and --cluster, the `directory` from which to issue the hosts' certificates")
	flags.Float64Var(&w.HotShare, "hot-share", 0, "the share of pins that go to one snapshot")
	flags.BoolVar(&w.HotByName, "hot-by-name", false, "pin that snapshot by its name")
	flags.Float64Var(&w.ReadShare, "read-share", w.ReadShare, "the share of holds that read their whole chain")
	flags.BoolVar(&f.KeepHolders, "keep-holders", false, "end without fencing the holders, so that their holds stay")
	flags.IntVar(&w.Holds, "holds", w.Holds, "how many holds last for the whole run")
	flags.DurationVar(&w.TokenWindow, "token-window", w.TokenWindow, "the token window to set, or that the given cluster has")
	flags.BoolVar(&w.Collector, "collector", w.Collector, "with --collector=false it is paused, and a cluster of our own does not mark")

	flags.StringVar(&f.ClusterFile, "cluster", "", "the cluster.json of a running cluster, instead of starting one")
	flags.StringVar(&f.Local.Dir, "dir", "", "keep the cluster in this directory, or resume it (default a temporary one)")
	flags.IntVar(&f.Local.Nodes, "nodes", 0, "how many nodes to start (default 3)")
	flags.StringVar(&f.Local.NodeCores, "node-cores", "", "confine the nodes to these cores, such as 0-5, so that they are the limit")
	flags.IntVar(&f.Local.Shards, "shards", 0, "how many shards (default 4)")
	flags.IntVar(&f.Local.Stores, "stores", 0, "how many object stores (default 1)")
	flags.Float64Var(&f.tap.LostDeletes, "lost-deletes", 0, "the share of DELETE replies that a proxy before our own stores loses in silence")
	flags.DurationVar(&f.StoreDelay, "store-delay", 0, "how long our own stores delay each request")
	flags.StringVar((*string)(&f.StoreLike), "store-like", "", "give our own stores the latencies and the limits of s3, or of s3-unsplit")
	flags.BoolVar(&f.DiskStore, "disk-store", false, "start the stores of tidemark up, which sync, in place of cheap ones in memory")
	flags.StringVar(&f.NodeBinary, "node-binary", "", "the `path` of the tidemark-lab that runs the nodes, such as an earlier version's (default this one)")
	flags.StringVar(&f.Local.Engine, "engine", "", cli.EngineUsage)
	flags.IntVar(&f.CacheMiB, "cache-mib", 0, "each node's cache_mib (default that of a node)")

	flags.IntVar(&f.Workers, "workers", max(2, runtime.NumCPU()/4), "worker processes on this machine")
	flags.BoolVar(&f.SDK, "sdk", false, "send every call through the SDK, and none through the cheaper lean client")
	flags.StringVar(&f.part, "part", "1/1", "which of several load machines this is")
	flags.StringVar(&f.startAt, "start-at", "", "when all parts begin, as in 2027-01-04T12:00:00Z")
	flags.BoolVar(&f.json, "json", false, "end with one line of JSON")
	flags.BoolVar(&f.where, "where", false, "also print where the time went, as Markdown")
	flags.StringVar(&f.Out, "out", "", "save the result with its histograms to this file, for merge; it is first written when the load stops")
	flags.StringVar(&f.Profiles, "profiles", "", "save CPU profiles of the nodes and the workers to this `directory`")
	flags.StringVar(&f.series, "series", "", "save a line of JSON for each second to this file, for plots")
}

func (f *benchFlags) scenario(name, short, things string, count int, ofSize func(int) bench.Scenario) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if count < 1 {
				return fmt.Errorf("%w: count: use 1 or more %s", cli.ErrUsage, things)
			}
			f.Scenario = ofSize(count)
			return f.run(cmd, 10*time.Second)
		},
	}
	cmd.Flags().IntVar(&count, "count", count, "how many "+things)
	return cmd
}

func (f *benchFlags) layOut() *cobra.Command {
	var nodes, stores []string
	cmd := &cobra.Command{
		Use: "lay-out --dir DIR", Short: "Write the files of a cluster on several machines", Args: cobra.NoArgs,
		Long: `Lay-out writes a file for each node and store, and a cluster.json. Copy DIR to every
machine, and run the programs in it. Without --grants the cluster has no TLS, and its
stores never have, so keep it on a private network.`,
		Example: `  tidemark-lab bench lay-out --dir c --shards 6 --node-at a:7401,b:7401,c:7401 --store-at d:7400
  tidemark-lab store --config store1.toml
  tidemark-lab serve --config node1.toml --insecure`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if f.production {
				f.actAsProduction(cmd)
			}
			return bench.LayOut(f.Options, nodes, stores)
		},
	}
	cmd.Flags().StringSliceVar(&nodes, "node-at", nil, "the nodes' `addresses`, as HOST:PORT")
	cmd.Flags().StringSliceVar(&stores, "store-at", nil, "the stores' `addresses`")
	return cmd
}

// complete works out the options that follow from the flags.
func (f *benchFlags) complete(cmd *cobra.Command, duration time.Duration) (err error) {
	if f.FindCapacity {
		duration = 210 * time.Second
	}
	if !cmd.Flags().Changed("duration") {
		f.Duration = duration
	}
	if !cmd.Flags().Changed("warmup") {
		f.Warmup = min(max(f.Duration/2, f.Workload.HoldFor.Max), f.Workload.LiveFor.Max)
	}
	if f.production {
		f.actAsProduction(cmd)
	}
	if f.fleet {
		f.actAsFleet(cmd)
	}
	f.Workload.ReplayAfter = min(f.Workload.ReplayAfter, f.Workload.TokenWindow/2)
	if f.Workload.Grants && f.Workload.Clients == 0 { // with fewer, each would want more than one host's share of a node
		f.Workload.Clients = min(200, f.Workload.Holders)
	}
	if _, err := fmt.Sscanf(f.part, "%d/%d", &f.Part, &f.Parts); err != nil {
		return fmt.Errorf("%w: part: %q is not like 2/8", cli.ErrUsage, f.part)
	}
	if f.startAt != "" {
		f.StartAt, err = time.Parse(time.RFC3339, f.startAt)
		if err != nil {
			return fmt.Errorf("%w: start-at: %q is not like 2027-01-04T12:00:00Z", cli.ErrUsage, f.startAt)
		}
	}
	return nil
}

// actAsProduction sets the flags for which --production stands, apart from those that were given.
func (f *benchFlags) actAsProduction(cmd *cobra.Command) {
	given := cmd.Flags().Changed
	f.fleet = true
	if !given("grants") {
		f.Workload.Grants = true
	}
	if !given("sandboxes") {
		f.Workload.Sandboxes = f.Workload.Holders
	}
	choosesStore := slices.ContainsFunc([]string{"store-delay", "store-like", "disk-store", "cluster"}, given)
	if !choosesStore {
		f.StoreDelay = 20 * time.Millisecond
	}
}

// actAsFleet sets the flags for which --fleet stands, apart from those that were given.
func (f *benchFlags) actAsFleet(cmd *cobra.Command) {
	given := cmd.Flags().Changed
	if !given("clients") {
		f.Workload.Clients = f.Workload.Holders
	}
	if !given("heartbeats") {
		f.Workload.Heartbeats = true
	}
	if f.ClusterFile != "" {
		return // the rest are settings of the cluster
	}
	if !given("large-bucket") {
		f.LargeBucket = !f.DiskStore
	}
	if !given("token-window") {
		f.Workload.TokenWindow = max(f.Warmup, 2*worker.Timeout)
	}
}

func (f *benchFlags) run(cmd *cobra.Command, duration time.Duration) error {
	if err := f.complete(cmd, duration); err != nil {
		return err
	}
	if f.tap.LostDeletes > 0 {
		f.Local.Front = f.tap.Front
		defer f.tap.Close()
	}
	record, err := bench.Run(cmd.Context(), f.Options)
	if err != nil {
		return err
	}
	return f.report(cmd, record)
}

func (f *benchFlags) report(cmd *cobra.Command, record *bench.Record) (err error) {
	text := cmd.OutOrStdout()
	if f.json {
		text = cmd.ErrOrStderr()
	}
	record.Result.Print(text)
	if f.where {
		record.Result.PrintWhere(text, f.StoreTrip())
	}
	if f.json {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(record.Result)
	}
	if err == nil && f.Out != "" {
		err = record.Save(f.Out)
	}
	if err == nil && f.series != "" {
		err = record.SaveSeries(f.series)
	}
	if n := record.Result.Violations; err == nil && n > 0 {
		err = fmt.Errorf("%d violations; the first few are described above", n)
	}
	return err
}
