package life

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/bench/flood"
	"github.com/tidemark/tidemark/lab/bench/memstore"
	"github.com/tidemark/tidemark/lab/bench/worker"
	"github.com/tidemark/tidemark/lab/testbed"
)

// Options say how to run a case.
type Options struct {
	Case
	// Binary is a tidemark-lab, which runs the store. It defaults to the running program.
	Binary string
	// NodeBinary, if set, runs the nodes in its place.
	NodeBinary string
	NodeCores  string
	// Profiles, if set, is a directory for the nodes' logs, and for a profile of each node in each step.
	Profiles string
	// Progress is told of each step as it ends.
	Progress io.Writer
}

type run struct {
	Options
	fleet
	cluster *local.Cluster
	admin   *client.Client
	asNode  *http.Client
	// lasting ends with the run, and is for work that outlasts a call.
	lasting context.Context

	record record

	forks         atomic.Int64
	idleBoxes     chan *box // the open ones that no checkpoint is using
	doomed        []*box
	names         [nameCount]name
	kept, deleted sample
	stage         flood.Stage

	unfinished         atomic.Int64
	arrivals, releases sync.WaitGroup
}

// Run starts a cluster, runs a case on it and audits it. A broken promise is no error, but is counted in the result.
// If only the audit has failed, there is a result beside the error.
func Run(ctx context.Context, o Options) (*Result, error) {
	o.Case = o.WithDefaults()
	if err := o.Validate(); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "tidemark-life-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	r := &run{Options: o, record: record{step: o.Step}}
	if err := r.startCluster(ctx, dir); err != nil {
		return nil, err
	}
	result, err := r.perform(ctx)
	err = errors.Join(err, r.stopCluster())
	if result != nil {
		r.record.conclude(result)
	}
	return result, err
}

func (r *run) startCluster(ctx context.Context, dir string) (err error) {
	if err := memstore.Choose(dir, r.storeSettings()); err != nil {
		return err
	}
	o := local.Options{Binary: r.Binary, Dir: dir, Nodes: r.Nodes, Shards: r.Shards, Secure: true, NodeCores: r.NodeCores}
	o.Configure = func(i int, c *config.Node) {
		if r.Zones {
			c.Zone = fmt.Sprint("zone", i%3)
		}
	}
	if r.NodeBinary != "" {
		o = testbed.WithNodesOf(r.NodeBinary, o)
	}
	const startTime = 5 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	began := time.Now()
	r.cluster, err = local.Start(ctx, o)
	if err == nil {
		fmt.Fprintf(r.Progress, "%d nodes with %d shards started in %.1f s\n", r.Nodes, r.Shards, time.Since(began).Seconds())
	}
	return err
}

// stopCluster counts each crash as a violation.
func (r *run) stopCluster() (err error) {
	for _, p := range r.cluster.Processes() {
		for _, crash := range p.Crashes() {
			r.record.violate(crash)
		}
		p.Kill() // Nobody needs what a clean stop would save.
		if r.Profiles != "" {
			log, readErr := os.ReadFile(p.Log)
			err = errors.Join(err, readErr, r.save(p.Name+".log", log))
		}
	}
	return errors.Join(err, r.cluster.Close())
}

func (r *run) save(name string, data []byte) error {
	if err := os.MkdirAll(r.Profiles, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.Profiles, name), data, 0o644)
}

func (r *run) perform(ctx context.Context) (_ *Result, err error) {
	r.asNode, err = client.Config{Credential: local.Credential(filepath.Dir(r.cluster.Path()), certs.Node)}.HTTP()
	if err != nil {
		return nil, err
	}
	defer r.asNode.CloseIdleConnections()
	r.admin, err = client.New(client.Config{Nodes: r.cluster.File().URLs(), Credential: r.cluster.Admin()})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	r.lasting = ctx
	defer func() {
		cancel()
		r.arrivals.Wait()
		r.releases.Wait()
		r.fleet.close()
		_ = r.admin.Close(ctx) // The cluster ends too.
	}()
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	result, err := r.measure(ctx)
	if err != nil || r.isIdle() {
		return result, err
	}
	for _, p := range r.cluster.Processes() {
		p.Thaw()
	}
	if err := r.audit(ctx); err != nil {
		return result, fmt.Errorf("the audit could not finish: %w", err)
	}
	result.ReadBack = len(r.kept.boxes)
	return result, nil
}

// prepare makes the fleet and the case's sandboxes.
func (r *run) prepare(ctx context.Context) error {
	if r.isIdle() {
		return sleepUntil(ctx, time.Now().Add(r.Rest))
	}
	if err := r.join(ctx, r.Case, r.cluster, r.admin); err != nil {
		return err
	}
	if err := r.prepareFloods(ctx); err != nil {
		return fmt.Errorf("preparing the floods: %w", err)
	}
	r.idleBoxes = make(chan *box, r.Open)
	r.doomed = make([]*box, r.Doomed)
	err := worker.Each(ctx, r.Open+r.Doomed, 512, func(ctx context.Context, i int) error {
		if i >= r.Doomed {
			b, err := r.newOpenBox(ctx, 0)
			r.idleBoxes <- b
			return err
		}
		b, err := r.newOpenBox(ctx, keepLast)
		r.doomed[i] = b
		if err != nil {
			return err
		}
		return r.close(ctx, b)
	})
	if err != nil {
		return fmt.Errorf("making the sandboxes: %w", err)
	}
	return sleepUntil(ctx, time.Now().Add(r.Rest))
}

// measure runs the steps, and waits for the last arrivals and events.
func (r *run) measure(ctx context.Context) (*Result, error) {
	result := &Result{Case: r.Name}
	before := r.read(ctx)
	r.record.begin()
	// The group has no context, because the arrivals go on after it has ended.
	var group errgroup.Group
	for load := range r.Loads {
		group.Go(func() error { r.offer(ctx, load); return nil })
	}
	group.Go(func() error { return r.runFloods(ctx, result) })
	for _, e := range r.Events {
		group.Go(func() error {
			if err := sleepUntil(ctx, r.record.start(0).Add(e.At)); err != nil {
				return err
			}
			return verbs[e.Verb](r, ctx, e.N)
		})
	}
	for step := range r.Steps {
		if r.Profiles != "" {
			r.profile(ctx, &group, step)
		}
		if sleepUntil(ctx, r.record.start(step+1)) != nil {
			break
		}
		after := r.read(ctx)
		described := r.describe(ctx, step, before, after)
		described.print(r.Progress)
		result.Steps = append(result.Steps, described)
		before = after
	}
	err := group.Wait()
	r.arrivals.Wait()
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	result.Drained = time.Since(r.record.start(r.Steps)).Seconds()
	result.Calls = r.record.calls(0, math.MaxInt, time.Since(r.record.start(0)))
	return result, nil
}

// profile saves the profile of each node that gives one. Some cases kill nodes.
func (r *run) profile(ctx context.Context, group *errgroup.Group, step int) {
	seconds := max(1, int(r.Step.Seconds())-1)
	for _, node := range r.cluster.Nodes() {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, r.Step+r.Patience)
			defer cancel()
			req, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(node.URL, "/debug/pprof/profile?seconds=", seconds), nil)
			if err != nil {
				return err
			}
			reply, err := r.asNode.Do(req)
			if err != nil {
				return nil
			}
			defer reply.Body.Close()
			profile, err := io.ReadAll(reply.Body)
			if err != nil || reply.StatusCode != http.StatusOK {
				return nil
			}
			return r.save(fmt.Sprintf("%s-step%d.pprof", node.Name, step+1), profile)
		})
	}
}

func sleepUntil(ctx context.Context, t time.Time) error {
	if wait := time.Until(t); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
