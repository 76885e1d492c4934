package volume

import (
	"context"
	"sync"
)

// tasks counts the work that must end before a Manager unlocks its directory.
type tasks struct {
	ctx    context.Context // ends when the Manager is closed
	cancel context.CancelCauseFunc

	mu      sync.Mutex
	running sync.WaitGroup
}

func newTasks(ctx context.Context) *tasks {
	t := &tasks{}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	return t
}

// begin counts a task until end is called. It fails once the Manager is closed.
func (t *tasks) begin() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		return ErrClosed
	}
	t.running.Add(1)
	return nil
}

func (t *tasks) end() { t.running.Done() }

// start runs a task in the background. It returns false if the Manager is closed.
func (t *tasks) start(task func()) bool {
	if err := t.begin(); err != nil {
		return false
	}
	go func() {
		defer t.end()
		task()
	}()
	return true
}

// stop cancels all tasks and waits for them. It returns false if it was called before.
func (t *tasks) stop() bool {
	t.mu.Lock()
	first := t.ctx.Err() == nil
	t.cancel(ErrClosed)
	t.mu.Unlock()
	t.running.Wait()
	return first
}

// within returns a context that ends with ctx or with life, whichever is first.
func within(ctx, life context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(life, func() { cancel(context.Cause(life)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// await waits for a channel to be closed.
func await(ctx context.Context, done <-chan struct{}) error {
	if isClosed(done) {
		return nil
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// A turn is a mutex whose callers can give up waiting.
type turn chan struct{}

func newTurn() turn { return make(turn, 1) }

func (t turn) take(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (t turn) give() { <-t }
