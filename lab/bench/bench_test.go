package bench

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/memstore"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// small is the standard workload, shrunk until all of it happens within seconds.
func small(t *testing.T) Options {
	w := worker.Standard()
	w.Holders = 6
	w.Holds = 40
	w.HoldFor = worker.Range{Min: 100 * time.Millisecond, Max: 500 * time.Millisecond}
	w.LiveFor = worker.Range{Min: 200 * time.Millisecond, Max: time.Second}
	w.ReplayAfter = time.Second
	return Options{
		Local: local.Options{Binary: localtest.LabBinary(t)}, Layers: 15_000, WorkingSet: 100,
		Workload: w, Workers: 2, Rate: 80, Warmup: time.Second, Duration: 6 * time.Second,
		Part: 1, Parts: 1, Progress: t.Output(),
	}
}

// given returns options for a cluster that has been loaded.
func given(t *testing.T) (Options, *local.Cluster) {
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Configure: func(_ int, c *config.Node) { c.Testing.Filler = true }})
	o := small(t)
	o.ClusterFile = cluster.Path()
	if err := Load(t.Context(), o); err != nil {
		t.Fatal(err)
	}
	return o, cluster
}

func mustRun(t *testing.T, o Options) *Record {
	t.Helper()
	record, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	record.Result.Print(t.Output())
	return record
}

func TestARunOnItsOwnClusterDoesEveryPartOfTheWorkload(t *testing.T) {
	o := small(t)
	o.Local.Stores = 2
	o.Local.Shards = 2
	o.Scenario = Deep(1)
	o.Workload.Clients = o.Workload.Holders
	o.Workload.HotShare = 0.2
	r := mustRun(t, o).Result
	if r.Violations > 0 || r.NeverReclaimed > 0 || r.Scenario == nil {
		t.Errorf("got %+v", r)
	}
	for name, figure := range map[string]float64{
		"references": r.References, "adds": r.AddP99, "publishes": r.PublishP99, "deletes": r.Deletes,
		"reclamations": float64(r.ReclaimSamples), "chains read": r.ReadShare, "rows": float64(r.RowsEnd),
	} {
		if figure <= 0 {
			t.Errorf("it saw no %s", name)
		}
	}
}

func TestTheProductionShapeForksOpensSavesAndDeletesUnderGrants(t *testing.T) {
	t.Parallel()
	o := small(t)
	o.Local.Shards = 2
	o.StoreLike = memstore.S3
	o.Workload.Grants = true
	o.Workload.Clients = o.Workload.Holders
	o.Workload.Sandboxes = 8
	o.Workload.EndShare = 0.7
	o.Workload.PinShare = 0.5
	r := mustRun(t, o).Result
	if r.Violations > 0 || r.NeverReclaimed > 0 || !r.Encrypted {
		t.Fatalf("got %+v", r)
	}
	where := r.Where[0]
	for name, figure := range map[string]float64{
		"forks": r.StartP50, "opens": r.Opens, "checkpoints": r.Checkpoints, "reclamations": float64(r.ReclaimSamples),
		"echoes": where.EchoP99, "deletions": where.Calls["DeleteSandbox"], "uploads": where.StoreRequests["PUT layer"],
	} {
		if figure <= 0 {
			t.Errorf("it saw no %s", name)
		}
	}
}

func TestKeepLastReclaimsTheFormerChainOfASandbox(t *testing.T) {
	t.Parallel()
	o := small(t)
	o.Local.Nodes = 1
	o.Local.Shards = 1
	o.Layers = 1000
	o.LargeBucket = true
	o.Workers = 1
	o.Warmup = 0
	o.Duration = time.Second
	o.Workload.Heartbeats = true
	o.Workload.Sandboxes = 1
	o.Workload.EndShare = 0
	o.Scenario = func(_ context.Context, t *target) (event, error) {
		return func(ctx context.Context) (any, error) {
			const afterMerge = 45 // By this sequence, the rule keeps no checkpoint of the first chain.
			for ; ; time.Sleep(pollEvery) {
				for sandbox, err := range t.client.Sandboxes(ctx, worker.SandboxNamespace) {
					if err != nil || sandbox.Sequence >= afterMerge {
						return nil, err
					}
				}
			}
		}, nil
	}
	if r := mustRun(t, o).Result; r.Violations > 0 || r.Checkpoints == 0 || r.ReclaimSamples == 0 || r.NeverReclaimed > 0 {
		t.Errorf("got %+v", r)
	}
}

func TestACrashIsAViolationAndARunWithoutGarbageIsNotHeld(t *testing.T) {
	t.Parallel()
	o := small(t)
	o.Local.Shards = 1
	o.Duration = time.Second
	o.Workload.PinShare = 1
	o.Scenario = func(_ context.Context, t *target) (event, error) {
		return func(context.Context) (any, error) {
			node := t.own.Nodes()[2]
			err := syscall.Kill(node.PID(), syscall.SIGKILL)
			<-node.Done()
			return nil, err
		}, nil
	}
	r := mustRun(t, o).Result
	if r.Held || r.Violations != 1 || !strings.Contains(strings.Join(r.Notes, ""), "node3 ended") || !slices.Contains(r.NotHeld, "no reclamation was seen") {
		t.Errorf("got %+v", r)
	}
}

// A monotone bucket says the same of every object.
type monotone struct {
	s3.Bucket
	answer error
}

func (m monotone) Verify(context.Context, string, int64, [32]byte) error { return m.answer }

func TestOnlyAMissingObjectIsGone(t *testing.T) {
	for _, answer := range []error{nil, s3.ErrMissing, s3.ErrMismatch, context.DeadlineExceeded} {
		g := chainSet{buckets: []s3.Bucket{monotone{answer: answer}}, chains: [][]forest.Layer{{{}}}}
		if err := g.expectGone(t.Context()); (err == nil) != errors.Is(answer, s3.ErrMissing) {
			t.Errorf("the store said %v, and the check %v", answer, err)
		}
	}
}

func TestPartsAndLaterRunsShareOneCatalog(t *testing.T) {
	t.Parallel()
	o, _ := given(t)
	o.Duration = 2 * time.Second
	o.Workload.HotShare = 0.2
	o.Workload.HotByName = true
	began := time.Now()
	for _, o.Scenario = range []Scenario{Purge(60), Stampede(50)} {
		if r := mustRun(t, o).Result; r.Violations > 0 { // It deletes snapshots that later runs must avoid.
			t.Errorf("got %+v", r)
		}
	}

	o.Scenario = nil
	o.Workload.HotByName = false // the parts would race to set the name
	o.Parts = 2
	// The parts need less time to get ready than the two runs above took, however slow the machine is.
	o.StartAt = time.Now().Add(max(20*time.Second, time.Since(began)))
	paths := []string{filepath.Join(t.TempDir(), "1"), filepath.Join(t.TempDir(), "2")}
	requests := make([]int64, len(paths))
	var parts sync.WaitGroup
	for i, path := range paths {
		part := o
		part.Part = i + 1
		part.Workers = i + 1
		parts.Go(func() {
			record, err := Run(t.Context(), part)
			if err == nil {
				requests[i] = record.Result.Requests
				err = record.Save(path)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	parts.Wait()
	merged, err := Merge(paths)
	if err != nil {
		t.Fatal(err)
	}
	if r := merged.Result; r.Violations > 0 || r.Requests != requests[0]+requests[1] || r.Workers != 3 {
		t.Errorf("parts with %v requests gave %+v", requests, r)
	}
	for _, wrong := range [][]string{paths[:1], {paths[0], paths[0]}} {
		if _, err := Merge(wrong); err == nil {
			t.Errorf("%v were merged", wrong)
		}
	}
}

func TestLostBytesAndAStuckCollectorAreSeen(t *testing.T) {
	t.Parallel()
	o, cluster := given(t)
	saboteur, err := openTarget(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	defer saboteur.close()
	if _, err := saboteur.pauseCollector(t.Context()); err != nil {
		t.Fatal(err)
	}
	f, _, err := saboteur.catalog(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	err = filepath.WalkDir(cluster.Stores()[0].Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == f.Root.ID.String() {
			return os.Remove(path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}

	o.Workload.GiveUpAfter = time.Second // of which 12 are read
	o.Workload.Holds = 600
	r := mustRun(t, o).Result
	why := strings.Join(r.NotHeld, ", ")
	if r.Violations == 0 || r.NeverReclaimed == 0 || !strings.Contains(why, "reclaim p99") || !strings.Contains(why, "backlog") {
		t.Errorf("%d violations, %d never reclaimed, not held because of: %s", r.Violations, r.NeverReclaimed, why)
	}
}
