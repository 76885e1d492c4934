package server

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSharedReadsAreFewAndNeverStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, apart, takes = 1000, readSpacing / 100, 5 * readSpacing
		var reads sharedReads[string, time.Time]
		var asked atomic.Int32
		var wg sync.WaitGroup
		for range callers {
			wg.Go(func() {
				arrived := time.Now()
				began, err := reads.read(t.Context(), "hot", func(context.Context) (*time.Time, error) {
					asked.Add(1)
					defer time.Sleep(takes)
					return new(time.Now()), nil
				})
				if err != nil || began.Before(arrived) || time.Since(arrived) > takes+readSpacing {
					t.Errorf("a call of %v got a read of %v after %v: %v", arrived, began, time.Since(arrived), err)
				}
			})
			time.Sleep(apart)
		}
		wg.Wait()
		if most := int32(callers*apart/readSpacing) + 2; asked.Load() > most {
			t.Errorf("%d callers made %d reads", callers, asked.Load())
		}
	})
}
