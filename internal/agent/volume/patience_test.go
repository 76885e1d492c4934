package volume

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPatienceGrowsOnlyAfterATryThatHasUsedAllOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p patience
		_, cancel := p.try(t.Context(), confirmWait)
		cancel()
		for _, want := range []time.Duration{confirmWait, 2 * confirmWait, 4 * confirmWait, longestTry, longestTry} {
			began := time.Now()
			ctx, cancel := p.try(t.Context(), confirmWait)
			<-ctx.Done()
			cancel()
			if got := time.Since(began); got != want {
				t.Fatalf("a try had %v, and not %v", got, want)
			}
		}
	})
}
