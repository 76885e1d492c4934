package ownership

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
)

func TestAGrantThatWaitsForTheBucketIsNotSpaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startShard(t, answersEarly, func(o *Options) { o.Store, o.AnswerSpacing = farStore{o.Store}, 250*time.Millisecond })
		var publishes sync.WaitGroup
		for range 20 {
			publishes.Go(func() { s.answer(t, func(tx *catalog.Tx) { tx.Stamp() }) })
			time.Sleep(roundTrip / 40)
		}
		publishes.Wait()
		began := time.Now()
		s.answer(t, func(tx *catalog.Tx) {
			tx.AllowEarly()
			tx.RestsOn(tx.NewSerial())
		})
		if waited := time.Since(began); waited > 2*roundTrip {
			t.Errorf("the grant has waited for %v of virtual time, and a write takes %v", waited, roundTrip)
		}
	})
}
