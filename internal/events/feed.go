package events

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/transport/fair"
)

const startAgain = "take a new cursor from now, and then list the snapshots to learn what you have missed"

func errTooOld() error {
	return api.Errorf(api.CursorExpired, "the events after the cursor are no longer kept (see log.keep); %s", startAgain)
}

func errBroken() error {
	return api.Errorf(api.CursorExpired, "the log does not continue from the cursor, as after a salvage, a rollback or a hole in the log; %s", startAgain)
}

// A Feed reads the events of one shard, during one epoch. It is safe for concurrent use.
type Feed struct {
	archive   bucketlog.Archive
	epoch     uint64
	cache     *Cache
	directory directory
	// readers gives each tenant one call at a time, through however many nodes it asks.
	readers *fair.Queue
}

// NewFeed returns the feed of the arbiter that has an epoch.
func NewFeed(archive bucketlog.Archive, epoch uint64, cache *Cache) *Feed {
	readers := fair.NewQueue(fair.Limits{Places: 1, MaxCalls: 64, LongestTurn: time.Minute})
	return &Feed{archive: archive, epoch: epoch, cache: cache, readers: readers}
}

// A Query asks for a page of one shard's events.
type Query struct {
	// Head is one that the bucket has accepted, and whose record covers the stamps under ShippedBelow.
	Head         *bucketlog.Head
	ShippedBelow uint64

	After               *api.EventPlace
	Wants               func(*Event) bool
	MaxEvents, MaxBytes int
	// Share is who pays for it. Admins have none.
	Share string
}

// A Page may be empty although there is more.
type Page struct {
	Events []Event
	Place  *api.EventPlace
	More   bool
}

// inTurn runs read when it is a share's turn, and has the share's next call wait according to the cost.
func (f *Feed) inTurn(ctx context.Context, share string, read func(*cost) error) error {
	turn, err := f.readers.Enter(ctx, share, 1)
	if err != nil {
		return err
	}
	used := cost{began: time.Now()}
	defer func() { turn.EndAfter(used.pause()) }()
	return read(&used)
}

// Read returns the next events.
func (f *Feed) Read(ctx context.Context, q Query) (Page, error) {
	r := reading{Query: q, Page: Page{Place: proto.CloneOf(q.After)}}
	err := f.inTurn(ctx, q.Share, func(used *cost) (err error) {
		if r.Place.GetLineage() == 0 {
			r.Place, err = f.founding(ctx, q.Head, used)
		}
		if err != nil {
			return err
		}
		return f.fill(ctx, &r, used)
	})
	return r.Page, err
}

func (f *Feed) fill(ctx context.Context, r *reading, used *cost) error {
	head := r.Head
	inLog := head.Start.Index <= r.Place.Index && r.Place.Index <= head.End.Index
	if r.Place.Lineage != head.Lineage || !inLog {
		return errBroken()
	}
	for r.Place.Index < head.TailStart().Index {
		if used.spent() {
			r.More = true
			return nil
		}
		runs, err := f.runsAfter(ctx, head, r.Place.Index, used)
		if err != nil {
			return err
		}
		for _, next := range runs {
			if whole, err := r.pass(next); !whole {
				return err
			}
		}
	}
	tail, err := tailAfter(f.archive.Shard, head, r.Place.Index)
	if err == nil {
		_, err = r.pass(tail)
	}
	return err
}

// A reading is a page that is being filled.
type reading struct {
	Query
	Page
	bytes int
}

// pass moves the place through a run, and reports whether it has reached the end.
func (r *reading) pass(entries *run) (whole bool, _ error) {
	place := r.Place
	steps, found := entries.stepsAfter(engine.Position{Term: place.Term, Index: place.Index})
	if !found {
		return false, errBroken()
	}
	for _, s := range steps {
		before := engine.Guard{Epoch: place.Epoch, Seq: place.Seq}
		guard, _, err := engine.Replay(before, s.bare)
		if err != nil {
			return false, err
		}
		tookEffect := guard != before
		if tookEffect && !r.take(s) {
			return false, nil
		}
		moveTo(place, s.at, guard)
	}
	return true, nil
}

// take adds a step's events to the page, and reports whether none is left.
func (r *reading) take(s step) (whole bool) {
	// A head may have entries after the commit that its record names. A history that lacks those can still replace it (I15).
	if s.watermark >= r.ShippedBelow {
		return false
	}
	place := r.Place
	if s.date != 0 {
		place.UnixMs = s.date
	}
	for ; int(place.Passed) < len(s.events); place.Passed++ {
		e := &s.events[place.Passed]
		if e.ifNew && !issuedAfter(place, e.Snapshot.ID.Serial) {
			continue
		}
		if !r.Wants(e) {
			continue
		}
		if len(r.Events) >= r.MaxEvents || r.bytes >= r.MaxBytes {
			r.More = true
			return false
		}
		dated := *e
		dated.At = place.UnixMs
		r.Events = append(r.Events, dated)
		r.bytes += e.size()
	}
	place.Counter = max(place.Counter, s.counter)
	return true
}

func issuedAfter(place *api.EventPlace, serial uint64) bool {
	return place.Counter != 0 && serial >= place.Counter
}

func moveTo(place *api.EventPlace, at engine.Position, guard engine.Guard) {
	place.Term, place.Index = at.Term, at.Index
	place.Epoch, place.Seq = guard.Epoch, guard.Seq
	place.Passed = 0
}
