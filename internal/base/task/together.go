package task

import (
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/panics"
)

// A Runner calls some functions, and returns once they all have. It lets code that starts no goroutine
// make several calls that each wait for the bucket.
type Runner func(calls []func())

// Run uses the runner. A nil Runner calls the functions in turn, as the simulation needs.
func (r Runner) Run(calls []func()) {
	if r != nil {
		r(calls)
		return
	}
	for _, call := range calls {
		call()
	}
}

// SideBySide is the Runner of the product. A panic in one of the calls comes to its caller, as it would if they ran in turn.
func SideBySide(calls []func()) {
	const atOnce = 128
	var relay panics.Relay
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, call := range calls {
		group.Go(func() error {
			relay.Run(call)
			return nil
		})
	}
	_ = group.Wait()
	relay.Resume()
}
