package events

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
)

// These are sizes of a head's tail.
const alwaysCut, neverCut = 0, 1 << 20

func TestASnapshotsLifeIsToldHoweverItsDecisionsShareCommits(t *testing.T) {
	var id ids.Snapshot
	rewrite := func(tx *catalog.Tx) {
		row, _ := tx.Snapshot(id)
		tx.PutSnapshotRow(&row)
	}
	life := []func(*catalog.Tx){publish("acme", &id), rewrite, trash(&id), rewrite, undelete(&id), rewrite, remove(&id), rewrite}
	s := newTestShard(t, 1000)
	for cuts := range 1 << (len(life) - 1) {
		before := s.now()
		for i, decide := range life {
			s.order.Decide(decide, s.check)
			if cuts&(1<<i) != 0 {
				s.commit()
			}
		}
		s.commit()
		s.ship()
		s.want(before, describe("published", id), describe("deleted", id), describe("undeleted", id), describe("deleted", id))
	}
}

func TestARefusedCommitIsNoEvent(t *testing.T) {
	s := newTestShard(t, neverCut)
	before := s.now()
	want := s.publishMany(1)
	late := s.head.Tail[len(s.head.Tail)-1].Data
	s.beginEpoch()
	want = append(want, s.publishMany(1)...)
	s.head.End.Index++
	s.head.Tail = append(s.head.Tail, engine.Entry{At: s.head.End, Data: late})
	s.want(before, want...)
	s.want(s.now())
}

func TestAnEntryAfterTheRecordIsHeldBack(t *testing.T) {
	s := newTestShard(t, neverCut)
	before := s.now()
	s.publishMany(1)
	covered := s.counter() + 1
	later := s.publishMany(1)
	q := s.query(before, 10)
	q.ShippedBelow = covered
	page, err := s.feed.Read(t.Context(), q)
	if err != nil || len(page.Events) != 1 || page.More {
		t.Fatalf("got %+v, %v", page, err)
	}
	s.want(page.Place, later...)
}

func TestAPlaceOutlastsEpochsAndCostsABoundedAmount(t *testing.T) {
	s := newTestShard(t, alwaysCut)
	before := s.now()
	var want []string
	for range 3 {
		want = append(want, s.publishMany(70)...)
		s.beginEpoch()
	}
	for page := (Page{Place: before, More: true}); page.More; {
		reads := s.bucket.reads.Load()
		var err error
		page, err = s.feed.Read(t.Context(), s.query(page.Place, 1000))
		s.check(err)
		if reads = s.bucket.reads.Load() - reads; reads >= maxFetches+readAhead {
			t.Fatalf("one call made %d requests", reads)
		}
	}
	s.want(before, want...)
	if reads := s.bucket.reads.Load(); reads > int64(len(want))+1 {
		t.Errorf("three readers of %d segments made %d requests", len(want), reads)
	}
}

func TestAFullDirectoryFindsForgottenSegmentsAgain(t *testing.T) {
	s := newTestShard(t, alwaysCut)
	before := s.now()
	want := s.publishMany(20)
	s.want(before, want...)
	for i := range uint64(2 * maxKnown) {
		s.feed.directory.learn(bucketlog.Segment{Ref: bucketlog.Ref{Name: bucketlog.Boundary(s.head.Lineage+1, i)}})
	}
	if known := len(s.feed.directory.known); known > maxKnown {
		t.Errorf("it knows %d segments", known)
	}
	s.want(before, want...)
}

func TestATrimmedSegmentIsToldFromALostOne(t *testing.T) {
	s := newTestShard(t, alwaysCut)
	before := s.now()
	s.publishMany(1)
	first := s.head.Segment
	s.publishMany(3)
	s.bucket.Set(first.Name, nil)
	s.wantFailure(before, api.Unavailable)

	s.takeBase()
	kept := s.publishMany(3)
	s.takeBase()
	s.wantFailure(before, api.CursorExpired)
	s.wantFailure(&api.EventPlace{}, api.CursorExpired)
	oldest, err := s.feed.Oldest(t.Context(), &s.head.Head, "")
	s.check(err)
	s.want(oldest, kept...)
}

func TestAHoleEndsEveryPlace(t *testing.T) {
	s := newTestShard(t, neverCut)
	beforeFounding := &api.EventPlace{}
	s.want(beforeFounding, s.publishMany(2)...)
	before := s.now()
	s.commit(publish("acme", new(ids.Snapshot)))
	s.rows.DropLog()
	s.ship()
	s.wantFailure(before, api.CursorExpired)
	s.wantFailure(beforeFounding, api.CursorExpired)
	s.want(s.now(), s.publishMany(2)...)
}

func TestAPlaceOfAnotherHistoryIsRefused(t *testing.T) {
	for _, tail := range []int{alwaysCut, neverCut} {
		s := newTestShard(t, tail)
		otherTerm := s.now()
		s.publishMany(2)
		ahead := proto.CloneOf(otherTerm)
		otherTerm.Term++
		ahead.Index = s.head.End.Index + 1
		s.wantFailure(otherTerm, api.CursorExpired)
		s.wantFailure(ahead, api.CursorExpired)
	}
}

// Each commit publishes 100 snapshots, of which one is wanted.
func BenchmarkColdRead(b *testing.B) {
	for _, commits := range []int{10, 10_000} {
		b.Run(fmt.Sprint(100*commits, "_snapshots"), func(b *testing.B) {
			s := newTestShard(b, 64<<10)
			before := s.now()
			id := new(ids.Snapshot)
			decisions := append(slices.Repeat([]func(*catalog.Tx){publish("other", id)}, 99), publish("acme", id))
			for range commits {
				s.commit(decisions...)
				s.ship()
			}
			b.SetBytes(s.head.SinceBase)
			for b.Loop() {
				s.forget()
				if got, _ := s.readAll(before, 1000); len(got) != commits {
					b.Fatalf("got %d events", len(got))
				}
			}
			b.ReportMetric(float64(s.bucket.reads.Load())/float64(b.N), "GETs/op")
		})
	}
}

func TestACheckpointThatIsDeletedInItsOwnCommitIsToldAlthoughItsIntentHadItsID(t *testing.T) {
	s := newTestShard(t, 1000)
	row := schema.Snapshot{Namespace: "acme", Token: ids.NewToken()}
	s.commit(func(tx *catalog.Tx) { row.ID.Serial = tx.NewID() })
	s.ship()
	before := s.now()
	s.commit(func(tx *catalog.Tx) {
		tx.DeleteRow(schema.IntendedTokenKey(row.Token))
		tx.PutSnapshot(row, row.ID.Serial)
	}, remove(&row.ID))
	s.ship()
	s.want(before, describe("published", row.ID), describe("deleted", row.ID))
}
