// Package torture tests the promises of docs/reference/guarantees.md on real processes. It puts a
// cluster under load, injects faults, records everything that the clients see, and then checks that
// record. README.md describes the faults. These are its parts:
//
//   - workload plays the hosts and the users.
//   - faults decides what breaks, and when.
//   - proxy carries all traffic, and makes the faults of the network and of the store.
//   - history is the record.
//   - checker checks the record, and imports no other package of Tidemark.
//   - failingsync makes the syncs of a process fail.
//   - systemclock builds nodes whose system clock a fault can move.
package torture

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/disposable"
	"github.com/tidemark/tidemark/lab/torture/checker"
	"github.com/tidemark/tidemark/lab/torture/failingsync"
	"github.com/tidemark/tidemark/lab/torture/faults"
	"github.com/tidemark/tidemark/lab/torture/history"
	"github.com/tidemark/tidemark/lab/torture/proxy"
	"github.com/tidemark/tidemark/lab/torture/systemclock"
	"github.com/tidemark/tidemark/lab/torture/workload"
)

// These are the names of the files in a run's directory.
const (
	historyName = "history.jsonl.gz"
	clusterName = "cluster"
	// ReportName is the report that people read.
	ReportName = "report.txt"
)

// Options describe a run.
type Options struct {
	faults.Options
	// Dir gets the record, the report and the local cluster. Each run needs its own.
	Dir      string
	Duration time.Duration
	// Rate is how many sessions start each second. A session makes about ten calls.
	Rate float64
	// TokenWindow is the cluster's token window. With Given, zero means that it is not known.
	TokenWindow time.Duration

	// Given is a running cluster with no other users and no data. Somebody else injects its faults,
	// and must heal it within Duration. If Given is nil, the run starts a local cluster.
	Given *clusterfile.File

	// Binary is the program that a local cluster runs. It defaults to this one.
	Binary                string
	Engine                string
	Nodes, Shards, Stores int
	FullMarkOnly, Secure  bool
	// RebuildKiB, if set, makes rebuilds common and slow, as those of large shards are.
	RebuildKiB int
	// ColdRows makes checkpoints common, and keeps tokens and tombstones on the disks.
	ColdRows bool
	// WaitForStore is the nodes' setting of that name.
	WaitForStore string
	// LoseMajority makes the run destroy a majority's disks once, and then follow the runbook.
	LoseMajority bool

	storms bool // the run injects random faults, and has no script of its own
	// mount, if set, gives each process of a local cluster a disk, once the directory is known to be unused.
	mount func(dir string) error
}

// Defaults returns the options of an ordinary run, without a seed or a directory.
func Defaults() Options {
	return Options{
		Options:     faults.Options{Gap: 3 * time.Second, Timeout: 3 * time.Minute, Replicas: 3},
		Duration:    5 * time.Minute,
		Rate:        150,
		TokenWindow: 30 * time.Second,
		Nodes:       3,
		Shards:      4,
		Stores:      1,
	}
}

// A run is a cluster under load. If the cluster was given, only record and users are set.
type run struct {
	Options
	record   *history.Recorder
	users    *workload.Workload
	admin    *certs.Credential // if it is secure
	network  *proxy.Network
	cluster  *local.Cluster
	injector *faults.Injector
	// crashUsers ends the workload's calls at once.
	crashUsers context.CancelFunc
}

// A script is what happens to the cluster while the workload runs. It reports false if the cluster
// failed to recover from a fault, in which case the run ends early.
type script func(context.Context, *run) (bool, error)

// Run carries out a torture test, checks its record and writes the report. An error means that the
// test could not be carried out. Broken promises are not errors; they are in the verdict.
func Run(ctx context.Context, o Options) (checker.Verdict, error) {
	o.storms = o.Given == nil
	if err := o.checkLoseMajority(); err != nil {
		return checker.Verdict{}, err
	}
	if o.LoseMajority {
		return play(ctx, o, loseMajority)
	}
	return play(ctx, o, func(ctx context.Context, r *run) (bool, error) {
		if r.storms {
			return r.injector.Run(ctx, r.Duration)
		}
		clock.Sleep(ctx, r.Duration)
		return true, nil
	})
}

// checkDisposable makes sure that the run can destroy only what it makes.
func checkDisposable(ctx context.Context, o Options) error {
	// The run would resume a cluster that it found there, and Tidy would remove it.
	own := filepath.Join(o.Dir, clusterName)
	if _, err := os.Lstat(own); err == nil {
		return fmt.Errorf("%w; %s exists, so choose another directory", disposable.ErrInUse, own)
	}
	if o.Given == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	given, err := client.New(client.Config{Nodes: o.Given.URLs()})
	if err != nil {
		return err
	}
	return errors.Join(disposable.CheckUnused(ctx, given), given.Close(ctx))
}

func play(ctx context.Context, o Options, s script) (_ checker.Verdict, err error) {
	if err := checkDisposable(ctx, o); err != nil {
		return checker.Verdict{}, err
	}
	if err := os.MkdirAll(o.Dir, 0o755); err != nil {
		return checker.Verdict{}, err
	}
	r := &run{Options: o}
	r.record, err = history.Create(filepath.Join(o.Dir, historyName))
	if err != nil {
		return checker.Verdict{}, err
	}
	err = r.start(ctx)
	if err == nil {
		err = r.runScript(ctx, s)
	}
	end := history.Event{Op: history.End, Result: history.OK}
	err = errors.Join(err, r.stop(), ctx.Err())
	if err != nil {
		end.Result = history.Failed
		end.Detail = err.Error()
	}
	end.Start = r.record.Now()
	r.record.Add(end)
	err = errors.Join(err, r.record.Close())
	verdict, unfit := Judge(o.Dir)
	return verdict, cmp.Or(err, unfit)
}

func (r *run) start(ctx context.Context) (err error) {
	if r.SystemClock && r.Given == nil {
		r.Binary, err = systemclock.Build(ctx, filepath.Join(r.Dir, clusterName, "program"))
		if err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	file := r.Given
	if file == nil {
		r.network = proxy.New(r.Seed, r.record)
		r.cluster, err = local.Start(ctx, local.Options{Binary: r.Binary, Dir: filepath.Join(r.Dir, clusterName),
			Nodes: r.Nodes, Shards: r.Shards, Stores: r.Stores, Engine: r.Engine, Secure: r.Secure, Configure: r.configure, Front: r.front})
		if err != nil {
			return err
		}
		file = new(r.cluster.File())
	}
	users := workload.Options{Seed: r.Seed, Nodes: file.URLs(), Credential: r.admin, MovingClocks: r.SystemClock,
		Setting: history.Setting{TokenWindow: r.TokenWindow, StoreWatched: r.Given == nil, Storms: r.storms, Command: r.command()}}
	for _, s := range file.Stores() {
		users.Stores = append(users.Stores, s.Store)
	}
	r.users, err = workload.New(ctx, r.record, users)
	if err != nil || r.Given != nil {
		return err
	}
	r.injector, err = faults.New(r.Options.Options, r.cluster, r.network, r.users, r.record)
	return err
}

// configure shortens every period, so that even a run of a few minutes sees replicas replaced,
// tokens expired, full marks finished and orphan objects deleted.
func (r *run) configure(_ int, c *config.Node) {
	c.Replicas = r.Replicas
	c.WaitForStore = r.WaitForStore
	c.ReplaceAfter = 10 * time.Second
	c.CacheMiB = 64
	c.Collector.TokenWindow = r.TokenWindow
	c.Collector.MarkRest = 2 * time.Second
	c.Collector.ReconcileRest = 5 * time.Second
	c.Testing = config.Testing{Filler: true, ClockFile: faults.ClockFile(c.Dir), FullMarkOnly: r.FullMarkOnly, RebuildKiB: r.RebuildKiB, ColdRows: r.ColdRows}
	c.Testing.RecordEvery = faults.RecordEvery
}

func (r *run) front(name, address string) (string, error) {
	if r.mount != nil {
		if err := r.mount(filepath.Join(r.Dir, clusterName, name)); err != nil {
			return "", err
		}
	}
	if r.FailingSyncs {
		if err := failingsync.Set(filepath.Join(r.Dir, clusterName, name+".toml"), 0); err != nil {
			return "", err
		}
	}
	if strings.HasPrefix(name, "store") {
		// Local stores share their keys.
		return r.network.FrontStore(name, address, func() config.Store { return r.cluster.Buckets()[0] })
	}
	if r.Secure && r.admin == nil {
		dir := filepath.Join(r.Dir, clusterName)
		node, err := certs.Load(local.Credential(dir, certs.Node))
		if err == nil {
			r.admin, err = certs.Load(local.Credential(dir, certs.Admin))
		}
		if err != nil {
			return "", err
		}
		r.network.Secure(node, r.admin)
	}
	return r.network.FrontNode(name, address)
}

// runScript runs the script under load, heals the cluster and audits it.
func (r *run) runScript(ctx context.Context, s script) error {
	ctx, cancel := context.WithCancel(ctx)
	var supervisor sync.WaitGroup
	defer supervisor.Wait()
	defer cancel()
	if r.injector != nil {
		supervisor.Go(func() { r.injector.Supervise(ctx) })
	} else {
		// Somebody else injects the faults, so the run cannot tell whether a doubt has a reason.
		supervisor.Go(func() {
			for clock.Sleep(ctx, time.Second) {
				r.users.Vouch(ctx)
			}
		})
	}
	r.startUsers(ctx)
	recovering, err := s(ctx, r)
	if err != nil || !recovering {
		cancel()
		r.users.Stop()
		return err
	}
	if r.network != nil {
		r.network.Heal()
	}
	if !r.within(r.Timeout, cancel, "answer the last requests", r.users.Stop) {
		return nil
	}
	// The audit waits for the collector six times, and then has something to record.
	if !r.within(7*r.Timeout, cancel, "answer the audit", func() { err = r.users.Audit(ctx, r.Timeout) }) {
		return nil
	}
	return err
}

func (r *run) startUsers(ctx context.Context) {
	ctx, r.crashUsers = context.WithCancel(ctx)
	r.users.Start(ctx, r.Rate)
}

// within runs a step that a healed cluster must complete within a limit, and records whether it
// did.
func (r *run) within(limit time.Duration, cancel func(), what string, do func()) bool {
	e := history.Event{Op: history.Recovery, Start: r.record.Now(), Result: history.OK}
	timer := time.AfterFunc(limit, cancel)
	do()
	if !timer.Stop() {
		e.Result = history.Failed
		e.Detail = fmt.Sprintf("the healed cluster did not %s within %v", what, limit)
	}
	r.record.Add(e)
	return e.Result == history.OK
}

// stop ends the local cluster. It also records the data races and panics in the logs, which the
// processes may have survived.
func (r *run) stop() (err error) {
	if r.network != nil {
		defer r.network.Close()
	}
	if r.cluster == nil {
		return nil
	}
	err = r.cluster.Close()
	for _, p := range r.cluster.Processes() {
		log, unread := os.ReadFile(p.Log)
		err = errors.Join(err, unread)
		for _, sign := range []string{"WARNING: DATA RACE", "panic serving", "recovered from a panic"} {
			if _, rest, found := bytes.Cut(log, []byte(sign)); found {
				r.record.Add(history.Event{Op: history.Exit, Start: r.record.Now(), Name: p.Name, Result: history.Failed,
					Detail: fmt.Sprintf("%s has %s%.2000s", p.Log, sign, rest)})
			}
		}
	}
	return err
}
