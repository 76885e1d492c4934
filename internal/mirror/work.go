package mirror

import (
	"context"
	"sync"
)

// work is the jobs of one round that this process has begun.
type work struct {
	round  roundRef
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mu      sync.Mutex
	begun   map[int]bool
	running int
	failure error
}

func newWork(ctx context.Context, round roundRef) *work {
	w := &work{round: round, begun: map[int]bool{}}
	w.ctx, w.cancel = context.WithCancel(ctx)
	return w
}

// start begins a job, unless it has begun or there is no room. A job that fails can be begun again.
func (w *work) start(job int, do func(context.Context, roundRef, int) error, ended func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.begun[job] || w.running == jobsAtOnce || w.failure != nil {
		return
	}
	w.begun[job] = true
	w.running++
	w.tasks.Go(func() {
		err := do(w.ctx, w.round, job)
		w.mu.Lock()
		w.running--
		if err != nil {
			w.begun[job], w.failure = false, err
		}
		w.mu.Unlock()
		ended()
	})
}

// takeFailure returns the error of a job that has failed since the last call.
func (w *work) takeFailure() (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	err, w.failure = w.failure, nil
	return err
}

// stop ends all jobs. The work may be nil.
func (w *work) stop() {
	if w != nil {
		w.cancel()
		w.tasks.Wait()
	}
}
