package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// When answers wait for a slow store, an attempt takes seconds. A caller that keeps listing the
// namespace must not end every one, or retention would never delete anything there.
func TestReadersDoNotStarveASlowDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r replacements
		// attempt takes some time, while a reader waits for it. It returns how long that one waited.
		attempt := func(takes time.Duration) (inTime bool, waited time.Duration) {
			a := r.begin("polled", nil)
			read := make(chan time.Duration)
			go func() {
				began := time.Now()
				r.beforeShowing(ids.Snapshot{}, "polled", time.Second)
				read <- time.Since(began)
			}()
			time.Sleep(takes)
			inTime = !a.hasEnded()
			r.finish(a)
			return inTime, <-read
		}
		for tries := 1; ; tries++ {
			if inTime, _ := attempt(verifyTimeout); inTime {
				break
			}
			if tries == 10 {
				t.Fatal("readers have ended every attempt")
			}
		}
		if _, waited := attempt(time.Minute); waited != time.Second {
			t.Errorf("after an attempt that was in time, a reader waited for %v", waited)
		}
		for range 10 {
			if _, waited := attempt(time.Minute); waited > 16*time.Second {
				t.Fatalf("a reader waited for %v", waited)
			}
		}
	})
}

// However slow the attempts to delete a snapshot are, a VM that starts from it does not wait for long.
func TestAPinWaitsOnlyBrieflyForASlowDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r replacements
		doomed := ids.Snapshot{Serial: 1}
		for range 10 {
			attempt := r.begin("slow", []ids.Snapshot{doomed})
			began := time.Now()
			r.beforePinning(t.Context(), doomed, time.Second)
			if waited := time.Since(began); waited > 4*time.Second || !attempt.hasEnded() {
				t.Fatalf("a pin waited for %v, and the attempt has ended: %v", waited, attempt.hasEnded())
			}
			r.finish(attempt)
		}
	})
}
