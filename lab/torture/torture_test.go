package torture

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/torture/checker"
	"github.com/tidemark/tidemark/lab/torture/failingsync"
	"github.com/tidemark/tidemark/lab/torture/faults"
	"github.com/tidemark/tidemark/lab/torture/history"
	"github.com/tidemark/tidemark/lab/torture/proxy"
	"github.com/tidemark/tidemark/lab/torture/workload"
)

// small returns the options of a run that fits two cores and the race detector.
// Its directory is kept if the test fails.
func small(t *testing.T) Options {
	t.Parallel()
	parent, err := os.MkdirTemp("", "tidemark-torture-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !t.Failed() {
			os.RemoveAll(parent)
		}
	})
	o := Defaults()
	o.Seed = 1
	o.Rate = 4
	o.Shards = 2
	o.TokenWindow = 20 * time.Second
	o.Binary = localtest.LabBinary(t)
	o.Dir = filepath.Join(parent, "run")
	return o
}

func requireClean(t *testing.T, o Options, v checker.Verdict, err error) {
	t.Helper()
	if err != nil || len(v.Violations) > 0 {
		report, _ := os.ReadFile(filepath.Join(o.Dir, ReportName))
		t.Fatalf("error: %v\n%.20000s", err, report)
	}
	if v.Results[history.Inspection][history.OK] != 2*o.Shards || v.Results[history.Read][history.OK] == 0 {
		t.Fatalf("the run did not get to the end of its audit: %v", v.Results)
	}
	t.Log(Summary(v))
}

// stage plays a scene of the test's own, on a host of its own, beside the
// usual workload. The whole record is judged as in any run.
func stage(t *testing.T, o Options, scene func(context.Context, *run, *workload.Session) error) checker.Verdict {
	t.Helper()
	v, err := play(t.Context(), o, func(ctx context.Context, r *run) (bool, error) {
		limited, cancel := context.WithTimeout(ctx, 2*o.Timeout)
		defer cancel()
		host := r.users.Session(ctx, nil).Register("operator", "scene")
		if err := scene(limited, r, r.users.Session(ctx, host)); err != nil {
			return false, err
		}
		return r.injector.Recover(ctx), nil
	})
	requireClean(t, o, v, err)
	return v
}

func await(ctx context.Context, what string, happened func() bool) error {
	for !happened() {
		select {
		case <-time.After(10 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("gave up waiting until %s", what)
		}
	}
	return nil
}

// isDeleted reports whether the catalog has finished with a layer.
func isDeleted(s *workload.Session, layer string) bool {
	a := s.Call(history.Event{Op: history.GetLayer, Layer: layer})
	return a.Result == string(api.NotFound) || a.OK() && a.Layers[0].State == history.Deleted
}

func TestShortTorture(t *testing.T) { shortTorture(t, "") }

// When answers wait for the store, no crash may need an operator.
func TestShortTortureWaitingForTheStore(t *testing.T) { shortTorture(t, config.WaitAlways) }

func shortTorture(t *testing.T, waitForStore string) {
	o := small(t)
	o.WaitForStore = waitForStore
	o.Duration = 40 * time.Second
	o.Gap = 1500 * time.Millisecond
	o.Spares = 1
	o.Rate = 10
	v, err := Run(t.Context(), o)
	requireClean(t, o, v, err)
	if len(v.Faults) < 10 {
		t.Errorf("made only %d faults", len(v.Faults))
	}
}

func TestShortTortureOnPostgres(t *testing.T) {
	o := small(t)
	o.Engine = config.EnginePostgres
	o.Duration = 40 * time.Second
	o.Gap = 1500 * time.Millisecond
	o.Spares = 1
	o.Rate = 10
	v, err := Run(t.Context(), o)
	requireClean(t, o, v, err)
	if !slices.ContainsFunc(v.Faults, func(f history.Event) bool { return strings.HasPrefix(f.Name, "postgres-") }) {
		t.Errorf("none of the %d faults befell PostgreSQL", len(v.Faults))
	}
}

// The copy has condemned layers and reads stale records, so only its writes can stop it. It must
// answer nobody, and delete nothing.
func TestACopyRunsBesideTheOriginal(t *testing.T) {
	if err := faults.CanClone(); err != nil {
		testreport.CannotRun(t, err)
	}
	o := small(t)
	o.Duration = 3 * time.Second
	o.Kinds = []string{"clone"}
	v, err := Run(t.Context(), o)
	requireClean(t, o, v, err)
	story := v.Faults[0].Detail
	t.Log(story)
	if !strings.Contains(story, "tried to write 2 records") || strings.Contains(story, "has 0 condemned") {
		t.Error("the copy had no reason to delete")
	}
}

func TestVolumesThatAreAttachedLateLoseNothing(t *testing.T) {
	o := small(t)
	o.Duration = time.Second
	o.Rate = 10
	o.Kinds = []string{"missing-volumes"}
	v, err := Run(t.Context(), o)
	requireClean(t, o, v, err)
	if len(v.Faults) == 0 {
		t.Error("no node has booted without its volume")
	}
}

// A node that has fallen behind must not become the truth while the others cannot sync, and nothing
// may be confirmed while none can. Neither fault may need a recovery.
func TestFailingSyncsLoseNothing(t *testing.T) {
	if err := failingsync.Available(); err != nil {
		testreport.CannotRun(t, err)
	}
	t.Parallel()
	for _, kind := range []string{"failing-majority", "no-syncs"} {
		t.Run(kind, func(t *testing.T) {
			o := small(t)
			o.Duration = time.Second
			o.Gap = time.Hour // one fault
			o.Rate = 10
			o.FailingSyncs = true
			o.Kinds = []string{kind}
			v, err := Run(t.Context(), o)
			requireClean(t, o, v, err)
			if len(v.Faults) == 0 {
				t.Error("no sync has failed")
			}
		})
	}
}

func TestLossOfAMajority(t *testing.T) {
	o := small(t)
	o.LoseMajority = true
	o.Seed = 2
	o.Duration = 0
	o.Rate = 10
	v, err := Run(t.Context(), o)
	requireClean(t, o, v, err)
	if v.Kept == 0 {
		t.Error("no snapshot or hold had to survive")
	}
}

func TestGivenCluster(t *testing.T) {
	o := small(t)
	cluster, err := local.Start(t.Context(), local.Options{Binary: o.Binary, Dir: t.TempDir(), Shards: o.Shards, Configure: (&run{Options: o}).configure})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	o.Given = new(cluster.File())
	o.Duration = 5 * time.Second
	v, err := Run(t.Context(), o)
	requireClean(t, o, v, err)
}

// Pins and publishes arrive a real 90 seconds late, some for the first time and
// some again, after half their chains were reclaimed.
func TestRetry90SecondsLate(t *testing.T) {
	o := small(t)
	o.TokenWindow = time.Hour
	v := stage(t, o, func(ctx context.Context, r *run, s *workload.Session) error {
		defer r.network.Disturb(proxy.Disturbance{MessageFault: proxy.Repeat, Share: 0.05, Delay: workload.LateBy})()
		type late struct {
			request history.Event
			want    string
		}
		var requests []late
		for _, op := range []history.Op{history.Pin, history.Publish} {
			kept, _ := s.Build(nil, 2)
			doomed, _ := s.Build(nil, 2)
			standing := s.Request(op, kept.Head)
			undone := s.Request(op, doomed.Head)
			s.Call(standing)
			if id := s.Call(undone).Live(); op == history.Pin {
				s.Call(history.Event{Op: history.Release, Hold: id})
			} else {
				s.Delete(workload.Snapshot{ID: id})
			}
			s.Delete(doomed)
			requests = append(requests, late{standing, "live"}, late{s.Request(op, kept.Head), "live"},
				late{undone, "gone"}, late{s.Request(op, doomed.Head), string(api.LayerCondemned)})
		}
		time.Sleep(workload.LateBy)
		var wrong error
		for _, l := range requests {
			if l.want != "live" {
				wrong = errors.Join(wrong, await(ctx, "the chain is reclaimed", func() bool { return isDeleted(s, l.request.Layer) }))
			}
			a := s.Call(l.request)
			got := a.Result
			if a.Live() != "" {
				got = "live"
			} else if a.OK() {
				got = "gone"
			}
			if got != l.want {
				wrong = errors.Join(wrong, fmt.Errorf("the late %s %s is %s, want %s", a.Op, a.Token, got, l.want))
			}
		}
		return wrong
	})
	if v.LatestRetry < workload.LateBy {
		t.Errorf("the latest retry came after %v", v.LatestRetry)
	}
}

// The full mark alone must find the garbage, in far fewer rows than a real
// catalog has. Its leader dies once while it marks and once while it sweeps, and
// all the while the workload changes the graph.
func TestFailoverDuringMarkAndSweep(t *testing.T) {
	o := small(t)
	o.FullMarkOnly = true
	stage(t, o, func(ctx context.Context, r *run, _ *workload.Session) error {
		const rows = 20000
		// With the store refusing DELETEs, the rows stay for marks to go over.
		resumeStore := r.network.Disturb(proxy.Disturbance{MessageFault: proxy.FailKeys, Share: 1})
		filler := &api.LoadFillerRequest{}
		for i := range rows / 10 {
			filler.Layers = append(filler.Layers, &api.Filler{Back: uint32(min(i%4, 1)), Size: 1, Sha256: make([]byte, 32)})
		}
		for range 10 {
			filler.Token = ids.NewToken().String()
			if err := await(ctx, "the filler is loaded", func() bool {
				_, err := r.users.Admin().LoadFiller(ctx, filler)
				return err == nil
			}); err != nil {
				return err
			}
		}
		if err := failOver(ctx, r, "a mark is under way", func(c *api.GetCollectorResponse) bool { return c.MarkedLayers > 0 }); err != nil {
			return err
		}
		// A fifth of the keys, and their ancestors, stay until just before the kill. So the sweep cannot end unseen.
		finishSweep := sync.OnceFunc(r.network.Disturb(proxy.Disturbance{MessageFault: proxy.FailKeys, Share: 0.2}))
		resumeStore()
		return failOver(ctx, r, "the sweep is under way", func(c *api.GetCollectorResponse) bool {
			underWay := c.DeletedLayers > rows/10 && c.Layers > rows/10
			if underWay {
				finishSweep()
			}
			return underWay
		})
	})
}

// leaderOf returns the node that some node takes for a shard's leader, or nil.
func leaderOf(ctx context.Context, r *run, shard ids.Shard) *local.Process {
	topology, err := r.users.Topology(ctx)
	for _, p := range r.cluster.Nodes() {
		if err == nil && p.URL == topology.Leaders[shard] {
			return p
		}
	}
	return nil
}

// failOver kills the leader of shard 0 when its collector is in a state, and
// starts it again once another node serves.
func failOver(ctx context.Context, r *run, state string, reached func(*api.GetCollectorResponse) bool) error {
	var leader *local.Process
	err := await(ctx, state, func() bool {
		leader = leaderOf(ctx, r, 0)
		status, err := r.users.Admin().GetCollector(ctx, &api.GetCollectorRequest{})
		return leader != nil && err == nil && reached(status)
	})
	if err == nil && !r.injector.FailOver(ctx, leader.Name) {
		err = fmt.Errorf("the cluster did not recover from the loss of %s while %s", leader.Name, state)
	}
	return err
}

// Half the replies to DELETEs are lost while a chain of 60 is reclaimed from its
// tip, and readers hold and walk its lower parts.
func TestLostDeleteRepliesOnADeepChain(t *testing.T) {
	v := stage(t, small(t), func(ctx context.Context, r *run, s *workload.Session) error {
		snapshot, ok := s.Build(nil, workload.MaxDepth)
		if !ok {
			return errors.New("could not build the chain")
		}
		chain := snapshot.Head.Chain()
		var holds []workload.Hold
		for _, depth := range []int{55, 30, 1} {
			h, _ := s.Pin(chain[depth-1])
			holds = append(holds, h)
		}
		defer r.network.Disturb(proxy.Disturbance{MessageFault: proxy.LoseDeleteReply, Share: 0.5})()
		s.Delete(snapshot)
		for _, h := range holds {
			var reader sync.WaitGroup
			reading, stop := context.WithCancel(ctx)
			reader.Go(func() {
				for reading.Err() == nil {
					r.users.Read(reading, h.Head, h.Answer)
					time.Sleep(100 * time.Millisecond)
				}
			})
			child := chain[len(h.Head.Chain())]
			err := await(ctx, "the chain is reclaimed down to a hold", func() bool { return isDeleted(s, child.ID) })
			stop()
			reader.Wait()
			if err != nil {
				return err
			}
			s.Release(h)
		}
		return await(ctx, "the root is reclaimed", func() bool { return isDeleted(s, chain[0].ID) })
	})
	if lost := v.Results[history.Delete][history.Unavailable]; lost < 10 {
		t.Errorf("only %d replies were lost", lost)
	}
}
