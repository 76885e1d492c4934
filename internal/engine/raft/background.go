package raft

import (
	"context"
	"sync"
)

// background has the goroutines that requests and replicas start, and that must end before the engine does.
type background struct {
	ctx    context.Context
	cancel context.CancelFunc

	mu      sync.Mutex
	workers sync.WaitGroup
}

// Go runs work, which must end soon after ctx does. Once the engine has stopped it does nothing.
func (b *background) Go(work func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ctx.Err() == nil {
		b.workers.Go(work)
	}
}

func (b *background) stop() {
	b.mu.Lock()
	b.cancel()
	b.mu.Unlock()
	b.workers.Wait()
}
