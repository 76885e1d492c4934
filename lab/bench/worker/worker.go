// Package worker is the process that stands in for a fleet's VMs. It sends its
// share of the arrivals through the SDK or the lean client, checks every answer, and
// reports to the process that started it.
package worker

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/lean"
	"github.com/tidemark/tidemark/lab/bench/score"
)

// A Setup is the first thing that a worker reads. It answers with an empty
// Report when it is ready, and then reads Paces.
type Setup struct {
	Nodes    []string
	Stores   []config.Store
	Forest   *forest.Forest
	Workload Workload
	// Credential is an admin's, if the cluster needs one. With Workload.Grants, Authority
	// is the directory from which to issue the hosts' certificates.
	Credential, Authority string
	// It is worker Index of Count, on all machines.
	Index, Count int
	// Frontier is where in the forest's order the earlier runs' deletions end.
	Frontier int
	// Tidy has it leave the cluster fit for another run. With KeepHolders it
	// fences no holder, and their holds stay.
	Tidy, KeepHolders bool
	// Lean sends the frequent calls through package lean.
	Lean bool
	// DistantStores says that the stores delay each request.
	DistantStores bool
}

// A Pace is an order to change the rate, or to end. It takes effect at once, or at Epoch if that is
// later.
type Pace struct {
	Epoch time.Time // when second 0 begins; the same in every Pace
	Rate  float64   // of all workers together
	// KeepPace deletes snapshots early, though never under their least age,
	// whenever deletions lag behind publishes.
	KeepPace bool
	End      bool
	// Profiles, if set, is the directory for a profile of the worker's CPU from now until the load ends.
	Profiles string
}

// A Report is what happened since the last one.
type Report struct {
	Timeline score.Timeline
	Through  time.Duration // every arrival before this has been counted
	Notes    []string
}

const (
	reportEvery = 200 * time.Millisecond
	// maxGoroutines bounds a worker's memory. An arrival beyond that limit counts as a miss. The
	// limit also counts releases, and the requests that the SDK goes on retrying after a timeout.
	maxGoroutines = 50_000
	// setupCalls is how many calls it makes at once before and after the run.
	setupCalls  = 64
	tidyTimeout = 90 * time.Second
)

var errShed = errors.New("too many are in flight")

type worker struct {
	Setup
	ctx       context.Context // ends with the run
	clients   []*client.Client
	scheduler *scheduler // nil without grants
	buckets   []s3.Bucket
	lean      []*lean.Client // one for each client, with Setup.Lean
	hosts     []*host
	snapshots *population
	sandboxes sandboxes
	crew      crew
	// resting is how many goroutines there are without any load.
	resting  int
	log      log
	pace     atomic.Pointer[Pace]
	watching sync.WaitGroup
	// Only generate uses these.
	timeout      context.Context
	timeoutBegan time.Time

	mu        sync.Mutex
	running   []*pin
	lasting   []*pin // the long-lived holds that will be read
	readsOwed float64
	ending    bool
}

// Main runs a worker that is driven through a pair of pipes.
func Main(ctx context.Context, in io.Reader, out io.Writer) error {
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	runCtx, endRun := context.WithCancel(ctx)
	defer endRun()
	w := &worker{ctx: runCtx, log: log{noted: map[score.Counter]int{}}}
	orders := gob.NewDecoder(in)
	reports := gob.NewEncoder(out)
	if err := orders.Decode(&w.Setup); err != nil {
		return err
	}
	paces := make(chan Pace)
	go func() {
		defer abort() // nobody is left to report to
		for p := (Pace{}); orders.Decode(&p) == nil; p = (Pace{}) {
			paces <- p
		}
	}()
	defer func() { w.scheduler.close() }()
	if err := w.connect(); err != nil {
		return err
	}
	defer w.returnTickets(ctx)
	if err := errors.Join(w.setUp(), reports.Encode(Report{})); err != nil {
		return err
	}

	w.resting = runtime.NumGoroutine()
	done := make(chan struct{})
	go func() {
		defer close(done)
		w.generate(paces)
		pprof.StopCPUProfile()
		w.drain()
	}()
	for running := true; running; {
		select {
		case <-done:
			running = false
		case <-time.After(reportEvery):
		}
		if err := reports.Encode(w.log.take()); err != nil {
			return err
		}
	}
	endRun()
	if w.Tidy {
		w.tidyOrSayWhy(ctx)
	}
	return ctx.Err()
}

func (w *worker) connect() (err error) {
	w.buckets, err = s3.OpenAll(w.Stores)
	if err != nil {
		return err
	}
	w.snapshots = newPopulation(w.Forest, w.Frontier+w.Index, w.Count)
	// The clients share their connections to the stores, which are not what is measured. There
	// is a bound, or a store that stalls for a moment would be buried under new connections.
	conns := min(max(1024/w.Count, 16), 128)
	storeHTTP := &http.Client{Transport: &http.Transport{
		DisableCompression: true, MaxConnsPerHost: conns, MaxIdleConnsPerHost: conns, IdleConnTimeout: 30 * time.Second,
	}}
	w.clients = make([]*client.Client, max(1, w.share(w.Workload.Clients)))
	if w.Workload.Grants {
		w.scheduler, err = newScheduler(w.ctx, w.Setup)
		if err != nil {
			return err
		}
	}
	for i := range w.clients {
		config := client.Config{Nodes: w.Nodes, Credential: w.Credential, StoreHTTP: storeHTTP}
		if w.scheduler == nil {
			w.clients[i], err = client.New(config)
		} else {
			w.clients[i], err = w.scheduler.newMachine(w.Authority, fmt.Sprintf("bench-machine-%d", w.Index+i*w.Count), config)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// anyClient is for deletions and replays, which any client may send unless there are grants.
func (w *worker) anyClient() *client.Client {
	return w.clients[rand.IntN(len(w.clients))]
}

// share returns this worker's part of a total.
func (w *worker) share(total int) int { return (total + w.Count - 1 - w.Index) / w.Count }

// setUp registers the holders and takes the holds that last for the whole run.
func (w *worker) setUp() error {
	if err := w.connectLean(); err != nil {
		return err
	}
	w.hosts = make([]*host, max(1, w.share(w.Workload.Holders)))
	boot := fmt.Sprintf("%016x", rand.Uint64())
	err := Each(w.ctx, len(w.hosts), setupCalls, func(ctx context.Context, i int) (err error) {
		c := w.clients[i%len(w.clients)]
		h := &host{}
		w.hosts[i] = h
		h.Host, err = c.Register(ctx, w.scheduler.hostName(c, fmt.Sprintf("bench-%d", w.Index+i*w.Count)), boot)
		if err != nil {
			return err
		}
		if w.Lean {
			h.lean = w.lean[i%len(w.clients)].Host(h.ID())
		}
		if w.Workload.Heartbeats {
			go w.keepAlive(h)
		}
		if !w.Workload.Tickets {
			return nil
		}
		return w.takeTicket(ctx, h)
	})
	if err != nil {
		return fmt.Errorf("registering holders: %w", err)
	}
	if err := w.createSandboxes(); err != nil {
		return err
	}
	return Each(w.ctx, w.share(w.Workload.Holds), setupCalls, func(ctx context.Context, i int) error {
		s, _ := w.snapshots.pick()
		chain := w.snapshots.chain(s)
		hold, err := w.sendPin(ctx, w.hosts[i%len(w.hosts)], s.id)
		if err == nil {
			err = hold.Check(chain)
		}
		if err != nil {
			return fmt.Errorf("pinning %s for the whole run: %w", s.id, err)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		w.readsOwed += w.Workload.ReadShare
		if w.readsOwed > 0 && hasAllObjects(chain) {
			w.readsOwed--
			w.lasting = append(w.lasting, &pin{hold: hold, snapshot: s})
		}
		return nil
	})
}

// keepAlive sends a holder's heartbeats until the run ends. Nothing gives a node cause to refuse one.
func (w *worker) keepAlive(host *host) {
	w.violation("heartbeat of "+host.ID(), host.KeepAlive(w.ctx))
}

// startProfile leaves the file open until the process ends.
func (w *worker) startProfile(dir string) {
	file, err := os.Create(filepath.Join(dir, fmt.Sprintf("worker%d.pprof", w.Index+1)))
	if err == nil {
		err = pprof.StartCPUProfile(file)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "a worker takes no profile:", err)
	}
}

// generate makes Poisson arrivals in an open loop: their times never depend on any answer. If the
// worker starts an arrival late, its latency still counts from when it was due.
func (w *worker) generate(paces <-chan Pace) {
	var next time.Time
	var rate float64
	gap := func() time.Duration { return time.Duration(rand.ExpFloat64() / rate * float64(time.Second)) }
	timer := time.NewTimer(reportEvery)
	for {
		var change *Pace
		select {
		case <-w.ctx.Done():
			return
		case p := <-paces:
			change = &p
		case <-timer.C:
		}
		now := time.Now()
		for ; rate > 0 && !next.After(now); next = next.Add(gap()) {
			w.arrive(next)
		}
		if change != nil {
			if change.End {
				return
			}
			if change.Profiles != "" {
				w.startProfile(change.Profiles)
			}
			next = w.changePace(change, now)
			rate = change.Rate / float64(w.Count)
			if rate > 0 {
				next = next.Add(gap())
			}
		}
		if w.pace.Load() != nil {
			w.log.reached(now)
		}
		timer.Reset(reportEvery / 4)
		if rate > 0 {
			timer.Reset(min(time.Until(next), reportEvery/4))
		}
	}
}

// changePace returns when the new pace begins.
func (w *worker) changePace(p *Pace, now time.Time) time.Time {
	w.log.mu.Lock()
	defer w.log.mu.Unlock()
	if w.pace.Swap(p) == nil {
		w.log.epoch = now.Add(p.Epoch.Sub(now)) // on the monotonic clock from here on
	}
	w.snapshots.forgive()
	return now.Add(max(0, w.log.epoch.Sub(now)))
}

func (w *worker) arrive(intended time.Time) {
	w.log.count(intended, score.Offered)
	do := w.checkpoint
	timer := score.Add
	if chance(w.Workload.PinShare) {
		do = w.restore
		timer = score.Pin
	}
	if runtime.NumGoroutine() >= w.resting+maxGoroutines {
		w.answered(intended, timer, "an arrival", errShed)
		w.log.count(intended, score.Requests, score.Settled)
		return
	}
	ctx := w.timeoutFrom(intended)
	w.crew.do(func() {
		w.log.time(intended, score.Lateness, time.Since(intended))
		do(ctx, intended)
		w.log.count(intended, score.Settled)
	})
}

// timeoutFrom returns the context of an arrival. Those of 10 ms share that of the first, so none gets more than its Timeout.
func (w *worker) timeoutFrom(intended time.Time) context.Context {
	if intended.Sub(w.timeoutBegan) > 10*time.Millisecond {
		ctx, cancel := context.WithDeadline(w.ctx, intended.Add(Timeout))
		context.AfterFunc(ctx, cancel)
		w.timeout = ctx
		w.timeoutBegan = intended
	}
	return w.timeout
}

// after runs something later, unless the run is over by then.
func (w *worker) after(d time.Duration, do func()) {
	time.AfterFunc(d, func() {
		if w.ctx.Err() == nil {
			w.crew.do(do)
		}
	})
}

// drain waits for the garbage that was made under load, and then reads the
// chains that were held all along.
func (w *worker) drain() {
	w.mu.Lock()
	w.ending = true
	w.mu.Unlock()
	w.watching.Wait()
	_ = Each(w.ctx, len(w.lasting), setupCalls/8, func(_ context.Context, i int) error {
		w.read(w.lasting[i].hold, w.snapshots.chain(w.lasting[i].snapshot)) // it records its own errors
		return nil
	})
}

// returnTickets leaves no holder for which a later roll call would wait.
func (w *worker) returnTickets(ctx context.Context) {
	if !w.Tidy || !w.clients[0].Raw().IssuesTickets() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_ = Each(ctx, len(w.hosts), setupCalls, func(ctx context.Context, i int) error {
		if h := w.hosts[i]; h != nil && h.lean != nil {
			_ = h.lean.ReturnTicket(ctx) // a fenced holder has none any more
		}
		return nil
	})
	_ = Each(ctx, len(w.clients), setupCalls, func(ctx context.Context, i int) error {
		_ = w.clients[i].Close(ctx) // status names any holder that is left
		return nil
	})
}

// tidyOrSayWhy does not fail, because a run that has overloaded its cluster must still give its result.
func (w *worker) tidyOrSayWhy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	if err := w.tidy(ctx); err != nil {
		fmt.Fprintf(os.Stderr, "worker %d leaves things behind, which later runs will carry: %v\n", w.Index+1, err)
	}
}

// tidy deletes the snapshots that were doomed, and ends all holds by fencing.
func (w *worker) tidy(ctx context.Context) error {
	doomed := w.snapshots.leftovers()
	hosts := w.hosts
	if w.KeepHolders {
		hosts = nil
	}
	return errors.Join(
		w.deleteSandboxes(ctx),
		Each(ctx, len(doomed), setupCalls, func(ctx context.Context, i int) error {
			return w.manager().DeleteSnapshot(ctx, doomed[i])
		}),
		Each(ctx, len(hosts), setupCalls, func(ctx context.Context, i int) error {
			if w.Workload.Heartbeats && w.scheduler == nil { // a plain fence would wait to see that they have stopped
				return w.anyClient().FenceEvenIfAlive(ctx, hosts[i].ID(), "the benchmark has ended")
			}
			return w.actingFor(hosts[i]).Fence(ctx, hosts[i].ID(), "the benchmark has ended")
		}))
}
