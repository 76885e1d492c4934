package shipper

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// sweepAfter is how long a busy shard's increments pile up, so that one listing and one request delete many.
const sweepAfter = 5 * time.Second

// ErrTooLarge means that some entries must go into a head, which can wait for segments.
var ErrTooLarge = errors.New("the entries are too many for an increment")

// NextIncrement returns an increment, without its record, with the entries from one position to at least another.
func (s *Shipper) NextIncrement(after, through engine.Position) (bucketlog.Increment, error) {
	if shipped := s.lastHead().End; after.Before(shipped) { // The engine may have dropped those entries.
		after = shipped
	}
	inc := bucketlog.Increment{After: after, End: after}
	for inc.End.Before(through) {
		room := s.Sizes.MaxTail - bucketlog.Size(inc.Entries)
		if room <= 0 {
			return inc, ErrTooLarge
		}
		entries, members, err := s.Engine.Entries(inc.End, room)
		if err != nil {
			return inc, fmt.Errorf("reading the engine's log: %w", err)
		}
		if len(entries) == 0 {
			return inc, fmt.Errorf("the engine has no entry after %v, although it has committed one", inc.End)
		}
		inc.Entries = append(inc.Entries, entries...)
		inc.End, inc.Members = entries[len(entries)-1].At, members
	}
	if inc.End.Term != s.term {
		return inc, ErrSuperseded
	}
	return inc, nil
}

// WriteIncrement stores an increment after a record.
func (s *Shipper) WriteIncrement(ctx context.Context, previous string, inc bucketlog.Increment) error {
	object, err := s.Archive.SealIncrement(previous, inc)
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.puts.Increments++
	s.puts.Bytes += int64(len(object.Data))
	s.mu.Unlock()
	return s.Archive.Increments.Create(ctx, object.Name, object.Data, false)
}

// A sweeper deletes the increments that a head has taken in (N4). Only one goroutine uses it.
type sweeper struct {
	*Shipper
	wantHead func()

	sweptAt    time.Time
	sweptAfter int64  // how many increments the epoch had then written
	listedTo   string // how far the present pass has got
	// leftOver are other epochs' increments. They were listed when this one had begun so many heads.
	leftOver    []string
	headsBefore int64
}

func (w *sweeper) step(ctx context.Context) (time.Duration, error) {
	w.mu.Lock()
	head, accepted, written := w.confirmed, w.lastAccepted, w.puts.Increments
	w.mu.Unlock()
	if head == nil {
		return idle, nil
	}
	if len(w.leftOver) > 0 {
		if accepted <= w.headsBefore {
			return task.Idle(ctx, idle), nil
		}
		if err := w.Archive.Increments.Delete(ctx, w.leftOver); err != nil {
			return 0, err
		}
		w.leftOver = nil
	}
	rest := trimEvery // A request that was given up may have arrived since.
	if written != w.sweptAfter || w.listedTo != "" {
		rest = min(sweepAfter, w.Keep)
	}
	if left := rest - w.Now().Sub(w.sweptAt); left > 0 && w.listedTo == "" {
		if rest == trimEvery {
			return task.Idle(ctx, left), nil
		}
		return left, nil
	}
	return 0, w.sweepPage(ctx, head.Record, written)
}

// sweepPage deletes at once what precedes a record of this epoch's. Another epoch may be a later one, whose
// increments count. So those wait until the bucket has accepted a head that was begun after they were listed.
func (w *sweeper) sweepPage(ctx context.Context, record string, written int64) error {
	objects, more, err := w.Archive.Increments.List(ctx, w.listedTo)
	if err != nil {
		return err
	}
	var passed, others []string
	for _, object := range objects {
		switch {
		case !object.IsIncrement():
		case object.Precedes(record):
			passed = append(passed, object.Name)
		case object.IsOf(record): // No head has it yet, so the next pass must come soon.
			written = -1
		default:
			others = append(others, object.Name)
		}
	}
	if len(passed) > 0 {
		if err := w.Archive.Increments.Delete(ctx, passed); err != nil {
			return err
		}
	}
	w.mu.Lock()
	w.leftOver, w.headsBefore = others, w.headsBegun
	w.mu.Unlock()
	if len(others) > 0 {
		w.wantHead()
	}
	w.sweptAt, w.sweptAfter, w.listedTo = w.Now(), written, ""
	if more && len(objects) > 0 {
		w.listedTo = objects[len(objects)-1].Name
	}
	return nil
}
