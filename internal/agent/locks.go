package agent

import (
	"context"
	"maps"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/internal/base/waits"
)

// keyedLocks is a set of mutexes, one for each string key. Its zero value is ready to use.
type keyedLocks struct {
	mu   sync.Mutex
	held map[string]chan struct{} // each is closed when its lock is released
}

// lock waits for a key's lock, or until ctx ends.
func (k *keyedLocks) lock(ctx context.Context, key string) (unlock func(), err error) {
	defer waits.Begin("another call on the same volume").End()
	for {
		released, taken := k.try(key)
		if taken {
			return func() { k.release(key) }, nil
		}
		select {
		case <-released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (k *keyedLocks) try(key string) (released <-chan struct{}, taken bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if other := k.held[key]; other != nil {
		return other, false
	}
	if k.held == nil {
		k.held = map[string]chan struct{}{}
	}
	k.held[key] = make(chan struct{})
	return nil, true
}

func (k *keyedLocks) isHeld(key string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.held[key] != nil
}

func (k *keyedLocks) release(key string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	close(k.held[key])
	delete(k.held, key)
}

// awaitHeld waits for the release of the locks that are held now, and whose keys have a prefix.
func (k *keyedLocks) awaitHeld(ctx context.Context, prefix string) error {
	defer waits.Begin("the calls that have begun").End()
	k.mu.Lock()
	held := maps.Clone(k.held)
	k.mu.Unlock()
	for key, released := range held {
		if !strings.HasPrefix(key, prefix) {
			continue
		}
		select {
		case <-released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
