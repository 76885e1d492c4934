package ownership

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

func answersEarly(o *Options) { o.WaitsForStore = func() bool { return false } }

func (s *testShard) commit(t *testing.T, decide func(*catalog.Tx)) {
	if err := s.owner.Arbiter.Do(t.Context(), arbiter.Grant, decide); err != nil {
		t.Fatal(err)
	}
}

func (s *testShard) answer(t *testing.T, decide func(*catalog.Tx)) {
	_, err := Answer(t.Context(), s.owner.Arbiter, s.owner, arbiter.Grant, func(tx *catalog.Tx) (int, error) {
		decide(tx)
		return 0, nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (s *testShard) wantWrites(t *testing.T, want int, within time.Duration) {
	t.Helper()
	before := s.setWitnesses(0, nil)
	time.Sleep(within)
	synctest.Wait()
	if got := s.setWitnesses(0, nil) - before; got != want {
		t.Fatalf("there were %d writes in %v, and not %d", got, within, want)
	}
}

func TestAnIdleShardWritesNothingAndStillNoticesARival(t *testing.T) {
	for _, waits := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := startShard(t, func(o *Options) { o.WaitsForStore = func() bool { return waits } })
			time.Sleep(time.Minute)
			before := s.setWitnesses(0, nil)
			s.answer(t, func(tx *catalog.Tx) { tx.Housekeeping() })
			s.answer(t, func(*catalog.Tx) {})
			time.Sleep(time.Hour)
			if writes := s.setWitnesses(0, nil) - before; writes != 0 {
				t.Fatalf("an idle shard wrote %d records", writes)
			}
			s.mu.Lock()
			s.record.Data = []byte(recovery.Record{Epoch: "rival", Number: 99}.String())
			s.mu.Unlock()
			time.Sleep(11 * time.Second)
			if reply, err := s.owner.GetOwnership(t.Context(), nil); reply.GetState() != api.OwnershipState_OWNERSHIP_STATE_FOREIGN {
				t.Errorf("the shard reports %v, %v", reply, err)
			}
		})
	}
}

func TestWhereAllAnswersWaitNoReadFollowsARivalsWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startShard(t)
		time.Sleep(time.Minute)
		s.answer(t, func(*catalog.Tx) {})
		s.mu.Lock()
		s.record.Data = []byte(recovery.Record{Epoch: "rival", Number: 99}.String())
		s.mu.Unlock()
		_, err := Answer(t.Context(), s.owner.Arbiter, s.owner, arbiter.Grant, func(*catalog.Tx) (int, error) { return 0, nil })
		if err == nil {
			t.Error("a read was answered")
		}
	})
}

func TestWhatNobodyWaitsForIsShippedInTime(t *testing.T) {
	hold := func(tx *catalog.Tx) {
		tx.AllowEarly()
		tx.State.Shipping.Hold = tx.NewSerial()
	}
	synctest.Test(t, func(t *testing.T) {
		s := startShard(t, answersEarly)
		for _, lazy := range []func(*catalog.Tx){hold, func(tx *catalog.Tx) { tx.Stamp() }} {
			s.answer(t, func(tx *catalog.Tx) { tx.Stamp() })
			s.commit(t, lazy)
			s.wantWrites(t, 0, 8*time.Second)
			s.wantWrites(t, 1, 2*time.Second)
		}
		s.answer(t, catalogtest.AdmitOthers)
		s.commit(t, hold)
		s.wantWrites(t, 1, time.Second)
		s.wantWrites(t, 0, time.Minute)
		if s.written() != s.owner.lastWritten() {
			t.Error("the witnesses were not asked about the last record")
		}
	})
}

func TestAColdStartWaitsOnlyAfterItHasAskedTheQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startShard(t, func(o *Options) {
			o.AskQuestion = func(context.Context) error {
				time.Sleep(4 * time.Second)
				return nil
			}
		})
		s.commit(t, func(tx *catalog.Tx) { recovery.NoteColdStart(tx, 7, 0) })
		s.owner.Ask()
		s.wantWrites(t, 0, 6900*time.Millisecond)
		written := s.written()
		time.Sleep(time.Second)
		if s.written() == written {
			t.Error("the wait has not ended")
		}
	})
}

// twoBuckets adds a further bucket to a testShard.
type twoBuckets struct {
	*testShard
	further       store.Record
	furtherWrites int
}

func (*twoBuckets) Buckets() int { return 2 }

func (b *twoBuckets) ReadRecords(context.Context, ids.Shard) ([]store.Record, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return []store.Record{b.record, b.further}, nil
}

func (b *twoBuckets) WriteHead(ctx context.Context, shard ids.Shard, read []store.Record, data []byte) ([]store.Record, error) {
	written, err := b.testShard.WriteRecords(ctx, shard, read, data)
	return slices.Concat(written, read[1:]), err
}

func (b *twoBuckets) WriteRecords(ctx context.Context, shard ids.Shard, read []store.Record, data []byte) ([]store.Record, error) {
	b.mu.Lock()
	b.further = store.Record{Data: data}
	b.furtherWrites++
	b.mu.Unlock()
	return b.WriteHead(ctx, shard, []store.Record{read[0], {Data: data}}, data)
}

func TestAHeadAloneAnswersCallsButAllowsNoDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &twoBuckets{}
		s := startShard(t, answersEarly, func(o *Options) {
			b.testShard = o.Store.(*testShard)
			o.Store = b
		})
		furtherWrites := func() int {
			b.mu.Lock()
			defer b.mu.Unlock()
			return b.furtherWrites
		}
		s.owner.Ask()
		time.Sleep(time.Second)
		before := furtherWrites()
		var place uint64
		s.answer(t, func(tx *catalog.Tx) { place = tx.NewSerial() })
		time.Sleep(5 * time.Second)
		if furtherWrites() != before || s.owner.Covered().Covers(place) {
			t.Fatalf("after an answer, the further bucket has had %d writes, and deletion is allowed: %t", furtherWrites()-before, s.owner.Covered().Covers(place))
		}
		s.owner.Ask()
		time.Sleep(time.Second)
		if furtherWrites() != before+1 || !s.owner.Covered().Covers(place) {
			t.Error("the collector did not get its record")
		}
	})
}

func TestOneOfManyShardsShipsItsBackgroundWorkSeldomAndEarlyAnswersAsSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startShard(t, answersEarly)
		time.Sleep(time.Minute)
		s.answer(t, func(tx *catalog.Tx) { tx.State.Shards = 180 })
		s.commit(t, func(tx *catalog.Tx) { tx.Stamp() })
		s.wantWrites(t, 0, 88*time.Second)
		state := s.owner.Arbiter.Committed().State()
		s.owner.mu.Lock()
		lag := s.owner.lag(&state)
		s.owner.mu.Unlock()
		if lag != 10*time.Second {
			t.Errorf("it reports a lag of %v", lag)
		}
		s.wantWrites(t, 1, 2*time.Second)
		s.commit(t, func(tx *catalog.Tx) {
			tx.AllowEarly()
			tx.State.Shipping.Early = tx.State.NextSerial()
		})
		s.wantWrites(t, 1, 10*time.Second)
	})
}
