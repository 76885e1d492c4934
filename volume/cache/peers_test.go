package cache

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// stuckPeers say that they share every layer, and never send a byte.
type stuckPeers struct{ noPeers }

func (stuckPeers) Readers(context.Context, *Source, int, bool) int { return 1 }

func (stuckPeers) Fetch(ctx context.Context, _ string, _ []byte, _ int64) bool {
	<-ctx.Done()
	return false
}

func TestAStuckPeerCostsEachReadOneHedge(t *testing.T) {
	const reads = 24
	s := newStore(t, reads*mib, 1)
	synctest.Test(t, func(t *testing.T) {
		s.before = delayed
		c, f := s.open(t, Options{})
		c.fetcher.peers = stuckPeers{}
		began := time.Now()
		for i := range int64(reads) {
			check(t, s.read(t, f, i*mib, block))
		}
		if took := time.Since(began); took > reads*2*minHedgeDelay || c.Stats().Hedges != reads {
			t.Errorf("%d reads took %v, and %+v", reads, took, c.Stats())
		}
	})
}
