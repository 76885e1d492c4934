package cache

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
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
