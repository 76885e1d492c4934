package ownership

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/bucketlog/logtest"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const createTime, replaceTime = 25 * time.Millisecond, 60 * time.Millisecond

// A loggedShard has a real shipper, and a bucket that takes longer to replace an object than to create one.
type loggedShard struct {
	Store
	*testing.T
	owner     *Owner
	bucket    *logtest.Bucket
	archive   bucketlog.Archive
	headsHang atomic.Bool
	// nextIncrement, if set, takes the place of the delay of the next one.
	nextIncrement atomic.Pointer[func(context.Context) error]
}

func startLoggedShard(t *testing.T) *loggedShard {
	s := &loggedShard{T: t, bucket: new(logtest.Bucket)}
	s.archive = bucketlog.Archive{Repository: "r", Bucket: s.bucket, Increments: logtest.Increments{Bucket: s.bucket}}
	s.owner = startShardOnLog(t, func(o *Options, log engine.Log) {
		slow := s.archive
		slow.Increments = slowIncrements{s.archive.Increments, s}
		o.Shipper = shipper.New(shipper.Options{
			Archive: slow, Store: logObjects{s.bucket}, Engine: log, Log: slog.New(slog.DiscardHandler), Sizes: shipper.DefaultSizes,
			Epoch: o.Epoch, Now: time.Now, BaseEvery: time.Hour, Keep: time.Hour, MayDelete: func() bool { return true },
		})
		s.Store, o.Store = o.Store, s
		o.HeadVersion, o.SideBySide = s.headVersion, task.SideBySide
		o.Overlap, o.AnswerSpacing, o.WaitsForStore = DefaultOverlap, 10*time.Millisecond, func() bool { return false }
	}).owner
	return s
}

func (s *loggedShard) ReadRecords(ctx context.Context, _ ids.Shard) ([]store.Record, error) {
	defer pass(ctx, createTime)
	data, version, _ := s.bucket.ReadHead(ctx)
	return []store.Record{store.RecordIn(data, version)}, nil
}

func (s *loggedShard) WriteRecords(ctx context.Context, shard ids.Shard, read []store.Record, data []byte) ([]store.Record, error) {
	pass(ctx, replaceTime)
	if s.headsHang.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if err := s.bucket.ReplaceHead(ctx, data, read[0].Version); err != nil {
		return nil, err
	}
	_, version, _ := s.bucket.ReadHead(ctx)
	return []store.Record{store.RecordIn(data, version)}, nil
}

func (s *loggedShard) headVersion(ctx context.Context, _ ids.Shard) (string, error) {
	defer pass(ctx, createTime/2)
	_, version, err := s.bucket.ReadHead(ctx)
	return version, err
}

type slowIncrements struct {
	bucketlog.Increments
	s *loggedShard
}

func (i slowIncrements) Create(ctx context.Context, name string, data []byte, needed bool) error {
	if fault := i.s.nextIncrement.Swap(nil); fault == nil {
		pass(ctx, createTime)
	} else if err := (*fault)(ctx); err != nil {
		return err
	}
	return i.Increments.Create(ctx, name, data, needed)
}

type logObjects struct{ *logtest.Bucket }

func (l logObjects) Create(_ context.Context, name string, data []byte, _ bool) error {
	l.Set(name, data)
	return nil
}
func (logObjects) Confirm(context.Context, []string) error                 { return nil }
func (logObjects) List(context.Context, string) ([]s3.Object, bool, error) { return nil, false, nil }
func (logObjects) Delete(context.Context, []string) error                  { return nil }
func (logObjects) Full() bool                                              { return false }

// call makes a decision that waits for the bucket, and returns its stamp.
func (s *loggedShard) call() (uint64, error) {
	return Answer(s.Context(), s.owner.Arbiter, s.owner, arbiter.Grant, func(tx *catalog.Tx) (uint64, error) { return tx.Stamp(), nil })
}

// load makes 400 calls a second, and returns their waits in order. The bucket must have each one as it is answered.
func (s *loggedShard) load(d time.Duration) []time.Duration {
	const perSecond = 400
	random := rand.New(rand.NewPCG(1, 2))
	waits := make([]time.Duration, int(d.Seconds()*perSecond))
	var calls sync.WaitGroup
	for i := range waits {
		time.Sleep(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)))
		calls.Go(func() {
			sent := time.Now()
			stamp, err := s.call()
			waits[i] = time.Since(sent)
			if err != nil {
				s.Error(err)
			}
			if i%4 == 0 {
				s.wantShipped(stamp)
			}
		})
	}
	calls.Wait()
	slices.Sort(waits)
	return waits
}

func (s *loggedShard) wantShipped(stamp uint64) {
	head, _, err := s.archive.ReadHead(s.Context())
	if err != nil || head.Counter <= stamp {
		s.Errorf("the stamp %d was answered, and the bucket has those below %d (%v)", stamp, head.Counter, err)
	}
	if head, err := s.owner.ShippedHead(); err != nil || head.Counter <= stamp {
		s.Errorf("the stamp %d was answered, and events would end below %d (%v)", stamp, head.Counter, err)
	}
}

func (s *loggedShard) increments() []string {
	return slices.DeleteFunc(s.bucket.Names(), func(name string) bool { return !strings.HasPrefix(name, bucketlog.IncrementsPrefix) })
}

func TestABusyShardWaitsForNoHeadAndLeavesNoIncrements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLoggedShard(t)
		_, _ = s.call()
		before := s.owner.Shipper.Status().Puts
		time.AfterFunc(1500*time.Millisecond, s.owner.Ask)
		waits := s.load(3 * time.Second)
		puts := s.owner.Shipper.Status().Puts
		if longest := slices.Max(waits); longest > createTime+s.owner.AnswerSpacing {
			t.Errorf("a call has waited for %v", longest)
		}
		if heads := puts.Heads - before.Heads; heads > 4 || puts.Increments > 330 {
			t.Errorf("three seconds took %d heads and %d increments", heads, puts.Increments)
		}
		time.Sleep(time.Minute)
		if left := s.increments(); len(left) > 0 {
			t.Errorf("%d increments are left", len(left))
		}
	})
}

func TestAQuietShardWritesOnlyHeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLoggedShard(t)
		before := s.owner.Shipper.Status().Puts.Increments
		for range 5 {
			time.Sleep(3 * time.Second)
			_, _ = s.call()
		}
		if puts := s.owner.Shipper.Status().Puts; puts.Increments != before {
			t.Errorf("it wrote %d increments", puts.Increments-before)
		}
	})
}

func TestNoAnswerPassesAnIncrementThatIsLateOrLost(t *testing.T) {
	for name, fault := range map[string]func(context.Context) error{
		"late":    func(ctx context.Context) error { pass(ctx, 300*time.Millisecond); return nil },
		"hanging": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
		"lost":    func(context.Context) error { return errors.New("lost") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startLoggedShard(t)
				time.AfterFunc(500*time.Millisecond, func() { s.nextIncrement.Store(&fault) })
				if waits := s.load(2 * time.Second); slices.Max(waits) > 1500*time.Millisecond {
					t.Errorf("a call has waited for %v", slices.Max(waits))
				}
			})
		})
	}
}

func TestAClaimHasEveryAnswerAndEndsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLoggedShard(t)
		claim := func(head bucketlog.Head, version string) error {
			return s.archive.ReplaceHead(t.Context(), head.With(bucketlog.Claim{Group: 7, End: head.End}), version)
		}
		s.load(100 * time.Millisecond)
		head, version, _ := s.archive.ReadHead(t.Context())
		stamp, _ := s.call()
		if err := claim(head, version); !errors.Is(err, bucketlog.ErrTaken) {
			t.Fatalf("a claim that lacks an increment gave %v", err)
		}
		head, version, _ = s.archive.ReadHead(t.Context())
		if err := claim(head, version); err != nil || head.Counter <= stamp {
			t.Fatalf("the claim has the stamps below %d, and %d was answered (%v)", head.Counter, stamp, err)
		}
		if _, err := s.call(); err == nil {
			t.Error("the old leader still answers")
		}
	})
}

func TestAnEndMarkWithNoClaimCostsOnlyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLoggedShard(t)
		s.load(100 * time.Millisecond)
		head, _, _ := s.archive.ReadHead(t.Context())
		chain, _ := s.archive.Follow(t.Context(), head.Record)
		if err := s.archive.End(t.Context(), chain); err != nil {
			t.Fatal(err)
		}
		s.load(2 * time.Second)
		time.Sleep(time.Minute)
		if left := s.increments(); len(left) != 1 {
			t.Errorf("want only the mark, and found %v", left)
		}
	})
}

func TestNothingIsAnsweredOnceTheHeadIsDeletedOrRolledBack(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := startLoggedShard(t)
			old, _, _ := s.bucket.ReadHead(t.Context())
			time.Sleep(3 * time.Second)
			s.load(200 * time.Millisecond)
			if deleted {
				old = nil
			}
			s.bucket.Set(bucketlog.HeadName, old)
			if _, err := s.call(); err == nil {
				t.Error("it still answers")
			}
		})
	}
}

func TestAShardThatCannotWriteItsHeadSoonStopsAnswering(t *testing.T) {
	for isGone, limit := range map[bool]time.Duration{true: 2 * time.Second, false: 2*time.Second + 4*createTime} { // N1
		synctest.Test(t, func(t *testing.T) {
			s := startLoggedShard(t)
			s.load(100 * time.Millisecond)
			if isGone {
				s.bucket.Set(bucketlog.HeadName, nil)
			}
			s.headsHang.Store(true)
			began := time.Now()
			for _, err := s.call(); err == nil; _, err = s.call() {
				if time.Since(began) > limit {
					t.Fatalf("it still answers after %v", limit)
				}
			}
		})
	}
}

func TestADamagedIncrementIsReportedWithThoseBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLoggedShard(t)
		s.load(200 * time.Millisecond)
		stamp, _ := s.call()
		_, _ = s.call()
		s.bucket.Set(slices.Max(s.increments()), []byte("some rubbish"))
		head, _, err := s.archive.ReadHead(t.Context())
		if !errors.Is(err, bucketlog.ErrCorrupt) || head.Counter <= stamp {
			t.Errorf("got the stamps below %d, and %v; want %d, and damage", head.Counter, err, stamp)
		}
	})
}

func TestAnAnswerLeavesWithTheFirstWriteThatCoversIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLoggedShard(t)
		go s.call()
		time.Sleep(replaceTime / 2)
		began := time.Now()
		_, err := Answer(t.Context(), s.owner.Arbiter, s.owner, arbiter.Grant, func(*catalog.Tx) (bool, error) { return true, nil })
		if waited := time.Since(began); err != nil || waited != replaceTime/2 {
			t.Errorf("a read has waited for %v (%v)", waited, err)
		}
	})
}

// NoteStale comes between a round's commit and its write, so increments overtake the round's record.
func (s *loggedShard) NoteStale(ids.Shard, []store.Record) { time.Sleep(createTime) }

func TestARoundThatIsOvertakenLosesNoIncrement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLoggedShard(t)
		for _, at := range []time.Duration{300, 1400, 2500} {
			time.AfterFunc(at*time.Millisecond, s.owner.Ask)
		}
		s.load(3 * time.Second)
	})
}

func TestOnlyALeaderThatStillHasTheHeadDeletesOtherIncrements(t *testing.T) {
	for _, deposed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const other = bucketlog.IncrementsPrefix + "other/1"
			s := startLoggedShard(t)
			s.load(100 * time.Millisecond)
			if head, version, _ := s.archive.ReadHead(t.Context()); deposed {
				_ = s.archive.ReplaceHead(t.Context(), head.With(bucketlog.Claim{Group: 7, End: head.End}), version)
			}
			s.bucket.Set(other, []byte("an increment"))
			time.Sleep(2 * time.Minute)
			if kept := slices.Contains(s.increments(), other); kept != deposed {
				t.Errorf("deposed: %v; the other epoch's increment is kept: %v", deposed, kept)
			}
		})
	}
}
