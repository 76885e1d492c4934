package gather

import (
	"sync"

	"github.com/tidemark/tidemark/internal/base/panics"
)

// Turns lets many callers share one dear check. Each caller gets a turn
// that begins after it has asked, so no outcome is stale. The zero value is ready.
type Turns struct {
	mu      sync.Mutex
	next    *Turn
	running int
}

// A Turn is one run of a check. Err may be read once Done is closed.
type Turn struct {
	Done  chan struct{}
	Err   error
	check func() error
}

// Join returns the next turn, which runs the check of its latest caller once no other is running. It does not block.
func (t *Turns) Join(check func() error) *Turn { return t.JoinAmong(1, check) }

// JoinAmong is Join, but the turn begins at once unless so many are running.
func (t *Turns) JoinAmong(most int, check func() error) *Turn {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.next == nil {
		t.next = &Turn{Done: make(chan struct{})}
	}
	t.next.check = check
	if t.running < most {
		t.running++
		go t.run()
	}
	return t.next
}

func (t *Turns) run() {
	for {
		t.mu.Lock()
		turn := t.next
		t.next = nil
		if turn == nil {
			t.running--
		}
		t.mu.Unlock()
		if turn == nil {
			return
		}
		turn.run()
	}
}

func (t *Turn) run() {
	defer close(t.Done)
	defer panics.Recover("a shared check", &t.Err)
	t.Err = t.check()
}
