package backoff

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

func TestATimeoutGrowsWhileTriesUseAllOfIt(t *testing.T) {
	const first, forever = 20 * time.Second, time.Hour
	synctest.Test(t, func(t *testing.T) {
		var timeout Timeout
		for i, try := range []struct{ needs, gets time.Duration }{
			{time.Second, time.Second},
			{forever, first},
			{first + time.Second, first + time.Second},
			{forever, 2 * first},
			{forever, 4 * first},
			{forever, longestTry},
			{forever, longestTry},
			{time.Second, time.Second},
			{forever, first},
		} {
			began := time.Now()
			ctx, cancel := timeout.Try(t.Context(), first)
			clock.Sleep(ctx, try.needs)
			cancel()
			if got := time.Since(began); got != try.gets {
				t.Fatalf("try %d had %v, and not %v", i, got, try.gets)
			}
		}
	})
}
