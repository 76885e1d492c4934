package local

import (
	"context"
	"os/exec"
	"sync"
	"testing"
)

func TestAPortCanBeTakenAgainWhileChildrenAreStarted(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer cancel()
	for range 2 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run() // only its start matters
			}
		})
	}
	const port = 8799 // no cluster chooses one so low
	for range 300 {
		held := ports{}
		if _, err := held.take(port); err != nil {
			t.Fatal(err)
		}
		held.release()
	}
}
