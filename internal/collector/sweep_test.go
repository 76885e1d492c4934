package collector

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

func TestABatchForManyBucketsLetsTheNextGather(t *testing.T) {
	const chains = 10
	for _, buckets := range []int{1, 20} {
		c := withGarbage(t, nil)
		clock, bucket := &steppedClock{}, &deletingBucket{}
		c.Clock, c.Store, c.Buckets = clock, bucket, buckets
		s := &sweep{Collector: c, recount: &recount{Collector: c}}
		killChains := func() {
			must(t, c.do(t.Context(), func(tx *catalog.Tx) {
				for range chains {
					tx.Propose([]uint64{addLayer(tx, addLayer(tx, schema.Layer{})).ID.Serial})
				}
			}))
			for range 2 {
				_, err := s.condemn(t.Context())
				must(t, err)
			}
			s.recount.cleared = c.allProofs().Recounted
		}
		wantBatch := func(want int) {
			t.Helper()
			bucket.deleted = nil
			_, err := s.deleteNext(t.Context())
			if err != nil || len(bucket.deleted) != want {
				t.Fatalf("with %d buckets, a batch has %d layers instead of %d: %v", buckets, len(bucket.deleted), want, err)
			}
		}
		killChains()
		wantBatch(1 + chains)
		killChains()
		if buckets > 1 {
			wantBatch(0)
			clock.now += longestGather
		}
		wantBatch(2 * chains) // the first chains' roots, and the others' leaves
	}
}
