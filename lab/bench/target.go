package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/lab/bench/worker"
	"github.com/tidemark/tidemark/lab/disposable"
)

// A target is the cluster under test.
type target struct {
	Options
	nodes      []string
	stores     []config.Store
	shards     int
	repository ids.Repository
	// credential is an admin's, or empty if the cluster needs none.
	credential string
	client     *client.Client
	// host is the holder for the work that is not the workers'.
	host *client.Host
	// fleet is nil until the workers have started.
	fleet *fleet

	own     *local.Cluster // nil if it was given
	scratch string         // a directory to remove in the end
}

// adminTimeout is how long a call that is not timed may take.
const adminTimeout = 30 * time.Second

func openTarget(ctx context.Context, o Options) (*target, error) {
	t := &target{Options: o}
	if err := t.connect(ctx); err != nil {
		return nil, errors.Join(err, t.close())
	}
	return t, nil
}

func (t *target) connect(ctx context.Context) (err error) {
	var file clusterfile.File
	t.credential = os.Getenv("TIDEMARK_CREDENTIAL")
	if t.ClusterFile != "" {
		file, err = clusterfile.Load(t.ClusterFile)
	} else {
		file, err = t.start(ctx)
	}
	if err != nil {
		return err
	}
	t.nodes = file.URLs()
	for _, s := range file.Stores() {
		t.stores = append(t.stores, s.Store)
	}
	t.client, err = client.New(client.Config{Nodes: t.nodes, Credential: t.credential})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	topology, err := t.client.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
	if err != nil {
		return fmt.Errorf("reaching the cluster: %w", err)
	}
	t.shards = len(topology.Leaders)
	t.repository = ids.Repository(topology.Repository)
	if err := t.awaitClaim(ctx); err != nil {
		return err
	}
	if err := disposable.Claim(ctx, t.client, "bench"); err != nil {
		return err
	}
	if t.Part == 1 { // Of two changes at once, a shard refuses the one that is overtaken.
		if err := t.setRules(ctx); err != nil {
			return err
		}
	}
	t.host, err = t.client.Register(ctx, "bench", ids.NewToken().String())
	return err
}

func (t *target) start(ctx context.Context) (file clusterfile.File, err error) {
	if t.Local.Dir == "" {
		t.scratch, err = os.MkdirTemp("", "tidemark-bench-")
		if err != nil {
			return file, err
		}
		t.Local.Dir = t.scratch
	}
	if err := t.chooseStores(); err != nil {
		return file, err
	}
	if t.NodeBinary != "" {
		t.Local.NodeBinary = func(config.Node) string { return t.NodeBinary }
	}
	t.Local.Configure = func(_ int, c *config.Node) { t.configure(c) }
	t.Local.Secure = t.Workload.Grants
	t.own, err = local.Start(ctx, t.Local)
	if err != nil {
		return file, err
	}
	t.credential = t.own.Admin()
	t.Authority = t.own.Authority()
	t.say("started a cluster: %s", t.own.Path())
	return t.own.File(), nil
}

// configure gives a node the settings that the workload needs.
func (o Options) configure(c *config.Node) {
	c.Testing.Filler = true
	c.Collector.TokenWindow = o.Workload.TokenWindow
	c.Collector.MarkRest = 0
	if o.LargeBucket {
		c.Collector.ReconcileRest = 0
	}
	if !o.Workload.Collector {
		const never = 1000 * time.Hour
		c.Collector.MarkRest = never
		c.Collector.ReconcileRest = never
	}
	if o.CacheMiB > 0 {
		c.CacheMiB = o.CacheMiB
	}
}

// crashes describes the processes of our own cluster that ended by themselves.
func (t *target) crashes() (crashes []string) {
	if t.own == nil {
		return nil
	}
	for _, p := range t.own.Processes() {
		for _, crash := range p.Crashes() {
			crashes = append(crashes, fmt.Sprint("VIOLATION: ", crash))
		}
	}
	return crashes
}

// close stops what the run started. It prints any crashes, because they would explain whatever else
// went wrong.
func (t *target) close() error {
	var errs []error
	if t.client != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = t.client.Close(ctx) // only a run that failed has unfinished requests
	}
	if t.own != nil && t.scratch != "" {
		for _, p := range append(t.own.Nodes(), t.own.Stores()...) {
			p.Kill() // nobody needs what a clean stop would save
		}
	}
	if t.own != nil {
		errs = append(errs, t.own.Close())
	}
	for _, crash := range t.crashes() {
		t.say("%s", crash)
	}
	if t.scratch != "" {
		errs = append(errs, os.RemoveAll(t.scratch))
	}
	return errors.Join(errs...)
}

// pauseCollector pauses every shard's collector, and returns how to undo that.
func (t *target) pauseCollector(ctx context.Context) (resume func() error, err error) {
	resume = func() error {
		return worker.Each(context.WithoutCancel(ctx), t.shards, t.shards, func(ctx context.Context, i int) error {
			_, err := t.client.Raw().ResumeCollector(ctx, &api.ResumeCollectorRequest{Shard: uint32(i)})
			return err
		})
	}
	return resume, worker.Each(ctx, t.shards, t.shards, func(ctx context.Context, i int) error {
		_, err := t.client.Raw().PauseCollector(ctx, &api.PauseCollectorRequest{Shard: uint32(i), Reason: "tidemark-lab bench --collector=false"})
		return err
	})
}

// catalogCounts is what the shards report about themselves, summed over all of them.
type catalogCounts struct {
	rows, holds, marks, slowestMarkMillis, waiting int64
}

// catalogCounts returns zeros if a shard does not answer. A run goes on without it.
func (t *target) catalogCounts(ctx context.Context) (c catalogCounts) {
	ctx, cancel := context.WithTimeout(ctx, worker.Timeout)
	defer cancel()
	for shard := range t.shards {
		s, err := t.client.Raw().GetCollector(ctx, &api.GetCollectorRequest{Shard: uint32(shard)})
		if err != nil {
			t.say("no row count from shard %d: %v", shard, err)
			return catalogCounts{}
		}
		c.rows += s.Layers
		c.holds += s.Holds
		c.marks += s.FullMarks
		c.waiting += s.Proposed + s.Condemned
		c.slowestMarkMillis = max(c.slowestMarkMillis, s.LastMarkMs)
	}
	return c
}
