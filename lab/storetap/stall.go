package storetap

import (
	"context"
	"net/http"
	"sync"
)

// A Stall holds up the upload of one object, and so also the repeats with which a host hedges it.
type Stall struct {
	// Reached is closed once the upload has arrived. Close Ended to let it pass.
	Reached, Ended chan struct{}

	first sync.Once
	path  string
}

// NewStall returns a Stall for the first upload that its Await sees.
func NewStall() *Stall {
	return &Stall{Reached: make(chan struct{}), Ended: make(chan struct{})}
}

// Await waits for the end of the stall, or of ctx, if the request is for its object. A nil Stall holds up nothing.
func (s *Stall) Await(ctx context.Context, r *http.Request) {
	if s == nil || r.Method != http.MethodPut || !Presigned(r) {
		return
	}
	s.first.Do(func() {
		s.path = r.URL.Path
		close(s.Reached)
	})
	if r.URL.Path != s.path {
		return
	}
	select {
	case <-s.Ended:
	case <-ctx.Done():
	}
}

// IsReached reports whether the upload has arrived.
func (s *Stall) IsReached() bool {
	select {
	case <-s.Reached:
		return true
	default:
		return false
	}
}
