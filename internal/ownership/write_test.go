package ownership

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

const roundTrip = 20 * time.Millisecond

// A farStore takes a round trip for each record.
type farStore struct{ Store }

func (s farStore) ReadRecords(ctx context.Context, shard ids.Shard) ([]store.Record, error) {
	defer pass(ctx, roundTrip)
	return s.Store.ReadRecords(ctx, shard)
}

func (s farStore) WriteRecords(ctx context.Context, shard ids.Shard, read []store.Record, data []byte) ([]store.Record, error) {
	defer pass(ctx, roundTrip)
	return s.Store.WriteRecords(ctx, shard, read, data)
}

func pass(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// offer makes calls that wait for the bucket, at random moments of virtual time. It returns their waits in order, and the PUTs of a second.
func offer(t *testing.T, perSecond float64, spacing time.Duration, allWait bool) (waits []time.Duration, puts float64) {
	const seconds = 20
	synctest.Test(t, func(t *testing.T) {
		s := startShard(t, func(o *Options) {
			o.Store, o.AnswerSpacing, o.WaitsForStore = farStore{o.Store}, spacing, func() bool { return allWait }
		})
		before := s.setWitnesses(0, nil)
		random := rand.New(rand.NewPCG(1, 2))
		waits = make([]time.Duration, int(seconds*perSecond))
		began := time.Now()
		var calls sync.WaitGroup
		for i := range waits {
			time.Sleep(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)))
			calls.Go(func() {
				sent := time.Now()
				_, err := Answer(t.Context(), s.owner.Arbiter, s.owner, arbiter.Grant, func(tx *catalog.Tx) (uint64, error) { return tx.Stamp(), nil })
				if err != nil {
					t.Error(err)
				}
				waits[i] = time.Since(sent)
			})
		}
		calls.Wait()
		puts = float64(s.setWitnesses(0, nil)-before) / time.Since(began).Seconds()
	})
	slices.Sort(waits)
	t.Logf("%v calls a second, spacing %v: %.1f PUTs a second, median %v, p99 %v", perSecond, spacing, puts,
		waits[len(waits)/2].Round(time.Millisecond), waits[len(waits)*99/100].Round(time.Millisecond))
	return waits, puts
}

func TestOnlyABusyShardSpacesItsWrites(t *testing.T) {
	for _, spacing := range []time.Duration{time.Millisecond, 50 * time.Millisecond, 250 * time.Millisecond} {
		if waits, _ := offer(t, 4, spacing, false); waits[len(waits)/2] != roundTrip {
			t.Error("a lone caller has waited for more than its own write")
		}
		for _, rate := range []float64{40, 250} {
			waits, puts := offer(t, rate, spacing, false)
			if slices.Max(waits) > spacing+3*roundTrip {
				t.Errorf("the longest wait was %v", slices.Max(waits))
			}
			// At the lower rate some writes serve a single caller, and the next then follows at once.
			if rounds := 1.1; rate == 250 && puts > 1/spacing.Seconds()+rounds {
				t.Error("the writes were not spaced")
			}
		}
	}
}

func TestAShardOnWhichPinsWaitSpacesNoWrites(t *testing.T) {
	if waits, _ := offer(t, 250, 250*time.Millisecond, true); slices.Max(waits) > 3*roundTrip {
		t.Errorf("the longest wait was %v", slices.Max(waits))
	}
}
