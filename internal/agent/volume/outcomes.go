package volume

import (
	"sync"
	"sync/atomic"
)

// outcomes tells forks what becomes of the generations on which they were opened. Its zero value is ready for use.
type outcomes struct {
	mu       sync.Mutex
	expected map[uint64]*outcome // by generation
}

// An outcome keeps its chain until its last user has released it.
type outcome struct {
	users atomic.Int64
	image *Image // the one that its forks share, which may be gone; guarded by Manager.makingImage

	known    chan struct{} // closed once the other fields are set
	chain    *chain        // nil unless the volume has gone on from the generation, so that the catalog has confirmed a hold
	snapshot string
}

func (o *outcomes) expect(generation uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.expected == nil {
		o.expected = map[uint64]*outcome{}
	}
	next := &outcome{known: make(chan struct{})}
	next.users.Store(1)
	o.expected[generation] = next
}

// watch returns a generation's outcome if that is still expected, and otherwise nil. The caller must release it.
func (o *outcomes) watch(generation uint64) *outcome {
	o.mu.Lock()
	defer o.mu.Unlock()
	found := o.expected[generation]
	if found != nil {
		found.users.Add(1)
	}
	return found
}

// announce does nothing unless the outcome is expected. The chain may be nil.
func (o *outcomes) announce(generation uint64, c *chain, snapshot string) {
	o.mu.Lock()
	found := o.expected[generation]
	delete(o.expected, generation)
	o.mu.Unlock()
	if found == nil {
		return
	}
	if c != nil {
		c.Retain()
	}
	found.chain, found.snapshot = c, snapshot
	close(found.known)
	found.release()
}

// abandon announces that nothing comes of any generation.
func (o *outcomes) abandon() {
	o.mu.Lock()
	all := o.expected
	o.expected = nil
	o.mu.Unlock()
	for _, found := range all {
		close(found.known)
		found.release()
	}
}

func (o *outcome) release() {
	if o.users.Add(-1) == 0 && o.chain != nil {
		o.chain.Release()
	}
}
