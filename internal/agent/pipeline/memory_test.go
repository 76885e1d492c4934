package pipeline

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestASmallCheckpointWaitsForNoLargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMemory(512 << 20)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		started := make(chan struct{}, 20)
		for range cap(started) {
			go func() {
				if _, _, err := m.take(ctx, Checkpoint, 1<<30); err == nil {
					started <- struct{}{}
				}
			}()
		}
		synctest.Wait()
		if n := len(started); n == 0 || n == cap(started) {
			t.Fatalf("%d large checkpoints have started", n)
		}
		for range 3 {
			_, release, err := m.take(ctx, Checkpoint, smallData) // a wait would be reported as a deadlock
			if err != nil {
				t.Fatal(err)
			}
			release()
		}
	})
}
