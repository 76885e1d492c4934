package ownership

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// holderClaims is a bucket that remembers which blocks of holder numbers have been claimed.
type holderClaims struct {
	Store
	claimed *sync.Map
}

func (c holderClaims) ClaimHolders(_ context.Context, lowest uint32) (uint32, error) {
	for block := lowest; ; block++ {
		if _, taken := c.claimed.LoadOrStore(block, true); !taken {
			return block, nil
		}
	}
}

// A node's list of hosts grows only at its end, and may have come from commits that were then lost.
func TestHolderNumbersRiseThroughALossOfCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var claimed sync.Map
		lastHolderOfAHistory := func(randomBelow func(uint64) uint64) uint32 {
			s := startShard(t, func(o *Options) {
				o.Store = holderClaims{o.Store, &claimed}
				o.RandomBelow = randomBelow
			})
			useUpBlock := func(tx *catalog.Tx) { tx.State.LastHolder = schema.HolderBlock - 1 }
			if err := s.owner.Arbiter.Do(t.Context(), arbiter.Grant, useUpBlock); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			return s.owner.Arbiter.Committed().State().LastHolder
		}
		lost := lastHolderOfAHistory(func(bound uint64) uint64 { return bound - 1 })
		next := lastHolderOfAHistory(func(uint64) uint64 { return 0 })
		if next <= lost {
			t.Errorf("the numbers go on from %d, although nodes may have listed them up to %d", next, lost)
		}
	})
}
