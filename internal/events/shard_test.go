package events

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/bucketlog/logtest"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A bucket is a shipper.Store that counts its reads.
type bucket struct {
	logtest.Bucket
	reads atomic.Int64
}

func (b *bucket) Read(ctx context.Context, name string) ([]byte, error) {
	b.reads.Add(1)
	return b.Bucket.Read(ctx, name)
}

func (b *bucket) Create(_ context.Context, name string, data []byte, _ bool) error {
	b.Set(name, data)
	return nil
}

func (*bucket) Confirm(context.Context, []string) error                 { return nil }
func (*bucket) List(context.Context, string) ([]s3.Object, bool, error) { return nil, false, nil }
func (*bucket) Delete(context.Context, []string) error                  { return nil }
func (*bucket) Full() bool                                              { return false }

type stillClock struct{}

func (stillClock) Wall() time.Time          { return time.UnixMilli(1e12) }
func (stillClock) Monotonic() time.Duration { return 0 }

// A testShard runs the real rules, arbiter and shipper. The test decides which decisions share a commit.
type testShard struct {
	testing.TB
	rows    *memory.Shard
	bucket  bucket
	sizes   shipper.Sizes
	order   *arbiter.Order
	shipper *shipper.Shipper
	feed    *Feed
	head    shipper.Head
}

// newTestShard returns a shard whose heads cut a segment once they have more than so many bytes.
func newTestShard(t testing.TB, tail int) *testShard {
	s := &testShard{TB: t, rows: memory.New(), sizes: shipper.DefaultSizes}
	s.sizes.MaxTail = tail
	s.beginEpoch()
	s.ship()
	s.commit(func(tx *catalog.Tx) {
		registry.Found(tx, "secret", 1)
		catalogtest.Own(tx)
	})
	s.ship()
	return s
}

func (s *testShard) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *testShard) beginEpoch() {
	var err error
	s.order, err = arbiter.Begin(s.Context(), s.rows, arbiter.Settings{Clock: stillClock{}, TokenWindow: time.Hour, FullMarkOnly: true})
	s.check(err)
	s.shipper = shipper.New(shipper.Options{
		Archive: bucketlog.Archive{Repository: "test", Bucket: &s.bucket, Keys: logtest.Keys("key")}, Store: &s.bucket, Engine: s.rows,
		Log: slog.New(slog.DiscardHandler), Sizes: s.sizes, Epoch: fmt.Sprint(s.order.Epoch()), Now: stillClock{}.Wall, BaseEvery: time.Hour,
	})
	s.forget()
}

func (s *testShard) forget() { s.feed = NewFeed(s.shipper.Archive, s.order.Epoch(), NewCache()) }

func (s *testShard) commit(decisions ...func(*catalog.Tx)) {
	for _, decide := range decisions {
		s.order.Decide(decide, s.check)
	}
	group := s.order.Cut()
	s.order.Complete(group, group.Wait())
}

func (s *testShard) counter() uint64 {
	state := s.order.Committed().State()
	return state.NextSerial()
}

func (s *testShard) ship() {
	var err error
	s.head, err = s.shipper.Next(s.Context(), shipper.Found{Head: s.head.Data}, shipper.Facts{Record: "record", Counter: s.counter()})
	s.check(err)
	s.shipper.Written(s.head)
}

// takeBase leaves the head with the two newest bases, because the log is to be kept for no time.
func (s *testShard) takeBase() {
	s.commit()
	s.shipper.AskForBase()
	_, err := s.shipper.Tasks(func() {})[1].Step(s.Context())
	s.check(err)
	s.ship()
}

func (s *testShard) now() *api.EventPlace {
	place, err := s.feed.Newest(s.Context(), &s.head.Head, "")
	s.check(err)
	return place
}

func (s *testShard) query(after *api.EventPlace, size int) Query {
	return Query{
		Head: &s.head.Head, ShippedBelow: math.MaxUint64, After: after, MaxEvents: size, MaxBytes: maxPageBytes,
		Wants: func(e *Event) bool { return e.Snapshot == nil || e.Snapshot.Namespace == "acme" },
	}
}

// readAll returns the events after a place as text, and the place after them.
func (s *testShard) readAll(place *api.EventPlace, size int) (all []string, _ *api.EventPlace) {
	s.Helper()
	for more := true; more; {
		page, err := s.feed.Read(s.Context(), s.query(place, size))
		s.check(err)
		if len(page.Events) > size {
			s.Fatalf("a page of %d has %d events", size, len(page.Events))
		}
		for _, e := range page.Events {
			all = append(all, describe(e.Kind, e.Snapshot.ID))
		}
		place, more = page.Place, page.More
	}
	return all, place
}

func (s *testShard) want(after *api.EventPlace, want ...string) {
	s.Helper()
	for _, size := range []int{1, 1000} {
		got, end := s.readAll(after, size)
		again, _ := s.readAll(end, size)
		if !slices.Equal(got, want) || len(again) > 0 {
			s.Fatalf("pages of %d gave %q and then %q, want %q", size, got, again, want)
		}
	}
}

func (s *testShard) wantFailure(after *api.EventPlace, reason api.Reason) {
	s.Helper()
	for page := (Page{Place: after, More: true}); page.More; {
		var err error
		page, err = s.feed.Read(s.Context(), s.query(page.Place, 1000))
		if api.ReasonOf(err) == reason {
			return
		}
		s.check(err)
	}
	s.Fatalf("the feed was read to its end, and should have failed with %s", reason)
}

func describe(kind string, id ids.Snapshot) string { return kind + " " + id.String() }

// These return decisions.

func publish(namespace string, id *ids.Snapshot) func(*catalog.Tx) {
	return func(tx *catalog.Tx) {
		head := tx.LayerID(tx.NewID())
		id.Serial = tx.NewID()
		tx.PutSnapshot(schema.Snapshot{Head: head, Namespace: namespace, Labels: []schema.Label{{Name: "job", Value: "build"}}}, id.Serial)
	}
}

func remove(id *ids.Snapshot) func(*catalog.Tx) {
	return func(tx *catalog.Tx) { tx.DeleteSnapshot(*id, 0) }
}

func trash(id *ids.Snapshot) func(*catalog.Tx) {
	return func(tx *catalog.Tx) {
		tx.Stay = catalog.DefaultStay
		tx.DeleteSnapshot(*id, 0)
	}
}

func undelete(id *ids.Snapshot) func(*catalog.Tx) {
	return func(tx *catalog.Tx) {
		_, err := tx.Undelete(*id, 0, nil)
		tx.Fail(err)
	}
}

// publishMany ships so many commits, each with a snapshot of acme and one of another tenant.
func (s *testShard) publishMany(n int) (events []string) {
	for range n {
		var own, others ids.Snapshot
		s.commit(publish("acme2", &others), publish("acme", &own))
		s.ship()
		events = append(events, describe(api.EventPublished, own))
	}
	return events
}
