package hedge

import (
	"context"
	"sync/atomic"
	"testing"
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
