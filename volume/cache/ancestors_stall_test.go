package cache

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

func TestTheCheckOfAnIndexWaitsForAFrozenStore(t *testing.T) {
	s := newStore(t, mib, 1)
	synctest.Test(t, func(t *testing.T) {
		chain, err := newCache(t, "", Options{GiveUpAfter: time.Nanosecond, NoHedging: true}).OpenChain(t.Context(), s)
		check(t, err)
		thaws := time.Now().Add(2 * time.Minute)
		s.before = func(ctx context.Context) error {
			if time.Now().Before(thaws) {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		check(t, chain.CheckIndexes(t.Context(), 1, func(int) bool { return true }))
	})
}

func TestTheCheckOfAnIndexEndsOnAStoreThatIsSlow(t *testing.T) {
	s := newStore(t, mib, 1)
	synctest.Test(t, func(t *testing.T) {
		chain, err := newCache(t, "", Options{NoHedging: true}).OpenChain(t.Context(), s)
		check(t, err)
		s.before = func(ctx context.Context) error {
			clock.Sleep(ctx, firstTimeout+10*time.Second)
			return ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		check(t, chain.CheckIndexes(ctx, 1, func(int) bool { return true }))
	})
}
