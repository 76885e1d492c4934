package bench

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

func TestTheFilesOfALaidOutClusterAgree(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cluster")
	o := Options{Local: local.Options{Dir: dir}, Workload: worker.Standard()}
	if err := LayOut(o, []string{"127.0.0.1:1", "127.0.0.1:2"}, []string{"127.0.0.1:3", "127.0.0.1:4"}); err != nil {
		t.Fatal(err)
	}
	node, nodeErr := config.Load(filepath.Join(dir, "node2.toml"))
	store, storeErr := config.LoadLocalStore(filepath.Join(dir, "store2.toml"))
	file, fileErr := clusterfile.Load(filepath.Join(dir, clusterfile.Name))
	if nodeErr != nil || storeErr != nil || fileErr != nil {
		t.Fatal(nodeErr, storeErr, fileErr)
	}
	if !node.Testing.Filler || !slices.Equal(node.Founders, file.URLs()) {
		t.Errorf("the node has %+v, and cluster.json %+v", node, file)
	}
	if node.Stores[1].SecretKey != store.SecretKey || file.Stores()[1].SecretKey != store.SecretKey {
		t.Error("the files give the second store different keys")
	}
	if LayOut(o, []string{"127.0.0.1:1"}, []string{"127.0.0.1:3"}) == nil {
		t.Error("a cluster's files were overwritten")
	}
}

func TestPartsLoadAClusterThatThenRunsAtTwoRates(t *testing.T) {
	t.Parallel()
	o := small(t)
	o.ClusterFile = localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Configure: func(_ int, c *config.Node) { c.Testing.Filler = true }}).Path()
	o.Layers = 3 * forest.BatchLayers // the third batch is the second part's
	err := worker.Each(t.Context(), 2, 2, func(ctx context.Context, i int) error {
		part := o
		part.Part, part.Parts = i+1, 2
		return Load(ctx, part)
	})
	if err != nil {
		t.Fatal(err)
	}

	o.Warmup, o.Duration = 0, time.Second
	o.Rate, o.Then = 1, []float64{100}
	r := mustRun(t, o).Result // Its lasting holds check chains of every batch.
	if r.Violations > 0 || len(r.Then) != 1 || r.Then[0].Rate != 100 {
		t.Errorf("got %+v", r)
	}
}
