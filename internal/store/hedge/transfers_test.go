package hedge

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

const usualTime = 40 * time.Millisecond

// experienced returns Transfers that have seen some of 1 MiB.
func experienced(ctx context.Context) *Transfers {
	transfers := &Transfers{}
	for range 10 {
		_, _ = Transfer(ctx, transfers, 1<<20, func(ctx context.Context, _ *Try) (bool, error) { return clock.Sleep(ctx, usualTime), nil })
	}
	return transfers
}

func TestAStalledTransferCostsLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transfers := experienced(t.Context())
		began := time.Now()
		abandoned := false
		repeated, err := Transfer(t.Context(), transfers, 1<<20, func(ctx context.Context, try *Try) (bool, error) {
			if IsRepeat(ctx) {
				return clock.Sleep(ctx, usualTime), nil
			}
			abandoned = !clock.Sleep(ctx, time.Minute)
			return false, ctx.Err()
		})
		if took := time.Since(began); err != nil || !repeated || !abandoned || took > 4*usualTime {
			t.Errorf("got %v, %v after %v; the first try has ended: %v", repeated, err, took, abandoned)
		}
	})
}

func TestASlowTransferThatAdvancesIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, _ = Transfer(t.Context(), experienced(t.Context()), 1<<20, func(ctx context.Context, try *Try) (bool, error) {
			if IsRepeat(ctx) {
				t.Error("it was repeated")
			}
			for range 1000 {
				time.Sleep(usualTime)
				try.Advance()
			}
			return true, nil
		})
	})
}

func TestARepeatThatFailsLeavesTheOriginalAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finished, err := Transfer(t.Context(), experienced(t.Context()), 1<<20, func(ctx context.Context, try *Try) (bool, error) {
			if IsRepeat(ctx) {
				return false, errors.New("conflict")
			}
			return clock.Sleep(ctx, time.Minute), nil
		})
		if !finished || err != nil {
			t.Errorf("got %v, %v", finished, err)
		}
	})
}

func TestRepeatsAddLittleWhenAllTransfersAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transfers := experienced(t.Context())
		var sent atomic.Int32
		var all sync.WaitGroup
		for range 32 {
			all.Go(func() {
				_, _ = Transfer(t.Context(), transfers, 1<<20, func(ctx context.Context, _ *Try) (bool, error) {
					if clock.Sleep(ctx, time.Millisecond) {
						sent.Add(1)
					}
					clock.Sleep(ctx, 10*time.Second)
					return true, ctx.Err()
				})
			})
		}
		all.Wait()
		if sent.Load() > 38 {
			t.Errorf("32 transfers took %d requests", sent.Load())
		}
	})
}
