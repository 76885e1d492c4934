package bench

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/lab/bench/score"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// A fleet is this machine's worker processes, and the sum of their reports.
type fleet struct {
	options Options
	ctx     context.Context // ends when a worker fails
	group   *errgroup.Group
	cancel  context.CancelFunc
	orders  []*gob.Encoder
	pids    []int
	epoch   time.Time

	mu       sync.Mutex
	timeline score.Timeline
	through  []time.Duration
	notes    []string
}

// startFleet returns once every worker has its holders and lasting holds.
func startFleet(ctx context.Context, o Options, setup worker.Setup) (*fleet, error) {
	f := &fleet{options: o, timeline: score.Timeline{}, through: make([]time.Duration, o.Workers)}
	ctx, f.cancel = context.WithCancel(ctx)
	f.group, f.ctx = errgroup.WithContext(ctx)
	ready := make(chan struct{}, o.Workers)
	for i := range o.Workers {
		// A part has the same share of the snapshots however many workers it runs.
		setup.Index = o.Part - 1 + i*o.Parts
		setup.Count = o.Workers * o.Parts
		if err := f.spawn(i, setup, ready); err != nil {
			return nil, f.abort(err)
		}
	}
	for range o.Workers {
		select {
		case <-ready:
		case <-f.ctx.Done():
			return nil, f.abort(context.Cause(f.ctx))
		}
	}
	return f, nil
}

func (f *fleet) spawn(i int, setup worker.Setup, ready chan<- struct{}) (err error) {
	binary := f.options.Local.Binary
	if binary == "" {
		binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	cmd := exec.CommandContext(f.ctx, binary, "bench", "worker")
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for this process to handle
	in, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	f.orders = append(f.orders, gob.NewEncoder(in))
	f.pids = append(f.pids, cmd.Process.Pid)
	f.group.Go(func() error {
		f.listen(i, out, ready)
		if err := cmd.Wait(); err != nil {
			return fmt.Errorf("worker %d: %w", i+1, err)
		}
		return nil
	})
	return f.orders[i].Encode(setup)
}

func (f *fleet) listen(i int, out io.Reader, ready chan<- struct{}) {
	reports := gob.NewDecoder(out)
	for first := true; ; first = false {
		var r worker.Report
		if reports.Decode(&r) != nil {
			return // its exit status says why
		}
		if first {
			ready <- struct{}{}
		}
		f.mu.Lock()
		f.timeline.Merge(r.Timeline)
		f.through[i] = r.Through
		for _, note := range r.Notes {
			f.options.say("%s", note)
			f.notes = append(f.notes, note)
		}
		f.mu.Unlock()
	}
}

func (f *fleet) order(p worker.Pace) {
	p.Epoch = f.epoch
	for _, orders := range f.orders {
		_ = orders.Encode(p) // a worker that has died ends f.ctx
	}
}

// end follows the order to end, and waits until the workers have seen the garbage go.
func (f *fleet) end() error {
	defer f.cancel()
	return f.group.Wait()
}

// abort kills the workers and returns the cause.
func (f *fleet) abort(cause error) error {
	f.cancel()
	_ = f.group.Wait() // they were killed
	return cause
}

// now returns the second that the run is in.
func (f *fleet) now() int { return int(time.Since(f.epoch) / time.Second) }

// await returns true as soon as a condition on the timeline holds, or false
// when a second begins. The condition may be nil.
func (f *fleet) await(second int, condition func() bool) bool {
	deadline := f.epoch.Add(time.Duration(second) * time.Second)
	for f.ctx.Err() == nil {
		f.mu.Lock()
		met := condition != nil && condition()
		f.mu.Unlock()
		if met || !time.Now().Before(deadline) {
			return met
		}
		time.Sleep(min(100*time.Millisecond, time.Until(deadline)))
	}
	return false
}

// awaitReports waits until every arrival before a second has been answered or has
// timed out, and was reported.
func (f *fleet) awaitReports(second int) {
	before := score.Span{To: second}
	f.await(second+int(worker.Timeout.Seconds())+2, func() bool {
		return slices.Min(f.through) >= time.Duration(second)*time.Second &&
			f.timeline.Count(score.Settled, before) == f.timeline.Count(score.Offered, before)
	})
}

func (f *fleet) judge(rate float64, s score.Span) score.Verdict {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.timeline.Judge(rate, s, f.options.Workload.Collector)
}
