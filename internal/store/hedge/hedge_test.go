package hedge

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestALostReplyIsNotWaitedFor(t *testing.T) {
	var h Hedger
	Do(t.Context(), &h, func(context.Context) int { return 0 })
	var sent, abandoned atomic.Int32
	ended := make(chan struct{})
	// The first three replies never come, and nothing else would end this wait.
	got := Do(t.Context(), &h, func(ctx context.Context) int32 {
		try := sent.Add(1)
		if try > 3 {
			return try
		}
		<-ctx.Done()
		if abandoned.Add(1) == 3 {
			close(ended)
		}
		return 0
	})
	<-ended
	if got < 4 {
		t.Errorf("the result is that of try %d", got)
	}
}

func TestRationedRepeatsDoNotSwampAStoreThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests = 100
		h := Hedger{Rationed: true}
		var sent atomic.Int32
		for range requests {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			Do(ctx, &h, func(ctx context.Context) struct{} {
				sent.Add(1)
				return <-ctx.Done()
			})
			cancel()
		}
		if got := sent.Load(); got != requests+repeatBurst {
			t.Errorf("the store got %d requests", got)
		}
	})
}
